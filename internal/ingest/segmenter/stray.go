package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// This file finds the frames that leave their track's pace, and mends those that only stray. Nothing but the frames after them can tell.

const (
	// audioWobble is how far sound may be from its pace without doubt. For a picture, that is one frame.
	audioWobble = 30 * ms
	// Frames that are bunched closer than this were stamped as they left a backlog.
	bunched = 4 * ms
	// A track has moved for good once it has gone on this long from its new time.
	// Sound takes longer, so that a jump of both tracks is usually judged by the video.
	videoProof, audioProof = jitter, 750 * ms
)

// A pacer follows one track's timestamps.
type pacer struct {
	// expected says that the stream has declared the track.
	audio, expected, begun bool
	// run is how long its latest message lasts, if it is sound.
	run ticks
	// offset takes the sender's timestamps to the timeline, where last is the time of the last frame that has passed.
	offset, last ticks
	// ahead is how long after that the last of the pictures that have passed is shown.
	ahead ticks
	// toShow has how long after it each of them is shown, of those that are still to be.
	toShow []ticks
	// least and most bound the delays from decoding to display that pictures have lately had.
	least, most ticks
	// steps has the latest intervals between pictures, or the length of the last sound.
	steps []ticks
	// held are the frames that are in doubt, and those behind them.
	held []arrival
	// idle is how much of the other track has come since this one's last frame, which had the timestamp sent.
	idle ticks
	sent mpegts.Time
	// moved is its last move of more than jitter, and movedAt is when that was.
	moved, movedAt ticks
	hole           hole
	// lulledAt is the time of its last frame that came after a longer wait than its timestamp shows.
	lulledAt ticks
	// far counts the frames in a row that were far behind the other track, and farSince is where that was when they became too many.
	far      int
	farSince ticks
	// guessed says that the last frame was taken for a stray, for want of a next one.
	guessed bool
}

// A hole is a track's last step forward. Its length is short of the time for which the other track went on alone.
type hole struct{ end, length, short ticks }

// An arrival is a picture or a block of sound, at the sender's decoding time.
type arrival struct {
	queued
	// idle is its track's when it came. follows says that it has no timestamp of its own.
	idle    ticks
	follows bool
	// shuffle is how many frames out of place a picture may rightly be stamped.
	shuffle ticks
	// guessed is as for a pacer, and jumped says that its track's offset changes here.
	guessed, jumped bool
	// woke says that it seemed to end a pause when it came.
	woke bool
}

// lasts is the pace for a picture. Sound has a length of its own, which changes with its sample rate.
func (a arrival) lasts(pace ticks) ticks {
	if a.picture != nil {
		return pace
	}
	return a.length
}

// pace is how long a frame lasts. One odd interval does not change it.
func (p *pacer) pace() ticks {
	if len(p.steps) == 0 {
		return second / 30
	}
	var room [3]ticks
	steps := append(room[:0], p.steps...)
	slices.Sort(steps)
	return steps[(len(steps)-1)/2]
}

// adopt moves the track, with what has passed of it, to another offset.
func (p *pacer) adopt(offset ticks) {
	p.offset, p.last = offset, p.last+offset-p.offset
}

// due is when the next frame is expected.
func (p *pacer) due() ticks { return p.last + p.pace() }

// resumes is when the first held frame may come, if it is on another clock. The pictures that have passed keep their place,
// though they have announced a pause, or a keyframe of another feed has cut their B-frames off.
func (p *pacer) resumes() ticks { return max(p.earliest(), p.last+p.announced()) }

// announced is how long a pause the pictures that have passed have left, or 0. B-frames are decoded before a pause that they are shown after.
func (p *pacer) announced() ticks {
	if p.ahead > maxDelay*p.pace() {
		return p.ahead
	}
	return 0
}

// foretold reports whether the first held picture is decoded when one that has passed is shown. Encoders with B-frames
// take their decoding times from the display times of a few pictures before, so such a step is the stream's own.
func (p *pacer) foretold() bool {
	step := p.at(0) - p.last
	return slices.ContainsFunc(p.toShow, func(t ticks) bool { return apart(t, step) <= ms })
}

