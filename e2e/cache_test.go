package e2e

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// A cache is an nginx in front of some gateways.
type cache struct {
	t        *testing.T
	url, dir string
	client   *http.Client
}

func cacheAddress() string { return net.JoinHostPort(cluster.PrivateHost(), "8443") }

// startCache runs the shipped configuration. It changes only the addresses and the paths. origins are three base URLs.
func startCache(t *testing.T, address string, origins ...string) cache {
	shipped, err := os.ReadFile("../deploy/nginx.conf")
	require.NoError(t, err)
	return startNginx(t, string(shipped), address, origins...)
}

// startPlainCache runs an nginx that has only its default caching.
func startPlainCache(t *testing.T, origin string) cache {
	return startNginx(t, `proxy_cache_path /var/cache/nginx-tombola keys_zone=plain:1m;
		server {
			listen 443 ssl; ssl_certificate /etc/tombola/fullchain.pem; ssl_certificate_key /etc/tombola/privkey.pem;
			location / { proxy_cache plain; proxy_pass `+origin+`; }
		}`, cacheAddress())
}

func startNginx(t *testing.T, site, address string, origins ...string) cache {
	dir := t.TempDir()
	certificate, transport := testCertificate(t)
	changes := []string{
		"listen 443", "listen " + address, "/var/cache/nginx-tombola", dir + "/cache", "/var/log/nginx/access.log", dir + "/log",
		"/etc/tombola/fullchain.pem", certificate, "/etc/tombola/privkey.pem", certificate,
	}
	for i, origin := range origins {
		changes = append(changes, fmt.Sprintf("10.0.0.1%d:8080", i+1), strings.TrimPrefix(origin, "http://"))
	}
	me, err := user.Current()
	require.NoError(t, err)
	config := fmt.Sprintf("daemon off; master_process off; user %s root; pid nginx.pid; error_log stderr; error_log log warn; events {}\nhttp {\naccess_log log;\n", me.Username)
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += module + "_temp_path temp;\n"
	}
	config += strings.NewReplacer(changes...).Replace(site) + "}"
	require.NoError(t, os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	background(t, exec.Command("/usr/sbin/nginx", "-p", dir, "-c", "nginx.conf", "-e", "stderr"))
	eventually(t, "nginx", func() bool {
		conn, err := tls.Dial("tcp", address, transport.TLSClientConfig)
		return err == nil && conn.Close() == nil
	})
	t.Cleanup(transport.CloseIdleConnections)
	return cache{t, "https://" + address, dir + "/cache", &http.Client{Transport: transport}}
}

// logs returns nginx's access log and error log.
func (c cache) logs() string {
	text, err := os.ReadFile(filepath.Join(c.dir, "../log"))
	require.NoError(c.t, err)
	return string(text)
}

// get returns the status and the body, as one text.
func (c cache) get(path string) string {
	request, _ := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.url+path, nil)
	response, err := c.client.Do(request)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

func TestTheCacheKeepsOneChannelsTroubleFromTheOthers(t *testing.T) {
	t.Parallel()
	var (
		origins   []*httptest.Server
		urls      []string
		requests  atomic.Int64
		cutOff    atomic.Value
		takenDown atomic.Bool
	)
	for i := range 3 {
		name := fmt.Sprint("gateway-", i)
		origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/audience/") { // It reports a viewer, and asks for no video.
				return
			}
			requests.Add(1)
			answer := func(status int, cacheControl, text string) {
				w.Header().Set("Cache-Control", cacheControl)
				w.WriteHeader(status)
				fmt.Fprint(w, text)
			}
			switch channel := strings.Split(r.URL.Path, "/")[2]; {
			case strings.HasPrefix(channel, "late"):
				answer(503, "public, max-age=1", "the channel's next segment is late")
			case strings.HasPrefix(channel, "lost"), cutOff.Load() == name:
				answer(503, "no-store", "try another gateway")
			case takenDown.Load():
				answer(404, "no-store", "gone")
			default:
				answer(200, "public, max-age=86400, immutable", name)
			}
		}))
		defer origin.Close()
		origins, urls = append(origins, origin), append(urls, origin.URL)
	}
	c := startCache(t, cacheAddress(), urls...)

	home := c.get("/hls/news/240p/0-hash.ts")
	require.Regexp(t, "^200 gateway-", home)
	var viewers sync.WaitGroup
	for i := range 20 {
		viewers.Go(func() { c.get(fmt.Sprintf("/hls/news/240p.m3u8?_HLS_msn=%d&viewer=%d", i%2, i)) })
	}
	viewers.Wait()
	require.EqualValues(t, 3, requests.Load(), "one request for the segment, and one for each position")

	for i := range 12 {
		require.Regexp(t, "^503 .* is late", c.get(fmt.Sprintf("/hls/late-%d/240p.m3u8?_HLS_msn=1", i)))
	}
	require.EqualValues(t, 15, requests.Load(), "a late segment is late at every gateway")
	for i := range 12 {
		require.Regexp(t, "^503 try another", c.get(fmt.Sprintf("/hls/lost-%d/240p.m3u8", i)))
	}
	require.Equal(t, home, c.get("/hls/news/240p/1-hash.ts"), "no gateway may have been marked as down")

	cutOff.Store(strings.TrimPrefix(home, "200 "))
	for i := range 6 {
		require.Regexp(t, "^200 gateway-", c.get(fmt.Sprintf("/hls/news/240p/%d-hash.ts", 10+i)))
	}
	cutOff.Store("")
	origins[0].Close()
	origins[1].Close()
	for i := range 12 {
		require.Equal(t, "200 gateway-2", c.get(fmt.Sprintf("/hls/other-%d/240p/0-hash.ts", i)))
	}
	require.Regexp(t, "^404", c.get("/live/news.key/0.ts"))

	// The guide's command purges a channel, and no other.
	takenDown.Store(true)
	guide, err := os.ReadFile("../docs/tasks/add-a-cache.md")
	require.NoError(t, err)
	purge := strings.ReplaceAll(regexp.MustCompile(`(?m)^grep .*$`).FindString(string(guide)), "/var/cache/nginx-tombola", c.dir)
	require.Equal(t, home, c.get("/hls/news/240p/0-hash.ts"))
	runProgram(t, exec.Command("sh", "-c", purge)).ok()
	require.Equal(t, "404 gone", c.get("/hls/news/240p/0-hash.ts"))
	require.Equal(t, "200 gateway-2", c.get("/hls/other-0/240p/0-hash.ts"))
}

