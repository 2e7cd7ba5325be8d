package hls

import (
	"fmt"
	"math"
	"strconv"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file says how long parts are declared to be. HLS lets their target never change, and wants each from 85% of it to all of it.
// See journal/decisions/viewers/part-target.md.

const (
	// usualTarget fits a third of a second of whole frames at 25 a second, at any higher rate, and at each multiple of 3.
	usualTarget = 360 * mpegts.TicksPerMs
	// At about 20 a second, parts last 350 and 300 ms, and the usual target is too long for the second kind.
	leastNear20, targetNear20 = 346 * mpegts.TicksPerMs, 352 * mpegts.TicksPerMs
	targetStep                = 40 * mpegts.TicksPerMs
	leastPercent              = 85
)

// partTarget returns a rendition's, in ticks. It follows from the frame rate, which the shortest of
// the recent segments' first parts shows: no part has more frames than a first one, and dropped frames only lengthen it.
func partTarget(view *playlist.View, rendition string) uint32 {
	if transcoded := proof.Transcoded(view.Ladder); rendition == proof.AudioRendition && len(transcoded) > 0 {
		return partTarget(view, transcoded[0].Name) + targetStep // It is cut where that one is, to a frame of its own.
	}
	var shortest uint32
	for i := range view.Parts {
		if part := &view.Parts[i]; part.Index == 0 && !part.Last {
			if r := part.Find(rendition); r != nil && r.EndTicks > 0 && (shortest == 0 || r.EndTicks < shortest) {
				shortest = r.EndTicks
			}
		}
	}
	if leastNear20 <= shortest && shortest <= targetNear20 {
		return targetNear20
	}
	return max(usualTarget, (shortest+targetStep-1)/targetStep*targetStep)
}

// appendPartTarget goes on with the line of EXT-X-SERVER-CONTROL, which is the same in all renditions.
func appendPartTarget(b []byte, view *playlist.View, rendition string) []byte {
	var longest uint32
	for _, rung := range view.Ladder {
		longest = max(longest, partTarget(view, rung.Name))
	}
	return fmt.Appendf(b, ",PART-HOLD-BACK=%s\n#EXT-X-PART-INF:PART-TARGET=%s", seconds(3*longest), seconds(partTarget(view, rendition)))
}

// A partClock follows one rendition through the parts of a segment. Its times are from the segment's start.
type partClock struct {
	rendition           string
	target              uint32
	nominalTicks, ticks uint32
}

// advance returns the duration of the next part, in ticks. It is never 0, which players take for a missing duration.
// A part that frames were dropped from may not fit the target. It is declared to, and those after it make up the difference.
func (c *partClock) advance(part *playlist.Part) uint32 {
	c.nominalTicks += part.DurationMs * mpegts.TicksPerMs
	start, end, least := c.ticks, c.nominalTicks, uint32(1)
	if r := part.Find(c.rendition); r != nil && r.EndTicks > 0 {
		end = r.EndTicks
	}
	// At a frame rate that needs a longer target, most parts are short. Shaka Player drops those whose times are not true.
	if !part.Last && !isIndependent(part, c.rendition) && c.target <= usualTarget {
		least += c.target * leastPercent / 100
	}
	c.ticks = min(max(end, start+least), start+c.target)
	return c.ticks - start
}

func isIndependent(part *playlist.Part, rendition string) bool {
	return part.Index == 0 || rendition == proof.AudioRendition
}

// seconds has up to five decimals.
func seconds(ticks uint32) string {
	return strconv.FormatFloat(math.Round(float64(ticks)*100/mpegts.TicksPerMs)/1e5, 'f', -1, 64)
}
