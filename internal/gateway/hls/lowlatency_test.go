package hls

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func partContent(position proof.Position, index int, rendition string) []byte {
	return content(position, fmt.Sprint(rendition, " part ", index))
}

// parts returns the first n of a position's six, and gives the store their bytes.
func (o *origin) parts(position proof.Position, n int) (parts []playview.Part) {
	for i := range n {
		part := playview.Part{
			Position: position, Index: i, Last: i == 5, DurationMs: uint32((i+1)*1000/3 - i*1000/3),
			Time: 1_800_000_000_000 + 2000*uint64(position), Holders: [2]string{"g1", "g2"},
		}
		for _, rung := range proof.DefaultLadder() {
			part.Renditions = append(part.Renditions, playview.PartRendition{Name: rung.Name, Hash: o.keep(partContent(position, i, rung.Name))})
		}
		parts = append(parts, part)
	}
	return parts
}

// getAfter requires that a request waits for a view, which is shown half a second later.
func (o *origin) getAfter(t *testing.T, view playview.View, file string) *httptest.ResponseRecorder {
	t.Helper()
	start := time.Now()
	time.AfterFunc(time.Second/2, func() { o.show(view) })
	w := o.get(file)
	require.Equal(t, time.Second/2, time.Since(start), file)
	return w
}

func TestALowLatencyPlaylist(t *testing.T) {
	o := newOrigin()
	view := playview.View{First: 4, Entries: o.entries(4, 4)}
	view.Entries[3].Renditions = view.Entries[3].Renditions[1:]
	plain := map[string]string{}
	o.show(view)
	for _, file := range []string{"index.m3u8", "720p.m3u8", "index.chromium.m3u8"} {
		plain[file] = o.get(file).Body.String()
	}
	view.Parts = o.parts(4, 6)
	o.show(view)
	require.Equal(t, heldBackByWholeSegments(plain["720p.m3u8"]), o.get("720p.ll.m3u8").Body.String(), "with no recent parts")

	trimmed, open := o.parts(7, 3), o.parts(8, 2)
	trimmed[2].Renditions, open[0].Discontinuity = trimmed[2].Renditions[1:], true
	view.Parts = slices.Concat(view.Parts, trimmed, open)
	o.show(view)
	for file, before := range plain {
		require.Equal(t, before, o.get(file).Body.String(), "parts change nothing in %s", file)
	}
	require.Equal(t, strings.ReplaceAll(plain["index.m3u8"], ".m3u8", ".ll.m3u8"), o.get("index.ll.m3u8").Body.String())
	require.Equal(t, plain["index.chromium.m3u8"], o.get("index.ll.m3u8", "Accept-Encoding", "identity;q=1, *;q=0").Body.String())
	require.Equal(t, `#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:2
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.08
#EXT-X-PART-INF:PART-TARGET=0.36
#EXT-X-MEDIA-SEQUENCE:4
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:08.000Z
#EXTINF:2.000,
`+segmentPath(4, "720p")+`
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:10.000Z
#EXTINF:2.000,
`+segmentPath(5, "720p")+`
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:12.000Z
#EXTINF:2.000,
`+segmentPath(6, "720p")+`
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:14.000Z
#EXT-X-PART:DURATION=0.333,URI="720p/7.0.ts",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.333,URI="720p/7.1.ts"
#EXT-X-PART:DURATION=0.334,URI="720p/7.2.ts",GAP=YES
#EXT-X-GAP
#EXTINF:2.000,
720p/7-gap.ts
#EXT-X-DISCONTINUITY
#EXT-X-PROGRAM-DATE-TIME:2027-01-15T08:00:16.000Z
#EXT-X-PART:DURATION=0.333,URI="720p/8.0.ts",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.333,URI="720p/8.1.ts"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="720p/8.2.ts"
#EXT-X-RENDITION-REPORT:URI="480p.ll.m3u8",LAST-MSN=8,LAST-PART=1
#EXT-X-RENDITION-REPORT:URI="360p.ll.m3u8",LAST-MSN=8,LAST-PART=1
#EXT-X-RENDITION-REPORT:URI="240p.ll.m3u8",LAST-MSN=8,LAST-PART=1
`, o.get("720p.ll.m3u8").Body.String())

	view.Parts, view.Ended = trimmed, true
	o.show(view)
	require.Regexp(t, "GAP=YES\n.*\n.*\n720p/7-gap.ts\n#EXT-X-ENDLIST\n$", o.get("720p.ll.m3u8?_HLS_msn=8&_HLS_part=0").Body.String())
}