// The first gateway to be asked holds the request, for less than the 7 s that a blocking reload is given. In an election they all do.
func TestTheCacheWaitsLongOnlyForWhatAGatewayMayHold(t *testing.T) {
	t.Parallel()
	const another, held = "from another", "held"
	for path, want := range map[string]string{
		"news/240p.m3u8": another, "news/240p/0-hash.ts": another, "news/0.proof": another,
		"news/240p.m3u8?_HLS_msn=1": held, "news/index.m3u8": held, "election/240p.m3u8": held,
	} {
		var asked atomic.Bool
		var urls []string
		for range 3 {
			origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if asked.Swap(true) && !strings.HasPrefix(path, "election") {
					fmt.Fprint(w, another)
					return
				}
				select {
				case <-time.After(map[string]time.Duration{another: 6 * time.Second, held: 2 * time.Second}[want]):
					fmt.Fprint(w, held)
				case <-r.Context().Done():
				}
			}))
			t.Cleanup(origin.Close)
			urls = append(urls, origin.URL)
		}
		require.Equal(t, "200 "+want, startCache(t, cacheAddress(), urls...).get("/hls/"+path), path)
	}
}

func TestTheCacheWaitsOutAnOutageOfTheLedger(t *testing.T) {
	t.Parallel()
	// The outage outlasts all of the cache's short tries, which take 44 s.
	over := time.Now().Add(50 * time.Second)
	var urls []string
	for range 3 {
		origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			select {
			case <-time.After(time.Until(over)):
				fmt.Fprint(w, "held")
			case <-r.Context().Done():
			}
		}))
		t.Cleanup(origin.Close)
		urls = append(urls, origin.URL)
	}
	require.Equal(t, "200 held", startCache(t, cacheAddress(), urls...).get("/hls/news/240p.m3u8"))
}

func TestTheCacheWaitsOutAnOutageThoughAGatewayIsDown(t *testing.T) {
	t.Parallel()
	shipped, err := os.ReadFile("../deploy/nginx.conf")
	require.NoError(t, err)
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(3 * time.Second)
		fmt.Fprint(w, "held")
	}))
	t.Cleanup(origin.Close)
	hurried := strings.NewReplacer("proxy_read_timeout 7s", "proxy_read_timeout 50ms", "proxy_read_timeout 1s", "proxy_read_timeout 50ms").Replace(string(shipped))
	c := startNginx(t, hurried, cacheAddress(), origin.URL, origin.URL, "http://"+cacheAddress())
	var viewers sync.WaitGroup
	for i := range 24 { // Some of them try the gateway that is down last.
		viewers.Go(func() { assert.Equal(t, "200 held", c.get(fmt.Sprintf("/hls/news%d/240p.m3u8", i))) })
	}
	viewers.Wait()
}

