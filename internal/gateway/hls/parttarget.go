package hls

import (
	"fmt"
	"math"
	"strconv"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// This file gives parts' durations as the ledger has them, and their target. See journal/decisions/viewers/part-target.md.

const targetStep = 40 * mpegts.TicksPerMs

// partTarget returns a rendition's, in ticks. At the usual frame rates, parts are sealed to fit the usual target. At others it rises to cover them.
func partTarget(view *playview.View, rendition string) uint32 {
	var clock partClock
	longest, at20 := uint32(0), true
	for i := range view.Parts {
		part := &view.Parts[i]
		ticks := clock.advance(part, rendition)
		longest, at20 = max(longest, ticks), at20 && (part.Index > 0 || part.Last || ticks == validate.FirstPartAt20)
	}
	covering := (longest + targetStep - 1) / targetStep * targetStep
	switch {
	case rendition == proof.AudioRendition:
		return max(validate.AudioPartTarget, covering)
	case at20 && longest == validate.FirstPartAt20:
		return validate.PartTargetAt20
	}
	return max(validate.UsualPartTarget, covering)
}

// appendPartTarget goes on with the line of EXT-X-SERVER-CONTROL, which is the same in all renditions.
func appendPartTarget(b []byte, view *playview.View, rendition string) []byte {
	var longest uint32
	for _, rung := range view.Ladder {
		longest = max(longest, partTarget(view, rung.Name))
	}
	return fmt.Appendf(b, ",PART-HOLD-BACK=%s\n#EXT-X-PART-INF:PART-TARGET=%s", seconds(3*longest), seconds(partTarget(view, rendition)))
}

// A partClock follows one rendition through the parts of its segments. Both times are from the start of the segment.
type partClock struct{ nominalTicks, ticks uint32 }

// advance returns the duration of the next part, in ticks. It is never 0, which players take for a missing duration.
// Every read must give a part the same, so it depends on nothing but its own segment's parts.
func (c *partClock) advance(part *playview.Part, rendition string) uint32 {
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

func isIndependent(part *playview.Part, rendition string) bool {
	return part.Index == 0 || rendition == proof.AudioRendition
}

// seconds has up to five decimals.
func seconds(ticks uint32) string {
	return strconv.FormatFloat(math.Round(float64(ticks)*100/mpegts.TicksPerMs)/1e5, 'f', -1, 64)
}