// noteShown takes a picture that passes a step after the last, and is shown so long after that.
func (p *pacer) noteShown(step, delay ticks) {
	for i := range p.toShow {
		p.toShow[i] -= step
	}
	p.toShow = slices.DeleteFunc(append(p.toShow[max(0, len(p.toShow)-maxWaiting):], delay), func(t ticks) bool { return t <= ms })
	p.ahead = max(p.ahead-step, delay)
}

// message returns how many of the held frames came with the first.
func (p *pacer) message() int {
	n := 1
	for n < len(p.held) && p.held[n].follows {
		n++
	}
	return n
}

// lapse is for how long the track had paused before its first held frame. The time that a message takes to fill is no pause.
func (p *pacer) lapse() ticks { return p.held[0].idle - ticks(p.message()-1)*p.pace() }

// nextStep returns how far the next held frame that leaves the pace does so, after the first. It is 0 if none does.
func (p *pacer) nextStep() ticks {
	for n := 1; n < len(p.held); n++ {
		if by := p.at(n) - p.at(n-1) - p.held[n-1].lasts(p.pace()); apart(by, 0) > jitter {
			return by
		}
	}
	return 0
}

// earliest is resumes, for a pause that is still to come.
func (p *pacer) earliest() ticks {
	top := p.last + p.ahead
	if i := slices.IndexFunc(p.held, func(a arrival) bool { return !p.audio && a.picture.Key }); i >= 0 {
		key := p.held[i].picture
		shown := min(max(ticks(key.pts.Sub(p.held[0].picture.dts)), 0), skew)
		return max(p.due(), top+p.pace()-shown)
	}
	return p.due()
}

// reached is how far the track has come, with the frames that are held.
func (p *pacer) reached() ticks { return p.last + ticks(len(p.held))*p.pace() }

// at returns the time of a held frame on the timeline.
func (p *pacer) at(i int) ticks { return p.last.near((p.held[i].at + p.offset).stamp()) }

// strayed returns how far the first held frame is from the track's pace, or 0 if that raises no doubt.
func (p *pacer) strayed() ticks {
	if len(p.held) == 0 {
		return 0
	}
	step, pace := p.at(0)-p.last, p.pace()
	var usual bool
	switch shuffle := p.held[0].shuffle; {
	case p.audio:
		usual = apart(step, pace) <= audioWobble
	case len(p.steps) == 0 && step >= 0:
		usual = step <= maxLength
	case shuffle > 0:
		usual = apart(step, 0) <= pause+(2+shuffle)*pace
	default:
		usual = step >= 0 && step <= 2*pace+ms
	}
	if usual {
		return 0
	}
	return step - pace
}

// mend restamps the first held frames if a later one has come at least half of the way back. Otherwise it returns for how
// long they have gone on from their new time. A rate that merely changes has no frames that overlap, and is left alone.
func (p *pacer) mend(strayed ticks) (mended bool, lasted ticks) {
	pace, faulty, stamped := p.pace(), strayed < 0, p.at(0)
	for n, due := 1, p.due(); n < len(p.held); n++ {
		at := p.at(n)
		due += p.held[n-1].lasts(pace)
		if step := at - p.at(n-1); step < bunched {
			faulty = true
		}
		if p.held[n].follows {
			continue
		}
		if faulty && apart(at, due) <= apart(strayed, 0)/2 {
			if !p.audio && at > p.last {
				pace = min(pace, (at-p.last)/ticks(n+1))
			}
			p.restamp(n, pace)
			return true, 0
		}
		if at-stamped >= bunched {
			lasted += at - stamped
		}
		stamped = at
	}
	return false, lasted
}

// loneSound returns how many frames the first held message of sound has, if the next message goes back from it or there is none to wait for.
func (p *pacer) loneSound(final bool) int {
	n := p.message()
	if last := n == len(p.held); p.audio && (last && final || !last && p.at(n) < p.at(n-1)-jitter) {
		return n
	}
	return 0
}

// mendFirst restamps a track's first message if the next two go on from another time. It reports whether enough has come to tell.
func (p *pacer) mendFirst() bool {
	var next []int
	for n := 1; n < len(p.held) && len(next) < 2; n++ {
		if !p.held[n].follows {
			next = append(next, n)
		}
	}
	pace := func(from, to int) (pace ticks, usual bool) {
		step := p.at(from).near(p.at(to).stamp()) - p.at(from)
		return step / ticks(to-from), step >= 0 && step <= maxLength || p.held[to].shuffle > 0
	}
	if len(next) == 0 {
		return false
	}
	if _, usual := pace(0, next[0]); usual || len(next) == 1 {
		return usual
	}
	if step, usual := pace(next[0], next[1]); usual {
		p.last = p.at(next[0]) - ticks(next[0]+1)*step
		p.restamp(next[0], step)
	}
	return true
}

