package validate

import (
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// Part k of a rendition ends after its last picture that is shown less than (k+1)/3 s after the first, with 2 ms off for
// rounding. With no picture, the same goes for its audio frames. The last part takes the rest. So the source's
// timestamps alone say where every rendition is cut.

const (
	partsPerSecond = 3
	partTicks      = 1000 * mpegts.TicksPerMs / partsPerSecond
	roundingTicks  = 2 * mpegts.TicksPerMs
)

// boundary returns the ticks from a segment's first frame to the end of a part.
func boundary(index int) int64 { return int64(index+1)*partTicks - roundingTicks }

// PartEndMs returns how far into its segment a part ends.
func PartEndMs(index int) uint32 { return uint32(boundary(index) / mpegts.TicksPerMs) }

// PartAt returns the index of the part that has the frame which is shown that far into a segment.
func PartAt(ms uint32) int { return (int(ms)*mpegts.TicksPerMs + roundingTicks) / partTicks }

// PartsObstacle says why a segment with this header cannot be shown in parts, or is empty if it can.
func PartsObstacle(h *proof.Header, ladder []proof.Profile) string {
	for _, profile := range ladder {
		if h.FrameRate > 0 && profile.FrameRate(h.FrameRate) < 1000*partsPerSecond {
			return fmt.Sprintf("its rendition %q has fewer than %d frames a second, so some parts would be empty", profile.Name, partsPerSecond)
		}
	}
	return ""
}

// CountParts returns how many parts the renditions of a whole source have. All go on past the end of each but the last.
func (e *Expectation) CountParts(ladder []proof.Profile) int {
	count := proof.MaxParts
	for _, profile := range ladder {
		frames := e.timeline(profile)
		for count > 1 && !frames.goesPast(count-2) {
			count--
		}
	}
	return count
}

// Finishes is for the start of a source. It reports whether an engine that has been given these bytes, and is waiting
// for more, can finish a part of a rendition. The part's bytes then do not depend on how the source goes on.
func (e *Expectation) Finishes(profile proof.Profile, index int) bool {
	if index >= proof.MaxParts-1 {
		return false
	}
	frames := e.timeline(profile)
	if len(e.Times) == 0 {
		return e.Source.FrameRate == 0 && frames.goesPast(index)
	}
	// Only the rendition's next picture shows that the part has no more, and how long its last one stays.
	units, picked := e.Info.Video.Units, e.Frames(profile)
	next := slices.IndexFunc(picked, func(unit int) bool { return frames.isPast(units[unit], index) })
	if next < 0 {
		return false
	}
	count := frames.through(index)
	// A picture is written once the audio that follows it has come.
	if e.Info.ListsAudio && e.audioBefore(frames.units[count-1]) == len(e.Info.Audio.Units) {
		return false
	}
	if e.Form.Copied {
		return e.canCopy(count)
	}
	return e.canDecode(picked[next])
}

// canCopy reports whether every frame is known to be kept or not, up to the last of that many that are kept.
func (e *Expectation) canCopy(count int) bool {
	last, undecided := e.KeptUnits()[count-1], e.Shown[e.PreRoll+len(e.Times):]
	return !slices.ContainsFunc(undecided, func(unit int) bool { return unit < last })
}

// canDecode reports whether a frame reaches an engine's encoders with no more input.
func (e *Expectation) canDecode(unit int) bool {
	units := e.Info.Video.Units
	started := e.Source.KeyframeShare > 0 || units[len(units)-1].DTS.Sub(units[0].DTS) >= ShareTicks
	return started && slices.Index(e.Shown, unit)+HeldFrames(&e.Info) < len(units)
}

// audioBefore counts the audio frames that a rendition has before one of its pictures.
func (e *Expectation) audioBefore(picture mpegts.AccessUnit) int {
	for i, audio := range e.Info.Audio.Units {
		if mpegts.VideoFirst(picture.DTS, audio.DTS) {
			return i
		}
	}
	return len(e.Info.Audio.Units)
}

// A timeline has the frames at which a rendition is cut, in the order in which they are written.
// They are its pictures or, if it has none, its audio.
type timeline struct {
	units []mpegts.AccessUnit
	start mpegts.Time
	// reordered says that a frame may be written after one that is shown later.
	reordered bool
}

func (e *Expectation) timeline(profile proof.Profile) timeline {
	if len(e.Times) == 0 {
		return timeline{units: e.Info.Audio.Units, start: e.Info.Audio.Units[0].PTS}
	}
	return timeline{e.pictures(profile), e.Times[0], e.Form.Copied}
}

func (t timeline) isPast(unit mpegts.AccessUnit, index int) bool {
	return unit.PTS.Sub(t.start) >= boundary(index)
}

func (t timeline) goesPast(index int) bool {
	return slices.ContainsFunc(t.units, func(unit mpegts.AccessUnit) bool { return t.isPast(unit, index) })
}

// through counts the frames of a part that is not the last, with those of the parts before it. It is at least 1.
func (t timeline) through(index int) (count int) {
	for i, unit := range t.units {
		if !t.isPast(unit, index) {
			count = i + 1
		} else if !t.reordered {
			break
		}
	}
	return count
}
