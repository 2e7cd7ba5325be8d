package validate

import (
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A player that has audio stalls when it runs short of video frames. So in a rendition with audio, a picture that would stay
// for longer than LongestStill is repeated every repeatEvery. Both are in ticks.
const (
	LongestStill = 500 * mpegts.TicksPerMs
	repeatEvery  = 100 * mpegts.TicksPerMs
	// maxRepeats bounds those of one rendition. Its frames span at most 3.5 s.
	maxRepeats = 36
)

// A Slot is one frame of a rendition.
type Slot struct {
	Time mpegts.Time
	// Repeat says that it shows the picture before again, and none of the source's.
	Repeat bool
}

// Slots returns the frames of a rendition, up to the last of these frames of the source, which are in display order.
func (f Form) Slots(info *mpegts.Info, profile proof.Profile, frames []int) []Slot {
	slots := make([]Slot, 0, len(frames))
	for i, frame := range frames {
		at := info.Video.Units[frame].PTS
		if i > 0 {
			slots = f.repeatUntil(info, profile, slots, at, i+maxRepeats)
		}
		slots = append(slots, Slot{Time: at})
	}
	return slots
}

// Slots returns all frames of a rendition. Its last picture stays as long as the audio, or until a frame that is not kept.
func (e *Expectation) Slots(profile proof.Profile) []Slot {
	frames, audio := e.Frames(profile), e.Info.Audio.Units
	slots := e.Form.Slots(&e.Info, profile, frames)
	if len(frames) == 0 || len(audio) == 0 {
		return slots
	}
	end := audio[len(audio)-1].PTS
	if later := e.Shown[e.PreRoll+len(e.Times):]; len(later) > 0 && e.Info.Video.Units[later[0]].PTS.Sub(end) < 0 {
		end = e.Info.Video.Units[later[0]].PTS
	}
	return e.Form.repeatUntil(&e.Info, profile, slots, end, len(frames)+maxRepeats)
}

func (f Form) repeatUntil(info *mpegts.Info, profile proof.Profile, slots []Slot, end mpegts.Time, most int) []Slot {
	last, every := slots[len(slots)-1].Time, int64(repeatEvery)
	if f.Copied || !info.ListsAudio || end.Sub(last) <= LongestStill {
		return slots
	}
	if profile.MaxFrameRate > 0 {
		every = max(every, 1000*mpegts.TicksPerMs/int64(profile.MaxFrameRate))
	}
	for at := last.Add(every); end.Sub(at) >= every && len(slots) < most; at = at.Add(every) {
		slots = append(slots, Slot{at, true})
	}
	return slots
}
