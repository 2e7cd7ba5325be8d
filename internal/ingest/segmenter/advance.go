package segmenter

import (
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// An advancer moves decoding times earlier, for a sender whose composition offsets are negative. MPEG-TS cannot show a frame
// before it is decoded, so each frame takes the decoding time of one a few before it. No display time changes, and no frame waits.
type advancer struct {
	// sent has the sender's latest decoding times.
	sent []mpegts.Time
	// active lasts until a keyframe has room for B-frames, after a GOP in which no offset was negative.
	active, negative bool
	// least is the lowest offset of any keyframe, if that is negative.
	least int64
}

// usualReorder is how far frames are taken to be reordered where a track does not say. It allows 15 B-frames in a row.
const usualReorder = 4

// note takes every frame, with the offset of the last keyframe.
func (a *advancer) note(p *picture, keyOffset int64) {
	const rounding = int64(2 * ms)
	a.sent = append(a.sent[max(0, len(a.sent)-h26x.MaxReorder):], p.dts)
	offset := p.pts.Sub(p.dts)
	if p.Key {
		a.active, a.negative, a.least = a.active && (a.negative || offset <= 0), false, min(a.least, offset)
	}
	// After a keyframe without delay, a frame that has some leaves a place which only a negative offset can fill.
	a.negative = a.negative || offset < -rounding
	a.active = p.Coding.Reorder > 0 && (a.active || a.negative || keyOffset <= 0 && offset > keyOffset+rounding)
}

func (a *advancer) advance(p *picture, lastDTS mpegts.Time) {
	if !a.active {
		return
	}
	depth := p.Coding.Reorder
	if p.Coding.Unstated {
		depth = min(depth, usualReorder)
	}
	if p.dts, p.advanced = a.sent[max(0, len(a.sent)-1-depth)].Add(a.least), true; p.dts.Sub(lastDTS) <= 0 {
		p.dts = lastDTS.Add(1)
	}
}
