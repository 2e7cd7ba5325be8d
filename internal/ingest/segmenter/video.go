package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/proof"
)

const (
	// maxFrames bounds a source with its pre-roll: 12.5 s at 120 frames a second.
	maxFrames = 1500
)

type videoFrame struct {
	pts, dts ticks
	key, idr bool
	// order is its order count.
	order int64
	// late says that it is shown after its time.
	late bool
	// counted says that it has been in a segment, or is a copy of another.
	counted bool
	// awaits is as for a picture.
	awaits int
	data   []byte
}

type videoTrack struct {
	sequence h26x.Sequence
	codec    mpegts.Codec
	picture  h26x.Picture
	coding   h26x.Coding

	// frames are in decoding order, from the keyframe that the next source needs.
	frames []videoFrame
	bytes  int
	// oldIDR is the last IDR picture, if it has left those for the keyframe of an open GOP.
	oldIDR []byte
	// Frames up to shown have been in a segment. top is the latest display time, and last the latest decoding time.
	shown, top, last ticks
	steps            [2]ticks
	keys             []ticks
	// asked says that the sender is asked for keyframes. askedKey is the last that seemed to be an answer.
	asked    bool
	askedKey *ticks
	// intervals has the latest steps, for the nominal frame rate.
	intervals []ticks
	share     segment.ShareMeter
	// unsteady says that a frame came between others that looked complete, so that only the next can show where they end.
	unsteady bool
	// clock and advanced are the last frame's.
	clock    int
	advanced bool
	// skippedTo says that all tracks have paused since then.
	skippedTo bool
	// late, if set, says that a picture has been held, and counts the frames since then whose time it had taken.
	late *int
	// heldAt is when that picture was last shown.
	heldAt ticks
	// putOff, if set, is the time from which the pictures wait that were to end a pause.
	putOff *ticks
	// skipped counts the frames that came while there was no keyframe to decode them from.
	skipped int
	// skippedFor is how long those lasted, and skippedAt is the time of the last.
	skippedFor, skippedAt ticks
	// bareSince, if set, is when the first keyframe came that had no parameter sets.
	bareSince *ticks
}

func (v *videoTrack) begun() bool { return len(v.frames) > 0 }

// awaits counts the B-frames that are known to be yet to come, and are shown before a frame in hand.
func (v *videoTrack) awaits() int {
	if !v.begun() {
		return 0
	}
	return v.frames[len(v.frames)-1].awaits
}

// in returns the tracks with this one's description.
func (v *videoTrack) in(t tracks) tracks {
	const pq, hlg = 16, 18
	if t.codec, t.picture = v.codec, v.picture; v.coding.Color.Transfer == pq || v.coding.Color.Transfer == hlg {
		t.hdr = v.coding.Color.Transfer
	}
	return t
}

// anyShown reports whether the last frame that was in a segment is still in hand, at the time that it had there.
func (v *videoTrack) anyShown() bool {
	return slices.ContainsFunc(v.frames, func(f videoFrame) bool { return f.pts == v.shown })
}

// step is how long a frame lasts. One long wait does not change it.
func (v *videoTrack) step() ticks {
	switch {
	case v.steps[1] == 0:
		return second / 30
	case v.steps[0] == 0:
		return v.steps[1]
	}
	return min(v.steps[0], v.steps[1])
}

func (v *videoTrack) end() ticks { return v.top + v.step() }

// unshown returns how much video waits for a segment.
func (v *videoTrack) unshown() ticks { return v.top - v.shown }

// restart forgets the frames in hand, since f is a keyframe that needs none of them.
func (v *videoTrack) restart(f *videoFrame) {
	v.frames, v.bytes, v.keys, v.intervals, v.skipped, v.late = nil, 0, nil, nil, 0, nil
	v.shown, v.top, v.last, v.oldIDR = f.pts-1, f.pts-1, f.dts-v.step(), nil
}

// leadsFirstKey reports whether a frame is shown before the keyframe that the video began with. An IDR picture that came late only seems to follow.
func (v *videoTrack) leadsFirstKey(f *videoFrame) bool {
	key := &v.frames[0]
	return f.pts < key.pts && v.shown < key.pts && (!key.late || !key.idr)
}

// followsFirstKey reports whether a decoder shows a picture after the keyframe that the video began with, whatever its timestamp says.
func (v *videoTrack) followsFirstKey(p *picture) bool {
	if p.Ordered {
		return p.Order > v.frames[0].order
	}
	return v.frames[0].idr
}

// inFirstGOP reports whether a frame follows no keyframe but the first in hand, and is none itself.
func (v *videoTrack) inFirstGOP(f *videoFrame) bool {
	return !f.key && !slices.ContainsFunc(v.frames[1:], func(f videoFrame) bool { return f.key })
}

