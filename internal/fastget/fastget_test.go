package fastget

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var film = bytes.Repeat([]byte("0123456789"), 20_000)

func files(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain")
	switch r.URL.Path {
	case "/fast/film":
		w.Header().Set("Etag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(film))
	case "/fast/sized":
		w.Header().Set("Content-Length", strconv.Itoa(len(film)))
		_, _ = w.Write(film)
	case "/fast/short":
		w.Header().Set("Content-Length", "9")
		_, _ = io.WriteString(w, "less")
	case "/fast/missing":
		http.Error(w, "no such file", http.StatusNotFound)
	case "/fast/empty":
	case "/fast/who":
		fmt.Fprintf(w, "%T", w)
	case "/fast/abort":
		panic(http.ErrAbortHandler)
	default:
		body, _ := io.ReadAll(r.Body)
		fmt.Fprintln(w, r.Method, r.Host, r.URL, len(r.Header.Get("Cookie")), r.RemoteAddr != "", string(body))
	}
}

func newServer(ctx context.Context, fast bool) *http.Server {
	var h http.Handler = http.HandlerFunc(files)
	mux := http.NewServeMux()
	mux.Handle("/other", h)
	if fast {
		h = Handler(ctx, "/fast/", h)
	}
	mux.Handle("/fast/", h)
	return &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10, ErrorLog: log.New(io.Discard, "", 0),
	}
}

func get(path string, headers ...string) string {
	return "GET " + path + " HTTP/1.1\r\n" + strings.Join(append(headers, "Host: h\r\n\r\n"), "\r\n")
}

// converse sends the text in pieces, without waiting for answers, and returns all answers until the connection ends.
func converse(t *testing.T, fast bool, text string, pieceBytes int) (answers []string) {
	server := httptest.NewUnstartedServer(nil)
	server.Config = newServer(t.Context(), fast)
	server.Start()
	defer server.Close()
	client, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	go func() {
		for ; text != ""; text = text[min(pieceBytes, len(text)):] {
			_, _ = io.WriteString(client, text[:min(pieceBytes, len(text))])
		}
	}()
	head := strings.Contains(t.Name(), "HEAD")
	for reader := bufio.NewReader(client); ; {
		request := new(http.Request)
		if head && len(answers) == 1 {
			request.Method = http.MethodHead
		}
		response, err := http.ReadResponse(reader, request)
		if err != nil {
			return answers
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if response.Close && response.ContentLength < 0 {
			err = nil // Whether the close is a reset depends on what was still on its way to the server.
		}
		dated := response.Header.Get("Date") != ""
		response.Header.Del("Date")
		answers = append(answers, fmt.Sprint(response.Proto, response.Status, dated, response.Header, response.Close, string(body), err))
	}
}

func TestAnswersAreThoseOfNetHTTP(t *testing.T) {
	for name, request := range map[string]string{
		"a query":          get("/fast/a%20b?c=d"),
		"a large body":     get("/fast/sized"),
		"a body in parts":  get("/fast/film"),
		"no body":          get("/fast/empty"),
		"a range":          get("/fast/film", "Range: bytes=5-40000"),
		"a bad range":      get("/fast/film", "Range: bytes=900000-"),
		"not modified":     get("/fast/film", `If-None-Match: "1"`),
		"an error":         get("/fast/missing"),
		"an abort":         get("/fast/abort"),
		"another path":     get("/other"),
		"an unclean path":  get("/fast/../other"),
		"a whole URL":      get("http://elsewhere/fast/a"),
		"a cookie":         get("/fast/a", "Cookie: "+strings.Repeat("c", 2000)),
		"a long cookie":    get("/fast/a", "Cookie: "+strings.Repeat("c", 12000)),
		"too long a head":  get("/fast/a", "Cookie: "+strings.Repeat("c", 40000)),
		"a close":          get("/fast/a", "Connection: close"),
		"an expectation":   get("/fast/a", "Expect: much"),
		"two hosts":        get("/fast/a", "Host: second"),
		"a bad name":       get("/fast/a", "Content-Length : 5") + "hello",
		"a bad value":      get("/fast/a", "Cookie: \x01"),
		"a sized body":     get("/fast/a", "Content-Length: 5") + "hello",
		"a chunked body":   get("/fast/a", "Transfer-Encoding: chunked") + "5\r\nhello\r\n0\r\n\r\n",
		"a POST":           "POST /other HTTP/1.1\r\nHost: h\r\nContent-Length: 5\r\n\r\nhello",
		"a HEAD":           "HEAD /fast/sized HTTP/1.1\r\nHost: h\r\n\r\n",
		"bare line ends":   "GET /fast/a HTTP/1.1\nHost: h\n\n",
		"no host":          "GET /fast/a HTTP/1.1\r\n\r\n",
		"a bad host":       "GET /fast/a HTTP/1.1\r\nHost: a/b\r\n\r\n",
		"an older version": "GET /fast/a HTTP/1.0\r\n\r\n",
		"nonsense":         "hello\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text := get("/fast/first") + request + get("/fast/next") + get("/other", "Connection: close")
			want := converse(t, false, text, len(text))
			require.NotEmpty(t, want)
			for _, pieceBytes := range []int{7, len(text)} {
				require.Equal(t, want, converse(t, true, text, pieceBytes))
			}
		})
	}
}

func TestConnectionIsTakenAgainAfterAnotherRequest(t *testing.T) {
	who := get("/fast/who")
	answers := converse(t, true, who+who+get("/other")+who+get("/fast/short")+who, 1<<10)
	require.Len(t, answers, 5)
	for _, i := range []int{0, 1, 3} {
		require.Contains(t, answers[i], "*fastget.response")
	}
	require.Contains(t, answers[4], io.ErrUnexpectedEOF.Error())
}

func TestConnectionsEnd(t *testing.T) {
	for name, c := range map[string]struct {
		then        string
		least, most time.Duration
	}{
		"idle":                  {"", time.Minute, time.Minute + renewEvery},
		"half a head":           {"GET /fast", 10 * time.Second, 10 * time.Second},
		"an answer that's left": {get("/fast/sized"), time.Minute, time.Minute + renewEvery},
		"the server's end":      {"", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				client, socket := net.Pipe()
				closed := make(chan time.Time, 2)
				_ = newServer(ctx, true).Serve(&single{conn: watched{socket, closed}})
				for range 30 { // Longer than any one deadline.
					time.Sleep(7 * time.Second)
					_, _ = io.WriteString(client, get("/fast/empty"))
					response, err := http.ReadResponse(bufio.NewReader(client), nil)
					require.NoError(t, err)
					require.NoError(t, response.Body.Close())
				}
				began := time.Now()
				if _, _ = io.WriteString(client, c.then); c.most == 0 {
					stop()
				}
				require.WithinRange(t, <-closed, began.Add(c.least), began.Add(c.most))
			})
		})
	}
}

// watched tells when a connection is closed.
type watched struct {
	net.Conn
	closed chan time.Time
}

func (w watched) Close() error {
	w.closed <- time.Now()
	return w.Conn.Close()
}
