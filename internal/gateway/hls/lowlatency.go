package hls

import (
	"fmt"
	"math"
	"net/url"
	"strconv"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file writes what low-latency playlists have beyond the standard ones. See journal/decisions/viewers/low-latency-playlists.md.

const (
	lowLatencySuffix = ".ll"
	// Parts are declared to last leastTargetMs at most. At a frame rate that makes them longer, that rises in steps, so that it seldom changes.
	leastTargetMs, targetStepMs = 334, 40
	// segmentsWithParts is how many of the last segments are listed with their parts.
	segmentsWithParts = 3
)

// listsParts reports whether a view's low-latency playlists have any part. If not, they are the standard ones:
// a player that kept one second behind whole segments would stall at each.
func listsParts(view *playlist.View) bool {
	return len(view.Parts) > 0 && view.Parts[len(view.Parts)-1].Position >= firstWithParts(view)
}

func firstWithParts(view *playlist.View) proof.Position {
	return view.Next() - proof.Position(min(len(view.Entries), segmentsWithParts))
}

func isSource(rung proof.Profile) bool {
	return rung.Name == proof.SourceRendition && !rung.Transcoded()
}

// A partClock follows one rendition through the parts of its segments. Both times are from the start of the segment.
type partClock struct{ nominalTicks, ticks uint32 }

// advance returns the duration of the next part, in ticks. It is never 0, which players take for a missing duration.
func (c *partClock) advance(part *playlist.Part, rendition string) uint32 {
	if part.Index == 0 {
		*c = partClock{}
	}
	c.nominalTicks += part.DurationMs * mpegts.TicksPerMs
	start, end := c.ticks, c.nominalTicks
	if r := part.Find(rendition); r != nil && r.EndTicks > 0 {
		end = r.EndTicks
	}
	c.ticks = max(end, start+1)
	return c.ticks - start
}

// seconds has up to five decimals.
func seconds(ticks uint32) string {
	return strconv.FormatFloat(math.Round(float64(ticks)*100/mpegts.TicksPerMs)/1e5, 'f', -1, 64)
}

// appendPartTarget goes on with the line of EXT-X-SERVER-CONTROL. All renditions have the same, and no part is longer.
func appendPartTarget(b []byte, view *playlist.View) []byte {
	const step = targetStepMs * mpegts.TicksPerMs
	target := uint32(leastTargetMs * mpegts.TicksPerMs)
	for _, rung := range view.Ladder {
		var clock partClock
		for i := range view.Parts {
			if ticks := clock.advance(&view.Parts[i], rung.Name); ticks > target {
				target = (ticks + step - 1) / step * step
			}
		}
	}
	return fmt.Appendf(b, ",PART-HOLD-BACK=%s\n#EXT-X-PART-INF:PART-TARGET=%s", seconds(3*target), seconds(target))
}

func appendParts(b []byte, parts []playlist.Part, rendition, folder string) []byte {
	var clock partClock
	for i := range parts {
		part := &parts[i]
		b = fmt.Appendf(b, `#EXT-X-PART:DURATION=%s,URI="%s/%d.%d.ts"`, seconds(clock.advance(part, rendition)), folder, part.Position, part.Index)
		if part.Find(rendition) == nil {
			b = append(b, ",GAP=YES"...)
		} else if part.Index == 0 {
			b = append(b, ",INDEPENDENT=YES"...)
		}
		b = append(b, '\n')
	}
	return b
}

// appendLiveEdge writes what follows the last segment: the parts of the next, the part to come, and how far the other renditions are.
func appendLiveEdge(b []byte, view *playlist.View, rendition, folder string) []byte {
	open := view.PartsAt(view.Next())
	if len(open) > 0 {
		b = appendParts(appendStart(b, open[0].Discontinuity, open[0].Time), open, rendition, folder)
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
