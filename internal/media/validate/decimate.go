package validate

import (
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// MinInterval is the least, in ticks, by which a frame counts as later than the one before.
const MinInterval = mpegts.TicksPerMs

// A Decimator says which frames a rendition has under a cap on its frame rate. The zero value keeps all.
// Its times are in ticks. The first frame is always kept, so that all renditions begin together,
// and a frame's fate depends only on those before it.
type Decimator struct {
	// Gap is the least time between two frames. It lies between two multiples of the source's interval, so the result is even.
	Gap int64
	// Period and Burst hold a source that is faster than it said. Each frame takes a Period, and may come a Burst before its turn.
	Period, Burst int64
	// Interval, if set, stands for the time from each of the source's frames to the next.
	Interval int64
}

// Burst returns how long before its turn a frame may come, in a source that is nominally within a cap of that period.
// One that is within it on average so loses no frame, though they come four at a time.
func Burst(period int64) int64 { return period * 13 / 4 }

// Decimator returns the rule for a source with video, whose nominal rate is that many frames in 1,000 s.
// Frames that are copied depend on each other, so all are kept.
func (f Form) Decimator(info *mpegts.Info, frameRate uint32, profile proof.Profile) Decimator {
	const second = 1000 * mpegts.TicksPerMs
	if profile.MaxFrameRate == 0 || f.Copied {
		return Decimator{}
	}
	d := Decimator{Period: second / int64(profile.MaxFrameRate)}
	d.Burst = Burst(d.Period)
	interval := max(1000*second/int64(max(frameRate, 1)), MinInterval)
	if step := int64(profile.FrameStep(frameRate)); step > 1 {
		d.Gap, d.Burst = min(step*interval-interval/2, d.Period*proof.CapTolerance/100), d.Period*3/4
	}
	// Some encoders reorder frames and stamp them in decoding order. A decoder then shows those timestamps shuffled.
	if first := info.Video.Units[0]; first.PTS == first.DTS && info.Coding.Reorder > 0 && !info.Coding.Unstated {
		d.Interval = interval
	}
	return d
}

// Pick returns those of the frames that the rendition has. They index units, in display order, from the first after the pre-roll.
func (d Decimator) Pick(units []mpegts.AccessUnit, frames []int) []int {
	if d.Period == 0 {
		return frames
	}
	picked := make([]int, 0, len(frames))
	var now, earliest, turn int64
	for i, frame := range frames {
		if d.Interval > 0 {
			now = int64(i) * d.Interval
		} else if i > 0 {
			now = max(units[frame].PTS.Sub(units[frames[0]].PTS), now+MinInterval)
		}
		if now >= earliest {
			turn = max(turn, now) + d.Period
			picked, earliest = append(picked, frame), max(now+d.Gap, turn-d.Burst)
		}
	}
	return picked
}

// Frames indexes the source's frames that a rendition has, in display order.
func (e *Expectation) Frames(profile proof.Profile) []int {
	if len(e.Times) == 0 {
		return nil
	}
	return e.Form.Decimator(&e.Info, e.Source.Header().FrameRate, profile).Pick(e.Info.Video.Units, e.Shown[e.PreRoll:][:len(e.Times)])
}
