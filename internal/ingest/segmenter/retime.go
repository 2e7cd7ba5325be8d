package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A retimer repairs timestamps that disagree with the order in which a decoder shows the frames, as when an encoder
// sends B-frames without their offsets. It then deals out the decoding times, sorted, in that order, and for that it
// holds frames back as a decoder does. Frames whose timestamps agree pass at once.
type retimer struct {
	// last is the frame before, as it came, and top the highest order so far.
	last picture
	top  int64
	// offset is from decoding to display, in the last keyframe that passed as it came. varied says that another frame has had a different one.
	offset int64
	varied bool
	// doubted says that frames have been held on suspicion alone, which is done once.
	doubted bool

	// active lasts until a GOP has passed without a fault.
	active, faulted bool
	depth           int
	waiting         []waitingPicture
	// times are those of the frames that have no place yet, sorted. dealt are the places, for frames that have not left.
	times, dealt []mpegts.Time
	// left has the places that correspond to the last frames to leave, and lastDTS is the decoding time of the very last.
	left    []mpegts.Time
	lastDTS mpegts.Time

	advancer advancer
}

type waitingPicture struct {
	picture
	placed bool
}

// maxWaiting is more than the longest run of B-frames, and those that follow it.
const maxWaiting = 3 * h26x.MaxReorder

func (r *retimer) bytes() (total int) {
	for i := range r.waiting {
		total += len(r.waiting[i].Data) + frameOverhead
	}
	return total
}

func (r *retimer) add(p picture, emit func(picture) error) error {
	jumped := p.Offset != r.last.Offset || p.codec != r.last.codec
	if jumped || p.Key && r.active && !r.faulted || len(r.waiting) >= maxWaiting {
		if err := r.release(0, emit); err != nil {
			return err
		}
		r.active, r.left = r.active && r.faulted, nil
	}
	if p.Key {
		if r.faulted = false; !r.active && !p.untimed {
			r.offset = p.pts.Sub(p.dts)
		}
	}
	if p.codec != r.last.codec {
		r.lastDTS = p.dts.Add(min(r.offset, 0) - 1)
	}
	if !jumped && r.judge(&p) && !r.active {
		r.active, r.depth = true, max(p.Coding.Reorder, 2)
	}
	if !p.Ordered {
		p.Order = r.top + 1
	}
	r.last, r.top = p, max(r.top, p.Order)
	r.last.Data = nil
	if r.advancer.note(&p, r.offset); !r.active {
		r.advancer.advance(&p, r.lastDTS)
		r.lastDTS = p.dts
		return emit(p)
	}
	at := p.dts.Add(r.offset)
	i, _ := slices.BinarySearchFunc(r.times, at, func(a, b mpegts.Time) int { return int(a.Sub(b)) })
	r.waiting, r.times = append(r.waiting, waitingPicture{picture: p}), slices.Insert(r.times, i, at)
	return r.release(r.depth, emit)
}

// judge reports whether a frame's timestamps are wrong, or may prove to be.
func (r *retimer) judge(p *picture) bool {
	if !p.Ordered || !r.last.Ordered {
		return false
	}
	r.varied = r.varied || apart(ticks(p.pts.Sub(p.dts)), ticks(r.offset)) > 2*ms
	earlier, stampedEarlier := p.Order < r.last.Order, p.pts.Sub(r.last.pts) < 0
	switch {
	case earlier && (!stampedEarlier || !r.varied), !earlier && stampedEarlier && p.dts.Sub(r.last.dts) > 0 && p.Coding.Reorder > 0:
		r.faulted = true
		return true
	case p.Coding.Reorder == 0 || p.Key:
		return false
	case p.untimed:
		r.faulted = true
		return true
	}
	// By the time that its B-frames prove a frame's timestamp wrong, it would have been sent. The room for them shows earlier.
	if p.Order > r.top+p.orderStep() && !r.varied && !r.doubted {
		r.doubted = true
		return true
	}
	return false
}

// release places frames until only so many are left without a place, and emits those whose turn has come.
func (r *retimer) release(unplaced int, emit func(picture) error) error {
	for ; len(r.times) > unplaced; r.times = r.times[1:] {
		var first *waitingPicture
		for i := range r.waiting {
			if w := &r.waiting[i]; !w.placed && (first == nil || w.Order < first.Order) {
				first = w
			}
		}
		first.pts, first.placed, r.dealt = r.times[0], true, append(r.dealt, r.times[0])
	}
	for len(r.waiting) > 0 && r.waiting[0].placed {
		p := r.waiting[0].picture
		r.waiting, r.left, r.dealt = slices.Delete(r.waiting, 0, 1), append(r.left, r.dealt[0]), r.dealt[1:]
		// No frame is shown more than depth places before its turn to be decoded.
		if p.dts = r.lastDTS.Add(1); len(r.left) > r.depth {
			p.dts, r.left = r.left[0], r.left[1:]
		}
		r.lastDTS, p.advanced = p.dts, true
		if err := emit(p); err != nil {
			return err
		}
	}
	return nil
}
