package e2e

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// trimmingProxy shows a rendition as a gateway does that has left it out for so many positions, from the one that is stored.
func trimmingProxy(t *testing.T, gateway, rendition string, count int64) (base string, from *atomic.Int64) {
	proxy, from := proxyTo(t, gateway), new(atomic.Int64)
	from.Store(1 << 32)
	entry := regexp.MustCompile(`(#EXTINF.*\n` + rendition + `/)(\d+)-\w+`)
	proxy.ModifyResponse = func(r *http.Response) error {
		if !strings.HasSuffix(r.Request.URL.Path, "/"+rendition+".ll.m3u8") {
			return nil
		}
		text, err := io.ReadAll(r.Body)
		r.Body.Close()
		text = entry.ReplaceAllFunc(text, func(lines []byte) []byte {
			if p, _ := strconv.ParseInt(string(entry.FindSubmatch(lines)[2]), 10, 64); p < from.Load() || p >= from.Load()+count {
				return lines
			}
			return entry.ReplaceAll(lines, []byte("#EXT-X-GAP\n${1}${2}-gap"))
		})
		r.Body = io.NopCloser(bytes.NewReader(text))
		r.Header.Del("Content-Length")
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL, from
}

func TestPlayerStepsDownWhileItsRenditionIsLeftOut(t *testing.T) {
	t.Parallel()
	const count = 5
	n := startNetwork(t, smallLiveSpec)
	encode(t, n.createChannel("newsroom").RTMPURL, tallPicture, withSound)
	base, from := trimmingProxy(t, n.Gateways[0].URL(), "720p", count)
	auto, byHand := openPlayer(t, base+"/watch/newsroom"), openPlayer(t, base+"/watch/newsroom")
	byHand.choose("720p")
	byHand.shows("#subject", "720p")
	auto.shows("#state", "Playing")
	first := byHand.await("the page", func(playerState) bool { return true }).Newest + 3
	from.Store(int64(first))

	byHand.shows("#subject", "480p")
	byHand.shows("#quality", `720p \(now 480p\)`)
	for _, p := range []*player{auto, byHand} {
		require.Zero(t, p.await("the end of the shortage", func(s playerState) bool { return s.Position > first+count }).Gaps)
	}
	byHand.shows("#subject", "720p")
	require.Equal(t, "720p", byHand.eval(`document.getElementById("quality").value`))
}