func TestTheCacheLogsNoTokenOfARequestThatItRefusesUnread(t *testing.T) {
	t.Parallel()
	origin := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(origin.Close)
	c := startCache(t, cacheAddress(), origin.URL, origin.URL, origin.URL)
	c.url = strings.Replace(c.url, "https", "http", 1)
	require.Regexp(t, "^400", c.get("/t/secret/hls/news/index.m3u8"))
	require.Regexp(t, "^400", c.get("/hls/sport/index.m3u8"))
	eventually(t, "the log", func() bool { return strings.Contains(c.logs(), "/hls/sport/") })
	require.NotContains(t, c.logs(), "secret")
}

// Each origin answers with the URL that it was asked for.
func TestTheCacheKeepsAnAnswerUnderTheURLThatTheGatewayRead(t *testing.T) {
	t.Parallel()
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Cache-Control", "public, max-age=60"); strings.Contains(r.URL.Path, "late") {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, r.RequestURI)
	}))
	defer origin.Close()
	c := startCache(t, cacheAddress(), origin.URL, origin.URL, origin.URL)
	for _, odd := range []string{
		"/hls/x/%2E%2E/news/240p.m3u8", "/hls/x/../news/240p.m3u8", "/hls//news/240p.m3u8", "/hls/news%2F240p.m3u8",
		"/live/news.key/%2E%2E/%2E%2E/hls/0.ts", "/live/news.key/%2E%2E/%2E%2E/watch/0.ts",
	} {
		require.Regexp(t, "^404", c.get(odd), odd)
	}
	const playlist = "/hls/news/240p.m3u8"
	require.Equal(t, "200 "+playlist, c.get(playlist+"?%5FHLS_msn=0"))
	require.Equal(t, "200 "+playlist+"?_HLS_msn=7", c.get(playlist+"?_hls_msn=7"))
	require.Equal(t, "200 "+playlist+"?_HLS_msn=8", c.get(playlist+"?%5FHLS_msn=0&_HLS_msn=8&_HLS_msn=9"))
	for _, plain := range []string{playlist, playlist + "?_HLS_msn=7", "/", "/watch/?channel=news", "/watch/lib/@noble/hashes@2.5.1/_md.js"} {
		require.Equal(t, "200 "+plain, c.get(plain))
	}

	for range 2 { // The second is answered from the cache.
		response, err := c.client.Get(c.url + "/hls/late/240p.m3u8?_HLS_msn=1")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, []any{503, "*", "public, max-age=1"},
			[]any{response.StatusCode, response.Header.Get("Access-Control-Allow-Origin"), response.Header.Get("Cache-Control")})
	}
}

func TestBrowsersPlayBehindTheCacheAndLearnOfNoGateway(t *testing.T) {
	t.Parallel()
	address := cacheAddress()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2, Settings: map[cluster.Role]cluster.Settings{
		cluster.Gateway: {"window": "12s", "cdn_url": "https://" + address + "/", "ingest_host": "ingest.example.net"},
	}})
	cdn := startCache(t, address, n.Gateways[0].URL(), n.Gateways[1].URL(), n.Gateways[2].URL())
	c := n.createChannel("newsroom")
	require.Equal(t, cdn.url+"/watch/newsroom", c.WatchURL)
	require.Equal(t, cdn.url+"/hls/newsroom/index.m3u8", c.PlaylistURL)
	require.Regexp(t, `^rtmp://ingest.example.net:\d+/\S+ srt://ingest.example.net:\S+ http://ingest.example.net:\d+/live/`, c.RTMPURL+" "+c.SRTURL+" "+c.PushURL)
	require.NotContains(t, cdn.get("/watch/newsroom"), "http://")
	n.broadcastClip(c)

	p := &player{page{t, openBrowser(t, c.WatchURL, chromedp.IgnoreCertErrors)}}
	f := openFirefox(t, c.WatchURL)
	start := p.playsOn("behind the cache")
	require.Zero(t, f.playsOn("behind the cache").Refused)

	// The cache rightly leaves a gateway that stalls, as one may while two browsers start.
	var origins []*cluster.Node
	for tries := 0; len(origins) != 1; tries++ {
		require.Less(t, tries, 3, "a channel is read from one gateway")
		served := func(g *cluster.Node) int { return n.metricOf(g, `tombola_hls_served_total{kind="segment"}`) }
		before := map[*cluster.Node]int{}
		for _, g := range n.Gateways {
			before[g] = served(g)
		}
		p.playsOn("while its origin is sought")
		origins = slices.DeleteFunc(slices.Clone(n.Gateways), func(g *cluster.Node) bool { return served(g) == before[g] })
	}
	origins[0].Kill()
	end := p.playsOn("after the origin died")
	require.Equal(t, []any{address, start.Source, 0}, []any{end.Gateway, end.Source, end.Refused})
	require.Equal(t, address, f.playsOn("after the origin died").Gateway)
}
