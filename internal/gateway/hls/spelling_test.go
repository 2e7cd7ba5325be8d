package hls

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// Some cache takes each of these for a URL that viewers ask for.
func TestAnOddSpellingGetsNoAnswerThatACacheMayKeep(t *testing.T) {
	o := newOrigin()
	o.show(playview.View{First: 10, Entries: o.entries(10, 3)})
	for _, file := range []string{
		"%2E%2E/news/720p.m3u8", "x/%2e%2e/10.proof", "x%2F..%2F720p.m3u8", "%2F720p.m3u8", "720P.m3u8", "720p.m3u8;x", "720p.m3u8%3F", `x\..\720p.m3u8`,
	} {
		requireRefused(t, 404, o.get(file), file)
	}
	for _, query := range []string{"%5FHLS_msn=10", "_hls_msn=13", "a=1;_HLS_msn=13", "_HLS_msn=10&_HLS_msn=13", "_HLS_MSN=13&_HLS_msn=10"} {
		requireRefused(t, 400, o.get("720p.m3u8?"+query), query)
	}
	require.Equal(t, "public, max-age=6", o.get("720p.m3u8?token=%zz;a&_HLS_msn=10&_HLS_part=0").Header().Get("Cache-Control"))
}
