package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"

	"github.com/tombola-live/tombola/proof"
)

// This file shows the player playlists that a gateway seldom makes.

// watchEdited returns the page of a channel behind a proxy that edits each rendition's playlist.
func (n *network) watchEdited(c channel, edit func(playlist []byte) []byte) string {
	proxy := proxyTo(n.t, n.Gateways[0].URL())
	proxy.ModifyResponse = func(answer *http.Response) error {
		if answer.StatusCode != http.StatusOK || !strings.HasSuffix(answer.Request.URL.Path, "p.ll.m3u8") {
			return nil
		}
		defer answer.Body.Close()
		text, err := io.ReadAll(answer.Body)
		answer.Body, answer.ContentLength = io.NopCloser(bytes.NewReader(edit(text))), -1
		answer.Header.Del("Content-Length")
		answer.Header.Del("ETag")
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding")
		proxy.ServeHTTP(w, r)
	}))
	n.t.Cleanup(server.Close)
	return server.URL + "/watch/" + c.Name
}

// watchWithoutEnds hides the end of each broadcast, so that a track can vanish from an open playlist. A signed push can do that.
func (n *network) watchWithoutEnds(c channel) string {
	return n.watchEdited(c, func(text []byte) []byte { return bytes.ReplaceAll(text, []byte("#EXT-X-ENDLIST\n"), nil) })
}

// watchEmptying shows an empty playlist from when drain returns until the next segment, as a network does whose upgrade is not finalised.
func (n *network) watchEmptying(c channel) (page string, drain func()) {
	var emptyAt atomic.Pointer[proof.Position]
	page = n.watchEdited(c, func(text []byte) []byte {
		_, rest, _ := strings.Cut(string(text), "#EXT-X-MEDIA-SEQUENCE:")
		var first proof.Position
		_, _ = fmt.Sscan(rest, &first)
		if at := emptyAt.Load(); at != nil && *at == first+proof.Position(strings.Count(rest, "#EXTINF")) {
			return fmt.Appendf(nil, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", *at)
		}
		return text
	})
	return page, func() { emptyAt.Store(new(awaitDrained(n.t, c))) }
}