func TestAPartLastsUntilTheNextOnesFirstFrame(t *testing.T) {
	o := newOrigin()
	parts := o.parts(0, 6)
	// At 25 frames a second, but part 2 has no picture, and part 3 ends off the grid.
	for i, ticks := range []uint32{32400, 61200, 61200, 91230, 123630} {
		parts[i].Find("720p").EndTicks = ticks
	}
	o.show(playview.View{Parts: parts[:5]})
	durations := regexp.MustCompile(`DURATION=[\d.]+`).FindAllString(o.get("720p.ll.m3u8").Body.String(), -1)
	require.Equal(t, "0.36 0.32 0.00001 0.33366 0.36", strings.ReplaceAll(strings.Join(durations, " "), "DURATION=", ""))
	for _, file := range []string{"720p.ll.m3u8", "240p.ll.m3u8"} {
		require.Contains(t, o.get(file).Body.String(), "PART-HOLD-BACK=1.08\n#EXT-X-PART-INF:PART-TARGET=0.36\n")
	}
}

func TestTheSourceIsLeftOutWhileThereAreParts(t *testing.T) {
	o := newOrigin()
	view := &playview.View{Entries: o.entries(0, 1), Ladder: proof.DefaultLadder()}
	view.Ladder[0], view.Entries[0].Renditions[0].Name = proof.Profile{Name: proof.SourceRendition}, proof.SourceRendition
	require.Contains(t, string(renderMultivariant(view, lowLatency)), "source.ll.m3u8")
	view.Parts = o.parts(1, 1)
	require.NotContains(t, string(renderMultivariant(view, lowLatency))+string(renderMedia(view, view.Ladder[1], lowLatency)), "source")
	require.Equal(t, heldBackByWholeSegments(string(renderMedia(view, view.Ladder[0], standard))), string(renderMedia(view, view.Ladder[0], lowLatency)))
}

// Shaka refuses a playlist with no PART-HOLD-BACK, once it has read one with parts.
func heldBackByWholeSegments(standard string) string {
	return strings.Replace(standard, "CAN-BLOCK-RELOAD=YES\n", "CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=6\n", 1)
}

func TestAReloadWaitsForItsPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries, parts := o.entries(0, 4), slices.Concat(o.parts(0, 6), o.parts(1, 6))
		o.show(playview.View{Parts: parts[:1]})
		w := o.getAfter(t, playview.View{Parts: parts[:2]}, "720p.ll.m3u8?_HLS_msn=0&_HLS_part=1")
		require.Contains(t, w.Body.String(), `DURATION=0.333,URI="720p/0.1.ts"`)
		require.Equal(t, "public, max-age=6", w.Header().Get("Cache-Control"))

		// A part past its segment's last stands for the next segment's first.
		time.AfterFunc(time.Second/4, func() { o.show(playview.View{Entries: entries[:1], Parts: parts[:6]}) })
		require.Equal(t, 200, o.getAfter(t, playview.View{Entries: entries[:1], Parts: parts[:7]}, "720p.ll.m3u8?_HLS_part=6&_HLS_msn=0").Code)
		require.Equal(t, 200, o.getAfter(t, playview.View{Entries: entries[:2], Parts: parts}, "720p.m3u8?_HLS_msn=1&_HLS_part=0").Code, "it has no parts")
		require.Equal(t, 200, o.getAfter(t, playview.View{Entries: entries[:3], Parts: parts}, "720p.ll.m3u8?_HLS_msn=2&_HLS_part=0").Code, "a whole segment")
		requireCacheable(t, 503, o.get("720p.ll.m3u8?_HLS_msn=3&_HLS_part=0"))

		for _, query := range []string{
			"_HLS_part=0", "_HLS_msn=5&_HLS_part=0", "_HLS_msn=1&_HLS_part=-1", "_HLS_msn=1&_HLS_part=256", "_HLS_msn=1&_HLS_part=",
			"_HLS_msn=1&_hls_part=0", "_HLS_msn=1&_HLS_part=0&%5FHLS_part=1",
		} {
			requireRefused(t, 400, o.get("720p.ll.m3u8?"+query), query)
		}
	})
}

