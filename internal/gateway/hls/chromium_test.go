package hls

import (
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
)

var asChromium = []string{"Accept-Encoding", "gzip, identity;q=1, *;q=0"}

func TestChromiumGetsTheSameHistoryWithoutDates(t *testing.T) {
	o := newOrigin()
	o.show(playview.View{Entries: o.entries(0, 3), Ended: true})
	index := o.get("index.m3u8", asChromium...)
	require.Equal(t, "Accept-Encoding", index.Header().Get("Vary"))
	require.Contains(t, index.Body.String(), "\n720p.chromium.m3u8\n")
	require.Equal(t, index.Body, o.get("index.chromium.m3u8").Body)

	other := o.get("index.m3u8", "Accept-Encoding", "gzip, deflate, br, zstd")
	require.Equal(t, "Accept-Encoding", other.Header().Get("Vary"))
	require.Contains(t, other.Body.String(), "\n720p.m3u8\n")

	dated := o.get("720p.m3u8", asChromium...).Body.String()
	require.Contains(t, dated, "DATE-TIME")
	require.Equal(t, regexp.MustCompile("#EXT-X-PROGRAM-DATE-TIME.*\n").ReplaceAllString(dated, ""), o.get("720p.chromium.m3u8").Body.String())
}

func TestOnlyChromiumWaitsForTheNextSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries := o.entries(0, 3)
		answeredAfter := func(want time.Duration, file string) string {
			t.Helper()
			start := time.Now()
			w := o.get(file)
			require.Equal(t, []any{200, want}, []any{w.Code, time.Since(start)}, file)
			return w.Body.String()
		}
		o.show(playview.View{Entries: entries[:1]})
		time.AfterFunc(2*time.Second, func() { o.show(playview.View{Entries: entries[:2]}) })
		time.AfterFunc(4*time.Second, func() { o.show(playview.View{Entries: entries}) })
		answeredAfter(0, "index.m3u8")
		answeredAfter(0, "720p.m3u8")
		answeredAfter(2*time.Second, "index.chromium.m3u8")
		require.Contains(t, answeredAfter(2*time.Second, "720p.chromium.m3u8"), segmentPath(2, "720p"))
		answeredAfter(0, "index.chromium.m3u8")

		answeredAfter(lateAfter, "720p.chromium.m3u8")
		answeredAfter(0, "720p.chromium.m3u8") // The channel has stopped.
		o.show(playview.View{Entries: entries, Ended: true})
		answeredAfter(0, "720p.chromium.m3u8")
	})
}

func TestChromiumGetsAnotherRenditionOrADiscontinuityForAGap(t *testing.T) {
	o := newOrigin()
	entries := o.entries(0, 3)
	entries[1].Renditions = entries[1].Renditions[1:]
	entries[2].Listing = playview.Listing{}
	o.show(playview.View{Entries: entries, Ended: true})
	require.Contains(t, o.get("720p.chromium.m3u8").Body.String(),
		segmentPath(0, "720p")+"\n#EXTINF:2.000,\n"+segmentPath(1, "240p")+"\n#EXT-X-DISCONTINUITY\n#EXT-X-GAP\n")
}

func TestChromiumDoesNotWaitAfterABurstOfSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries := o.entries(0, 6)
		o.show(playview.View{Entries: entries[:3]})
		o.get("720p.m3u8")
		time.Sleep(6 * time.Second)
		entries[3].Until = entries[5].Until // It was 4 s late.
		o.show(playview.View{Entries: entries})
		start := time.Now()
		require.Equal(t, 200, o.get("720p.chromium.m3u8").Code)
		require.Zero(t, time.Since(start))
	})
}

func TestChromiumIsOfferedNoSourceOfARungsSize(t *testing.T) {
	require.Contains(t, string(renderMultivariant(viewOf(func(int, *playview.Rendition) {}), chromium)), "source.")
	view := viewOf(func(_ int, r *playview.Rendition) {
		if r.Height > 720 {
			r.Width, r.Height = 1440, 720
		}
	})
	require.NotContains(t, string(renderMultivariant(view, chromium)), "source.")
	require.Contains(t, string(renderMultivariant(view, chromium)), "720p.")
	require.Contains(t, string(renderMultivariant(view, standard)), "source.")
}
