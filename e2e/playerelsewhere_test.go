package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func proxyTo(t *testing.T, gateway string) *httputil.ReverseProxy {
	origin, err := url.Parse(gateway)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(origin)
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	return proxy
}

// meddlingProxy passes a gateway's answers on, until a handler is stored. That then gets the requests whose path has the given part.
func meddlingProxy(t *testing.T, gateway, part string) (base string, meddler *atomic.Pointer[http.HandlerFunc]) {
	proxy, meddler := proxyTo(t, gateway), new(atomic.Pointer[http.HandlerFunc])
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if meddle := meddler.Load(); meddle != nil && strings.Contains(r.URL.Path, part) {
			(*meddle)(w, r)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, meddler
}

func answering(status int) *http.HandlerFunc {
	return new(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>Sorry", status) }))
}

// replaying gives every request for a path the gateway's first answer to it.
func replaying(gateway string) *http.HandlerFunc {
	var kept sync.Map
	return new(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		first, _ := kept.LoadOrStore(r.URL.Path, sync.OnceValue(func() (body []byte) {
			if response, err := http.Get(gateway + r.URL.Path); err == nil {
				defer response.Body.Close()
				body, _ = io.ReadAll(response.Body)
			}
			return body
		}))
		_, _ = w.Write(first.(func() []byte)())
	}))
}

func TestPlayerLeavesAProxyThatKeepsItFromTheVideo(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Workers: 2, Customize: liveSpec.Customize})
	encode(t, n.createChannel("newsroom").RTMPURL, smallPicture, withSound)
	gateway := n.Gateways[0].URL()
	for _, c := range []struct {
		name, part string
		meddle     *http.HandlerFunc
	}{
		{"404 for proofs", ".proof", answering(http.StatusNotFound)},
		{"403 for everything", "/hls/", answering(http.StatusForbidden)},
		{"a page for playlists", ".m3u8", answering(http.StatusOK)},
		{"old playlists", ".m3u8", replaying(gateway)},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			base, meddler := meddlingProxy(t, gateway, c.part)
			p := openPlayer(t, base+"/watch/newsroom")
			p.shows("#state", "Playing")
			meddler.Store(c.meddle)
			p.await("another gateway", func(s playerState) bool { return !strings.Contains(base, s.Gateway) })
			p.playsOn("from there")
		})
	}
}

func TestPlayerStepsUpToWhatIsListed(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom", "--ladder", "360p:360:700,240p:240:400", "--source-rendition")
	encode(t, c.RTMPURL, tallPicture, withSound)
	base, from := trimmingProxy(t, n.Gateways[0].URL(), "240p", 3)
	auto, byHand := openPlayer(t, c.WatchURL), openPlayer(t, base+"/watch/newsroom")
	byHand.choose("240p")
	byHand.shows("#subject", "240p")
	from.Store(int64(byHand.await("the page", func(playerState) bool { return true }).Newest + 3))
	byHand.shows("#subject", "360p")
	byHand.shows("#subject", "240p")
	require.Equal(t, "0", byHand.eval(`document.getElementById("gaps").textContent`))

	for _, w := range n.Workers {
		w.Pause()
	}
	byHand.shows("#subject", "source")
	for _, p := range []*player{auto, byHand} {
		p.playsOn("without workers")
	}
	for _, w := range n.Workers {
		w.Resume()
	}
	byHand.shows("#subject", "240p")
}

func TestPlayerOnSoundOnlySaysThatTheNextBroadcastHasNone(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]struct {
		ended, rendition bool
		sound            string
	}{
		"no sound after an end":      {true, true, withoutSound},
		"no rendition after an end":  {true, false, withSound},
		"no rendition after a break": {false, false, withSound},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, smallLiveSpec)
			c := n.createChannel("newsroom", "--audio-rendition")
			encoder := encode(t, c.RTMPURL, smallPicture, withSound)
			p := openPlayer(t, c.WatchURL)
			p.choose("Sound only")
			p.shows("#notice", "^Sound only")
			if !next.rendition {
				n.tombola("channel", "set", "newsroom", "--audio-rendition=false").ok()
			}
			if encoder.Kill(); next.ended {
				n.tombola("channel", "end", "newsroom").ok()
				p.shows("#notice", "^The broadcast has ended")
			}
			encoder = encode(t, c.RTMPURL, smallPicture, next.sound)
			p.shows("#notice", "^This broadcast has no sound")

			encoder.Kill()
			n.tombola("channel", "end", "newsroom").ok()
			p.shows("#notice", "^The broadcast has ended")
			n.tombola("channel", "set", "newsroom", "--audio-rendition").ok()
			encode(t, c.RTMPURL, smallPicture, withSound)
			p.shows("#notice", "^Sound only")
		})
	}
}

func TestPlayerGoesOnWhenItsChosenQualityLeavesTheLadder(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, smallLiveSpec)
	c := n.createChannel("newsroom", "--ladder", "480p:480:1400,360p:360:700,240p:240:400")
	encoder := encode(t, c.RTMPURL, tallPicture, withSound)
	top, bottom := openPlayer(t, c.WatchURL), openPlayer(t, c.WatchURL)
	for p, quality := range map[*player]string{top: "480p", bottom: "240p"} {
		p.choose(quality)
		p.shows("#subject", quality)
	}
	n.tombola("channel", "ladder", "newsroom", "360p:360:700").ok()
	encoder.Kill()
	encode(t, c.RTMPURL, tallPicture, withSound)
	for _, p := range []*player{top, bottom} {
		p.shows("#quality", "^Auto 360p$")
		p.shows("#subject", "360p")
		p.playsOn("on what is left")
	}
}