func TestAPartIsServedOnlyOnceItIsCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		parts := o.parts(0, 6)
		parts[2].Renditions = nil
		o.show(playview.View{Parts: parts[:1]})
		w := o.getAfter(t, playview.View{Parts: parts[:2]}, "720p/0.1.ts")
		require.Equal(t, partContent(0, 1, "720p"), w.Body.Bytes())
		require.Equal(t, "public, max-age=2", w.Header().Get("Cache-Control"))
		requireRefused(t, 404, o.getAfter(t, playview.View{Parts: parts[:3]}, "720p/0.2.ts"), "a gap")

		start := time.Now()
		for _, file := range []string{"720p/2.0.ts", "1080p/0.3.ts", "720p/0.8.ts", "720p/0.-1.ts", "720p/0..ts", "720p/18446744073709551615.0.ts"} {
			require.Equal(t, 404, o.get(file).Code, file)
		}
		require.Zero(t, time.Since(start))
		requireRefused(t, 503, o.get("720p/0.3.ts"), "no cache may keep this, since the part may yet come")
		requireRefused(t, 404, o.getAfter(t, playview.View{Entries: o.entries(0, 1), Parts: parts[:3], Ended: true}, "720p/1.0.ts"))
	})
}

func TestWithdrawnBytesAreGoneWithinASecond(t *testing.T) {
	o := newOrigin()
	view := playview.View{Entries: o.entries(0, 1), Parts: o.parts(0, 6)}
	part, whole := view.Parts[1].Find("720p"), find(&view.Entries[0], "720p")
	part.ResultID, whole.ResultID = playview.ResultID{1}, playview.ResultID{2}
	o.show(view)
	require.Equal(t, 200, o.get("720p/0.1.ts").Code)
	view.Withdrawals = []playview.Withdrawal{{ResultID: part.ResultID}, {ResultID: whole.ResultID}}
	o.show(view)
	o.clock = o.clock.Add(withdrawnWithin)
	requireCacheable(t, 410, o.get("720p/0.1.ts"))
	requireCacheable(t, 410, o.get(segmentPath(0, "720p")))
	require.Equal(t, 200, o.get("480p/0.1.ts").Code)
}

func TestPartsThatWereShownInPrivateNeedATokenForGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newOrigin()
		entries, parts := o.entries(0, 2), o.parts(1, 1)
		entries[1].Private, parts[0].Private = true, true
		o.show(playview.View{Entries: entries[:1], Parts: parts, Access: playview.Access{Private: true}})
		for _, file := range []string{"index.ll.m3u8", "720p.ll.m3u8", "720p.ll.m3u8?_HLS_msn=1&_HLS_part=0", "720p/1.0.ts"} {
			requireRefused(t, 403, o.get(file), file)
			w := httptest.NewRecorder()
			o.handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/t/token/hls/news/"+file, nil))
			require.Equal(t, []any{200, "private, no-store"}, []any{w.Code, w.Header().Get("Cache-Control")}, file)
		}

		o.show(playview.View{Entries: entries[:1], Parts: parts})
		requireRefused(t, 403, o.get("720p/1.0.ts"))
		require.NotContains(t, o.get("720p.ll.m3u8").Body.String(), "1.0.ts")
		require.NotContains(t, o.getAfter(t, playview.View{Entries: entries, Parts: parts}, "720p.ll.m3u8?_HLS_msn=1&_HLS_part=0").Body.String(), "720p/1")
	})
}

func TestAPartThatAnotherGatewayHasSeenIsServedWithoutTheLedger(t *testing.T) {
	o := newOutage(t, 0)
	o.view.Parts = o.parts(3, 2)[:1]
	o.moveToAnotherGateway()
	require.Equal(t, partContent(3, 0, "240p"), o.get("240p/3.0.ts").Body.Bytes())
	requireRefused(t, 503, o.get("240p/3.1.ts"))
}
