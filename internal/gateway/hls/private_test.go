package hls

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

func (o *origin) getWithToken(file, connection string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/t/A.Valid.Token/hls/news/"+file, nil)
	r.Header.Set("Connection", connection)
	o.handler.ServeHTTP(w, r)
	return w
}

// The origin lets everybody in, as a gateway does that has not heard of the change.
func TestWhatWasListedInPrivateNeedsATokenWhateverTheGatewayBelieves(t *testing.T) {
	o := newOrigin()
	entries := o.entries(0, 5)
	entries[1].Private, entries[2].Private, entries[2].Discontinuity = true, true, true
	o.show(playview.View{Entries: entries[:3], Access: playview.Access{Version: 1, Private: true}})
	for file, seconds := range map[string]string{"index.m3u8": "1", "720p.m3u8": "1", "720p.m3u8?_HLS_msn=2": "6", "2.proof": "60", segmentPath(2, "720p"): "60"} {
		requireRefused(t, 403, o.get(file), file)
		w := o.getWithToken(file, "keep-alive")
		require.Equal(t, 200, w.Code, file)
		require.Equal(t, "private, no-store", w.Header().Get("Cache-Control"), file)
		require.Empty(t, w.Header().Get("Expires")+w.Header().Get("X-Accel-Expires"), file)
		require.Equal(t, seconds, o.getWithToken(file, "tombola-checks-tokens").Header().Get("X-Accel-Expires"), file)
	}

	o.show(playview.View{First: 1, Removed: entries[:1], Entries: entries[1:], Access: playview.Access{Version: 2}})
	requireRefused(t, 403, o.get(segmentPath(2, "720p")))
	require.Equal(t, 200, o.get(segmentPath(3, "720p")).Code)
	require.Contains(t, o.get("720p.m3u8").Body.String(), "#EXT-X-MEDIA-SEQUENCE:3\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n")
	require.Contains(t, o.getWithToken("720p.m3u8", "").Body.String(), "#EXT-X-MEDIA-SEQUENCE:1\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n")
}