// restamp spaces so many of the held frames evenly after the last.
func (p *pacer) restamp(frames int, step ticks) {
	due := p.last + step
	for i := range frames {
		by := due - p.at(i)
		due += p.held[i].lasts(step)
		if p.held[i].at += by; p.audio {
			continue
		}
		pic := p.held[i].picture
		pic.dts, pic.shaken = pic.dts.Add(int64(by)), true
		// Its display time has strayed too, unless only the true decoding time is near it.
		if delay := ticks(pic.pts.Sub(pic.dts)); apart(delay+by, 0) <= max(apart(delay, 0), maxDelay*step) {
			pic.pts = pic.pts.Add(int64(by))
		}
	}
}

// mendDisplay mends the first held picture if its display time alone is too late: a later picture is then shown before it.
// It may also be the first after a pause, so it reports whether enough has come to tell.
func (p *pacer) mendDisplay() bool {
	first := p.held[0].picture
	if ticks(first.pts.Sub(first.dts)) <= p.most+max(jitter, usualReorder*p.pace()) || len(p.steps) == 0 || !first.Ordered && first.Coding.Reorder > 0 {
		return true
	}
	for _, a := range p.held[1:] {
		frames := int64(1)
		if later := a.picture; first.Ordered && later.Order <= first.Order {
			continue
		} else if first.Ordered && !later.IDR {
			frames = (later.Order - first.Order) / first.orderStep()
		}
		// A later picture whose decoding time has gone back as well is on another clock.
		if a.picture.pts.Sub(first.pts) < 0 && a.picture.dts.Sub(first.dts) > 0 {
			first.pts, first.shaken = a.picture.pts.Add(-min(frames, maxWaiting)*int64(p.pace())), true
		}
		return true
	}
	return false
}

// showNext has the first held picture shown after all that have come. Its order count puts it right if it is a B-frame.
func (p *pacer) showNext() {
	first := p.held[0].picture
	first.pts, first.shaken = first.dts.Add(int64(p.last+p.ahead-p.at(0))), true
	for _, a := range p.held[1:] {
		if a.picture.pts.Sub(first.pts) > 0 {
			first.pts = a.picture.pts
		}
	}
	first.pts = first.pts.Add(int64(p.pace()))
}

// delay returns how long after its decoding a picture is shown, a step after the last. If that is far too soon, only its order can place it.
func (p *pacer) delay(pic *picture, step ticks, known bool) ticks {
	// An unusual delay is forgotten by one part in memory of the time that passes.
	const memory = 16
	delay, usual := ticks(pic.pts.Sub(pic.dts)), p.least
	if apart(delay, 0) > maxReorder {
		delay, pic.shaken = 0, true
	}
	p.least, p.most = min(p.least+step/memory, delay), max(p.most-step/memory, min(delay, 2*maxDelay*p.pace()))
	if known && delay < usual-jitter {
		if pic.shaken = true; pic.Coding.Reorder == 0 {
			return usual
		}
	}
	return delay
}

// maxDelay is how many frames after its decoding a picture is usually shown, at most.
const maxDelay = 10

// A shuffler recognises video whose B-frames are stamped only with their display times, which go back and forth.
type shuffler struct {
	begun        bool
	order, delay int64
	// varied says that the delay from decoding to display has changed, and reordered that a frame was shown before an earlier one.
	varied, reordered bool
}

// shuffle returns how many frames out of place a picture's decoding time may be.
func (h *shuffler) shuffle(p *picture) ticks {
	const most = 32
	step, delay := p.Order-h.order, p.pts.Sub(p.dts)
	if h.begun {
		h.varied, h.reordered = h.varied || apart(ticks(delay), ticks(h.delay)) > 2*ms, h.reordered || p.Ordered && step < 0
	}
	if h.begun, h.order, h.delay = true, p.Order, delay; h.varied || !p.Ordered || p.Coding.Reorder == 0 || !h.reordered && (p.Key || step <= p.orderStep()) {
		return 0
	}
	return min(apart(ticks(step), 0), most)
}
