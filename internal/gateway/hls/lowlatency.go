package hls

import (
	"fmt"
	"net/url"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// This file writes what low-latency playlists have beyond the standard ones. See journal/decisions/viewers/low-latency-playlists.md.

const (
	lowLatencySuffix = ".ll"
	// segmentsWithParts is how many of the last segments are listed with their parts.
	segmentsWithParts = 3
	// wholeSegmentsHoldBack is three segments, as in a standard playlist. Shaka requires the attribute once it has read a playlist with parts.
	wholeSegmentsHoldBack = ",PART-HOLD-BACK=6"
)

// listsParts reports whether a view's low-latency playlists have any part. If not, they hold players back as the standard ones do:
// a player that kept one second behind whole segments would stall at each.
func listsParts(view *playview.View) bool {
	return len(view.Parts) > 0 && view.Parts[len(view.Parts)-1].Position >= firstWithParts(view)
}

func firstWithParts(view *playview.View) proof.Position {
	return view.Next() - proof.Position(min(len(view.Entries), segmentsWithParts))
}

func isSource(rung proof.Profile) bool {
	return rung.Name == proof.SourceRendition && !rung.Transcoded()
}

func appendParts(b []byte, view *playview.View, position proof.Position, rendition, folder string) []byte {
	parts, clock := view.PartsAt(position), partClock{}
	for i := range parts {
		part := &parts[i]
		b = fmt.Appendf(b, `#EXT-X-PART:DURATION=%s,URI="%s/%d.%d.ts"`, seconds(clock.advance(part, rendition)), folder, part.Position, part.Index)
		if part.Find(rendition) == nil {
			b = append(b, ",GAP=YES"...)
		} else if isIndependent(part, rendition) {
			b = append(b, ",INDEPENDENT=YES"...)
		}
		b = append(b, '\n')
	}
	return b
}

// appendLiveEdge writes what follows the last segment: the parts of the next, the part to come, and how far the other renditions are.
func appendLiveEdge(b []byte, view *playview.View, rendition, folder string) []byte {
	open := view.PartsAt(view.Next())
	if len(open) > 0 {
		b = appendParts(appendStart(b, open[0].Discontinuity, open[0].Time), view, view.Next(), rendition, folder)
	}
	b = fmt.Appendf(b, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"%s/%d.%d.ts\"\n", folder, view.Next(), len(open))

	last := view.Parts[len(view.Parts)-1]
	newest := fmt.Sprintf("LAST-MSN=%d,LAST-PART=%d", last.Position, last.Index)
	if last.Position+1 < view.Next() {
		newest = fmt.Sprintf("LAST-MSN=%d", view.Next()-1)
	}
	for _, rung := range view.Ladder {
		if rung.Name != rendition && !isSource(rung) {
			b = fmt.Appendf(b, "#EXT-X-RENDITION-REPORT:URI=\"%s%s.m3u8\",%s\n", url.PathEscape(rung.Name), lowLatencySuffix, newest)
		}
	}
	return b
}
