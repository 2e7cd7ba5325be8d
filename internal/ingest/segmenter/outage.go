package segmenter

import "github.com/tombola-live/tombola/internal/media/mpegts"

// An outage finds the frames that a hole in the video has cut off from their keyframe. A decoder conceals what is missing,
// but it goes by the frames' order counts. Where those have started again or wrapped unseen, it would show some late and drop others.
type outage struct {
	// top is the last frame to be shown since the keyframe, and before is the same as of the last hole, if there was one.
	top    shownAt
	before *shownAt
	// lost counts the frames that have been dropped since.
	lost int
}

type shownAt struct {
	order int64
	pts   mpegts.Time
}

// cutsOff reports whether a frame must be dropped. afterHole says that frames may be missing just before it, and that its timestamps can be trusted.
func (o *outage) cutsOff(p *picture, afterHole bool) bool {
	if p.Key {
		*o = outage{top: shownAt{p.Order, p.pts}}
		return false
	}
	if afterHole {
		o.before = new(o.top)
	}
	if o.lost > 0 || p.Ordered && o.before != nil && p.pts.Sub(o.before.pts) > 0 && p.Order <= o.before.order {
		o.lost++
	} else if p.Ordered && p.Order > o.top.order {
		o.top = shownAt{p.Order, p.pts}
	}
	return o.lost > 0
}
