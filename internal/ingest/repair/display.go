package repair

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
)

// This file follows when pictures are shown, which with B-frames is not when they are decoded.

const (
	// longestDelay bounds how long after its decoding a picture is shown.
	longestDelay = 20 * second
	// maxPending is more than the longest run of B-frames, and those that follow it.
	maxPending = 3 * h26x.MaxReorder
)

// A display knows the pictures that have passed and are yet to be shown. Its times count from the decoding of the last.
type display struct {
	// pending has when each is shown, and ahead when the last of them is.
	pending []ticks
	ahead   ticks
	// least and most bound the delays from decoding to display that pictures have lately had.
	least, most ticks
}

// note takes a picture that is decoded an interval after the last, and returns how long after that it is shown.
func (d *display) note(f *Frame, interval, pace ticks, paceKnown bool) (delay ticks) {
	// An unusual delay is forgotten by one part in memory of the time that passes.
	const memory = 16
	delay, usual := f.delay(), d.least
	if apart(delay, 0) > longestDelay {
		delay, f.Shaken = 0, true
	}
	d.least = min(d.least+interval/memory, delay)
	d.most = max(d.most-interval/memory, min(delay, 2*MaxDelay*pace))
	// A picture that is shown far too soon gets the usual delay. Among B-frames, only its order count can place it.
	if paceKnown && delay < usual-Jitter {
		if f.Shaken = true; f.Picture.Coding.Reorder == 0 {
			delay = usual
		}
	}
	for i := range d.pending {
		d.pending[i] -= interval
	}
	d.pending = append(d.pending[max(0, len(d.pending)-maxPending):], delay)
	d.pending = slices.DeleteFunc(d.pending, func(t ticks) bool { return t <= ms })
	d.ahead = max(d.ahead-interval, delay)
	return delay
}

// lastShown is when the last of the frames that have passed is shown.
func (t *track) lastShown() ticks { return t.last + t.display.ahead }

// announced returns the length of a pause that the pictures have announced, or 0. B-frames are decoded before a pause that they are shown after.
func (t *track) announced() ticks {
	if t.display.ahead > MaxDelay*t.pace() {
		return t.display.ahead
	}
	return 0
}

// foretold reports whether the first held picture is decoded just when an earlier one is shown. Encoders with B-frames
// take their decoding times from the display times of a few pictures before, so such a step is the stream's own.
func (t *track) foretold() bool {
	interval := t.at(0) - t.last
	return slices.ContainsFunc(t.display.pending, func(shown ticks) bool { return apart(shown, interval) <= ms })
}

// firstFree returns the earliest time for the first held frame. If a keyframe is held, it must be shown after all that have passed,
// though it may have cut their B-frames off.
func (t *track) firstFree() ticks {
	i := slices.IndexFunc(t.held, func(f heldFrame) bool { return f.Picture != nil && f.Picture.Key })
	if i < 0 {
		return t.due()
	}
	untilShown := min(max(ticks(t.held[i].PTS.Sub(t.held[0].DTS)), 0), Skew)
	return max(t.due(), t.lastShown()+t.pace()-untilShown)
}

// A shuffler recognises video whose B-frames are stamped only with their display times, which go back and forth.
type shuffler struct {
	begun bool
	order int64
	delay ticks
	// varied says that the delay from decoding to display has changed, and reordered that a frame was shown before an earlier one.
	varied, reordered bool
}

// shuffle returns how many frames out of place a picture's decoding time may be.
func (s *shuffler) shuffle(f *Frame) ticks {
	const most = 32
	p := f.Picture
	step := p.Order - s.order
	if s.begun {
		s.varied = s.varied || apart(f.delay(), s.delay) > 2*ms
		s.reordered = s.reordered || p.Ordered && step < 0
	}
	s.begun, s.order, s.delay = true, p.Order, f.delay()
	if s.varied || !p.Ordered || p.Coding.Reorder == 0 {
		return 0
	}
	if leavesRoom := !p.Key && step > h26x.Codec(f.Codec).OrderStep(); !leavesRoom && !s.reordered {
		return 0
	}
	return min(apart(ticks(step), 0), most)
}
