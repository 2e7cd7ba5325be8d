package segmenter

import (
	"cmp"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// An outage deals with the frames around a hole in the video, or a slip of its timestamps. A decoder conceals what is missing,
// but it goes by the frames' order counts. Where those have started again or wrapped unseen, it would show some late and drop others.
type outage struct {
	// run has the last two frames that were each shown after all before them, and the B-frames between those, in order.
	run []shownAt
	// before is the last of the run as of the last hole since the keyframe, if there was one.
	before *shownAt
	// lost counts the frames that have been dropped since.
	lost int
	// shaken is for how many more frames the timestamps may contradict the order, and lastDTS is the decoding time of the last.
	shaken  int
	lastDTS mpegts.Time
}

type shownAt struct {
	order int64
	pts   mpegts.Time
}

func (s *Segmenter) passPicture(p *picture) error {
	// Timestamps that have never differed from the decoding times may be in the wrong order for a different reason.
	trusted := !s.retimer.active && (s.retimer.varied || p.Coding.Reorder == 0)
	p.AfterHole, p.Shaken = p.AfterHole && trusted, p.Shaken && trusted
	if !s.outage.cutsOff(p) {
		return s.retimer.add(*p, s.queueVideo)
	}
	if s.drop(onePicture, KeyframeLost); s.outage.lost > maxFrames {
		return errNoKeyframe
	} else if s.outage.lost == 1 && s.OnDamage != nil {
		s.OnDamage()
	}
	return nil
}

// cutsOff reports whether a hole has cut a frame off from its keyframe, so that it must be dropped.
func (o *outage) cutsOff(p *picture) bool {
	if o.shaken = max(o.shaken-1, 0); p.Shaken {
		o.shaken = maxWaiting
	}
	place, taken := slices.BinarySearchFunc(o.run, p.Order, func(f shownAt, order int64) int { return cmp.Compare(f.order, order) })
	awaited := place > 0 && !taken
	if p.Key {
		if o.before, o.lost = nil, 0; place < len(o.run) {
			o.run, place = nil, 0
		}
	} else if p.AfterHole && len(o.run) > 0 {
		o.before = new(o.run[len(o.run)-1])
	}
	if o.lost > 0 || p.Ordered && !awaited && o.before != nil && p.pts.Sub(o.before.pts) > 0 && p.Order <= o.before.order {
		o.lost++
		return true
	}
	if p.Ordered && (awaited || len(o.run) == 0) {
		o.add(p, place)
	}
	if last := len(o.run) - 1; last > 0 && p.Ordered && p.Coding.Reorder > 0 {
		if room := (o.run[last].order - o.run[0].order) / p.orderStep(); room <= maxWaiting {
			p.awaits = max(int(room)-last, 0)
		}
	}
	o.lastDTS = p.dts
	return false
}

// add puts a frame in the run. After a slip, it gives the frame a time between those of its neighbours there.
func (o *outage) add(p *picture, place int) {
	// least leaves room for the B-frames that may come before a frame.
	const least = 4 * ms
	switch {
	case o.shaken == 0, place == 0:
	case place == len(o.run):
		if earliest := o.run[place-1].pts.Add(int64(least)); p.pts.Sub(earliest) < 0 {
			p.pts = earliest
		}
	default:
		if from, to := o.run[place-1], o.run[place]; p.pts.Sub(from.pts) <= 0 || p.pts.Sub(to.pts) >= 0 {
			// Counted from the later one, since the earlier may be from before the order started again.
			share := min(p.orderStep()*int64(maxWaiting), to.order-from.order)
			span := min(to.pts.Sub(from.pts), int64(slack)) // More is a pause.
			p.pts = to.pts.Add(-span * min(to.order-p.Order, share-1) / share)
			p.dts = o.lastDTS.Add(1)
		}
	}
	if place == len(o.run) && place > 0 {
		o.run, place = append(o.run[:0], o.run[place-1]), 1
	}
	if len(o.run) <= maxWaiting {
		o.run = slices.Insert(o.run, place, shownAt{p.Order, p.pts})
	}
}
