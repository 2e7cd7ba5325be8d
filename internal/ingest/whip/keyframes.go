package whip

import "github.com/tombola-live/tombola/internal/media/mpegts"

// A browser sends a keyframe only when it is asked for one. A segment that begins with one needs no frames of the segments before it.

const (
	// keyframeEvery is the segmenter's length of a segment.
	keyframeEvery = 2 * mpegts.Second
	// A keyframe counts if it is no earlier or later than these. One that a change of scene brings sooner would spoil the rhythm that the segmenter follows.
	earliest, latest = 100 * ms, 500 * ms
	// Browsers ignore a request within askAgain of the last.
	askAgain, firstLead = 310 * ms, 60 * ms
)

// A keyframeGrid says when to ask, so that keyframes come every two seconds of the sender's clock.
type keyframeGrid struct {
	begun bool
	due   ticks
	// lead is how much video usually comes between a request and its keyframe.
	lead ticks
	// asked counts the requests for the one that is due, and askedAt is the time of the frame after which the last was sent.
	asked   int
	askedAt ticks
}

// shouldAsk takes each frame that is shown.
func (g *keyframeGrid) shouldAsk(at ticks, key bool) bool {
	const weight = 4
	switch {
	case !g.begun:
		g.begun, g.due, g.lead = true, at+keyframeEvery, firstLead
	case key && (at >= g.due-earliest || g.asked > 0), at > g.due+latest:
		if key && g.asked == 1 {
			g.lead += (min(at-g.askedAt, latest) - g.lead) / weight
		}
		g.due, g.asked = g.due+max(at-g.due+latest, 0)/keyframeEvery*keyframeEvery+keyframeEvery, 0
	case g.asked == 0 && at+g.lead >= g.due, g.asked == 1 && at-g.askedAt >= max(askAgain, 2*g.lead):
		g.asked, g.askedAt = g.asked+1, at
		return true
	}
	return false
}