// leadsTo reports whether the frames in hand are the GOP before an open GOP's keyframe, by the room that the order counts leave between them.
func (v *videoTrack) leadsTo(key *picture, f *videoFrame) bool {
	return !key.IDR && !key.AfterLoss && f.awaits > 0 && ticks(f.awaits)*v.step() <= f.pts-f.dts
}

// advanceKeys gives a delay to the keyframes that passed before B-frames showed. Where a track does not say
// how far frames are reordered, a transcoder tells by its source's first frame whether they are.
func (v *videoTrack) advanceKeys() {
	// The frame before may have left already, so each is compared with that one's old time.
	for i := range slices.Backward(v.frames) {
		if f := &v.frames[i]; f.key && f.dts == f.pts && (i == 0 || v.frames[i-1].dts < f.dts-1) {
			f.dts--
		}
	}
}

// order nudges timestamps that repeat or slip back, since a frame without a time of its own is lost.
func (v *videoTrack) order(f *videoFrame) {
	f.dts = max(f.dts, v.last+1, v.frames[len(v.frames)-1].dts+1)
	f.pts = max(f.pts, f.dts, v.shown+1)
	for f.pts <= v.top && slices.ContainsFunc(v.frames, func(g videoFrame) bool { return g.pts == f.pts }) {
		f.pts++
	}
}

func (v *videoTrack) append(f videoFrame) error {
	v.share.Add(f.data, f.key, int64(min(f.dts-v.last, length)))
	if step := f.dts - v.last; v.begun() && step >= ms {
		v.steps = [2]ticks{v.steps[1], min(step, length)}
		v.intervals = append(v.intervals[max(0, len(v.intervals)+1-rateWindow):], v.steps[1])
	}
	if f.key {
		v.askedKey = v.lastAsked(&f)
		v.keys = append(v.keys[max(0, len(v.keys)+1-keptKeys):], f.pts)
	}
	v.frames, v.bytes = append(v.frames, f), v.bytes+len(f.data)
	v.top, v.last = max(v.top, f.pts), f.dts
	switch {
	case v.bytes > proof.MaxSourceBytes:
		return errTooLarge
	case len(v.frames) > maxFrames && v.unshown() < second:
		if v.top-v.frames[0].pts < second {
			return errStuck
		}
		return errNoKeyframe
	case len(v.frames) > 2*maxFrames:
		return errStuck
	}
	return nil
}

// A plan is the source of the unshown frames before some time: all that a decoder needs for them.
type plan struct {
	// The source is made of the frames in [from, to).
	from, to      int
	preRoll, kept uint32
	// first and shown are when the first and the last kept frames are shown.
	first, shown ticks
}

func (v *videoTrack) plan(end ticks) plan {
	p := plan{first: end, shown: v.shown}
	for i := range v.frames {
		switch pts := v.frames[i].pts; {
		case pts <= v.shown:
			// After a cut among B-frames this may follow a frame that is kept. Later ones will bring it in, so it is pre-roll from the start.
			p.to = i + 1
		case pts < end:
			p.first, p.shown, p.to = min(p.first, pts), max(p.shown, pts), i+1
			p.kept++
		}
	}
	if p.kept == 0 {
		return plan{shown: v.shown}
	}
	p.from = v.keyFor(p.first)
	for _, f := range v.frames[p.from:p.to] {
		if f.pts >= v.frames[p.from].pts && f.pts < p.first {
			p.preRoll++
		}
	}
	return p
}

// source returns a plan's frames, without those before an index, and with an offset taken off their times.
func (v *videoTrack) source(p plan, from int, offset ticks) (source []mpegts.Frame) {
	for _, f := range v.frames[min(max(from, p.from), p.to):p.to] {
		// One that leads the keyframe needs the GOP before.
		if f.pts >= v.frames[p.from].pts {
			source = append(source, mpegts.Frame{PTS: (f.pts - offset).Stamp(), DTS: (f.dts - offset).Stamp(), Key: f.key, Data: f.data})
		}
	}
	return source
}

// drop marks a plan's frames as shown, and forgets those that the next source will not need.
func (v *videoTrack) drop(p plan) {
	if p.kept > 0 {
		v.shown = p.shown
		v.dropBefore(v.keyFor(p.shown))
	}
}

// keyFor returns the last keyframe from which all that is unshown, and what is shown at t, can be decoded.
func (v *videoTrack) keyFor(t ticks) (index int) {
	for i, f := range v.frames {
		if f.key && f.pts <= t {
			index = i
		}
		if f.pts > v.shown {
			break
		}
	}
	return index
}

func (v *videoTrack) dropBefore(index int) {
	if index > 0 && v.frames[index].idr {
		v.oldIDR = nil
	}
	for _, f := range v.frames[:index] {
		if f.idr && !v.frames[index].idr {
			v.oldIDR = slices.Clone(f.data)
		}
		v.bytes -= len(f.data)
		segment.FreeBuffer(f.data)
	}
	v.frames = slices.Delete(v.frames, 0, index)
}
