package validate

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// HLS lets the target of parts never change, and wants each from 85% of it to all of it. One that frames were dropped from may not fit.
// It is declared to, once and for all, and those after it make up the difference. See journal/decisions/viewers/part-target.md.

const (
	// UsualPartTarget is in ticks. It suits a steady stream of 12, 15 or 18 frames a second, and from 23.
	UsualPartTarget = 360 * mpegts.TicksPerMs
	// PartTargetAt20 is for 20 frames a second. Parts then last 350 and 300 ms, and the usual target is too long for the second kind.
	PartTargetAt20 = 352 * mpegts.TicksPerMs
	// FirstPartAt20 is how playlists know that rate.
	FirstPartAt20 = 350 * mpegts.TicksPerMs
	// Under leastFittedRate frames in 1,000 s, parts keep their true durations.
	leastFittedRate = 5000
	// AudioPartTarget is longer, since sound is cut where the picture is, to a frame of its own.
	AudioPartTarget = 400 * mpegts.TicksPerMs
)

// DeclaredEnd is EndTicks, or AudioEndTicks, as playlists are to give it.
func (p *Part) DeclaredEnd(profile proof.Profile, audio bool) uint32 {
	ends := make([]uint32, p.Index+1)
	for i := range ends {
		part := *p
		if part.Index, part.Last = uint8(i), p.Last && i == int(p.Index); audio {
			ends[i] = part.AudioEndTicks(profile)
		} else {
			ends[i] = part.EndTicks(profile)
		}
	}
	if p.Expect.copiesBFrames() {
		return ends[p.Index] // Even a steady stream's parts are then uneven, and Shaka Player needs their true times.
	}
	return FitEnd(ends, p.Last, profile.FrameRate(p.Expect.Source.FrameRate), audio)
}

func (e *Expectation) copiesBFrames() bool { return e.Form.Copied && !slices.IsSorted(e.Shown) }

// FitEnd takes the true ends of a segment's parts so far, and returns the end to declare for the newest. 0 stands for an unknown one.
func FitEnd(ends []uint32, last bool, frameRate uint32, audio bool) (declared uint32) {
	if newest := ends[len(ends)-1]; newest == 0 || frameRate < leastFittedRate {
		return newest
	}
	for i, end := range ends {
		least, most := partBounds(frameRate)
		if audio {
			most = AudioPartTarget
		}
		if audio || i == 0 || last && i == len(ends)-1 {
			least = 1 // HLS excuses a part at which a player can start, and a segment's last.
		}
		if end == 0 {
			end = uint32(i+1) * partTicks
		}
		declared = min(max(end, declared+least), declared+most)
		if opens := i == 0 && !audio && (!last || len(ends) > 1); opens && most == FirstPartAt20 {
			declared = FirstPartAt20
		} else if opens && declared == FirstPartAt20 {
			declared++ // Or playlists would take it for that rate.
		}
	}
	return declared
}

// partBounds returns the ticks that a part with pictures is declared to last, at least and at most.
// Dropped frames lower a signed rate for a segment, so one that no camera has is taken for the next that they do.
func partBounds(frameRate uint32) (least, most uint32) {
	switch {
	case frameRate == 19_000, frameRate == 20_000:
		return PartTargetAt20*85/100 + 1, FirstPartAt20
	case frameRate >= 11_000 && frameRate != 12_500:
		return UsualPartTarget*85/100 + 1, UsualPartTarget
	}
	// No target suits all parts at these rates, but none need outlast a steady stream's longest.
	frames := (frameRate + 2999) / 3000
	return 1, max(UsualPartTarget, frames*1_000_000*mpegts.TicksPerMs/frameRate)
}
