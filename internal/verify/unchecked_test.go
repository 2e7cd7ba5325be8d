package verify_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/verify"
)

func TestRefusesAPlaylistFromWhichAPlayerWouldPlayWhatIsNotChecked(t *testing.T) {
	const variant, segments = "#EXT-X-STREAM-INF", "#EXT-X-MEDIA-SEQUENCE"
	const sound = `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="sound.m3u8"`
	for name, c := range map[string]struct{ before, put, want string }{
		"another sound track":     {variant, sound + "\n", "has #EXT-X-MEDIA:TYPE=AUDIO"},
		"captions with a URI":     {variant, `#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="c",INSTREAM-ID="CC1",URI="c.m3u8"` + "\n", "index.m3u8"},
		"a tag behind a CR":       {variant, "#EXT-X-VERSION:3\r" + sound + "\n", "index.m3u8"},
		"pictures for seeking":    {variant, `#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1,URI="i.m3u8"` + "\n", "has #EXT-X-I-FRAME"},
		"steering":                {variant, `#EXT-X-CONTENT-STEERING:SERVER-URI="s"` + "\n", "has #EXT-X-CONTENT-STEERING"},
		"a segment in the index":  {variant, "#EXTINF:2,\nforged.ts\n", "has #EXTINF"},
		"a bare URI in the index": {variant, "forged.m3u8\n", "a URI with no tag"},
		"sound in a rendition":    {segments, sound + "\n", "has #EXT-X-MEDIA:TYPE=AUDIO"},
		"a part":                  {"#EXTINF", `#EXT-X-PART:DURATION=1,URI="forged.ts"` + "\n", "has #EXT-X-PART"},
		"an interstitial":         {"#EXTINF", `#EXT-X-DATERANGE:ID="a",X-ASSET-URI="forged.m3u8"` + "\n", "has #EXT-X-DATERANGE"},
		"a gap that has bytes":    {"#EXTINF", "#EXT-X-GAP\n", "segment 10: it is tagged as a gap"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			base := serve(t, func(_ string, body []byte, _ func(string) []byte) []byte {
				return bytes.Replace(body, []byte(c.before), []byte(c.put+c.before), 1)
			})
			_, err := verify.Run(t.Context(), verify.Options{URL: base + "news/index.m3u8", Network: signers.Network.Key(), Segments: 1})
			require.ErrorContains(t, err, c.want)
		})
	}
}

// A player finds segments beside the playlist that it was redirected to.
func TestChecksTheSegmentsToWhichARedirectLeads(t *testing.T) {
	t.Parallel()
	origin := strings.TrimSuffix(serve(t, nil), "/hls/")
	cache := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch path, moved := strings.CutPrefix(r.URL.Path, "/moved"); {
		case !moved && strings.HasSuffix(path, ".m3u8"):
			http.Redirect(w, r, "/moved"+path, http.StatusFound)
		case moved && strings.HasSuffix(path, ".ts"):
			_, _ = io.WriteString(w, "forged")
		default:
			if response, err := http.Get(origin + path); err == nil {
				defer response.Body.Close()
				w.WriteHeader(response.StatusCode)
				_, _ = io.Copy(w, response.Body)
			}
		}
	}))
	defer cache.Close()
	for _, file := range []string{"index.m3u8", "720p.m3u8"} {
		_, err := verify.Run(t.Context(), verify.Options{URL: cache.URL + "/hls/news/" + file, Network: signers.Network.Key(), Segments: 1})
		require.ErrorContains(t, err, "altered or replaced")
	}
}
