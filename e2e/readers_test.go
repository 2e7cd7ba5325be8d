package e2e

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ingest/pushclient"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// withHTTPS restarts a gateway with an https port. It returns that port's URL, and a transport that trusts its certificate.
func withHTTPS(t *testing.T, gateway *cluster.Node) (string, *http.Transport) {
	file, transport := testCertificate(t)
	_, port, _ := net.SplitHostPort(strings.TrimPrefix(gateway.URL(), "http://"))
	address := net.JoinHostPort(cluster.PrivateHost(), port)
	gateway.Env = append(gateway.Env, "TOMBOLA_GATEWAY_HTTPS="+address, "TOMBOLA_GATEWAY_TLS_CERT="+file, "TOMBOLA_GATEWAY_TLS_KEY="+file)
	require.NoError(t, gateway.Restart(bounded(t)))
	return "https://" + address, transport
}

// testCertificate returns a file with a certificate and its key, and a transport that trusts it.
func testCertificate(t *testing.T) (string, *http.Transport) {
	model := httptest.NewUnstartedServer(nil)
	model.EnableHTTP2 = true
	model.StartTLS()
	model.Close()
	key, err := x509.MarshalPKCS8PrivateKey(model.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "tls.pem")
	require.NoError(t, os.WriteFile(file, append(
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: model.Certificate().Raw}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	transport := model.Client().Transport.(*http.Transport)
	transport.TLSClientConfig.ServerName = "example.com"
	return file, transport
}

func TestOneConnectionCarriesPushesAndReloadsOverHTTP2(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	gateway := n.Gateways[0]
	secureURL, secure := withHTTPS(t, gateway)
	plain := &http.Transport{Protocols: new(http.Protocols)}
	plain.Protocols.SetUnencryptedHTTP2(true)

	for name, transport := range map[string]*http.Transport{"plain": plain, "secure": secure} {
		url, client := map[string]string{"plain": gateway.URL(), "secure": secureURL}[name], &http.Client{Transport: transport}
		defer client.CloseIdleConnections()
		b := n.broadcaster(name, n.Gateways[1])
		require.Equal(t, push.Listed, b.push(b.next()).outcome)
		var connections sync.Map
		ctx := httptrace.WithClientTrace(bounded(t), &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { connections.Store(c.Conn, true) }})
		get := func(file string) string {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url+"/hls/"+name+"/"+file, nil)
			response, err := client.Do(request)
			if err != nil {
				return err.Error()
			}
			defer response.Body.Close()
			body, _ := io.ReadAll(response.Body)
			return response.Proto + " " + response.Status + "\n" + string(body)
		}
		lines := strings.Fields(get("720p.m3u8"))
		require.Contains(t, get(lines[len(lines)-1]), "HTTP/2.0 200 OK\nG")

		reloads := make(chan []string)
		go func() {
			reloads <- together(make([]int, 300), func(int) (answer string) {
				for answer = "503"; strings.Contains(answer, "503") && !strings.Contains(answer, "#EXTM3U"); {
					answer = get("720p.m3u8?_HLS_msn=1")
				}
				return answer
			})
		}()
		var err error
		b.sender, err = pushclient.NewSender(pushclient.SenderConfig{
			Client: client, Gateways: []string{url}, Network: n.Network.Key, Signer: b.account.Owner.Signer, StreamKey: b.account.StreamKey(name),
		})
		require.NoError(t, err)
		require.Equal(t, push.Listed, b.push(b.next()).outcome)
		for _, answer := range <-reloads {
			require.Regexp(t, `(?s)^HTTP/2.0 200 OK.*720p/1-`, answer)
		}
		count := 0
		for range connections.Range {
			count++
		}
		require.Equal(t, 1, count)
	}
}

func TestViewersNeitherStarveABroadcastNorKeepOneOut(t *testing.T) {
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			node.Env = append(node.Env, "GOMAXPROCS=1")
		}
	}})
	busy := n.Gateways[0]
	running := n.broadcaster("running", busy)

	requests := bytes.Repeat([]byte("GET /hls/running/none HTTP/1.1\r\nHost: gateway\r\n\r\n"), 1000)
	for range 400 {
		viewer, err := net.Dial("tcp", strings.TrimPrefix(busy.URL(), "http://"))
		require.NoError(t, err)
		defer viewer.Close()
		go func() { _, _ = io.Copy(io.Discard, viewer) }()
		go func() {
			for err := error(nil); err == nil; {
				_, err = viewer.Write(requests)
			}
		}()
	}
	metrics := func() string {
		_, text := httpGet(t, busy.OpsURL()+"/metrics")
		return string(text)
	}
	eventually(t, "viewers that wait", func() bool { return regexp.MustCompile(`tombola_hls_waiting \d{3}`).MatchString(metrics()) })
	stop := running.stream()
	running.awaitListed(12)
	late := n.broadcaster("late", busy)
	require.Equal(t, push.Listed, late.push(late.next()).outcome)
	stop()
	running.requireAllListed()
	require.NotRegexp(t, `tombola_ingest_refusals_total\{.*\} [1-9]`, metrics())
}
