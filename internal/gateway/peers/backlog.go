package peers

import (
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/health"
)

const (
	// A segment that has less than leastTime left can hardly be listed, so the pace is not set by it.
	leastTime = 800 * time.Millisecond
	// A backlog is let in catchUp times as fast as it came. That is about what a fleet and a gateway have to spare, since whole segments cost a gateway less.
	catchUp = 1.6
	// lookEvery is how often a segment looks for the end of an outage.
	lookEvery = 100 * time.Millisecond
)

// A backlog has the segments that wait out an outage start in the order of their ends. All at once, each would take so long that the older half were paid for and lost.
type backlog struct {
	mu sync.Mutex
	// An outage was last seen at lastDown. The segments that ended before from had had their turns by then. oldest is the first end of the rest that could still be listed.
	from, lastDown, oldest time.Time
	// moving says that the outage has been seen to end since.
	moving bool
}

func (b *backlog) wait(now, end time.Time, down bool) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !down {
		b.moving = true
		return b.lastDown.Add(time.Duration(float64(end.Sub(b.oldest)) / catchUp)).Sub(now)
	}
	if since := now.Sub(b.lastDown); since > deadlines.Gap {
		b.from, b.oldest = now, end
	} else if b.moving {
		// A full ledger falls silent again and again while it recovers.
		b.from = now.Add(min(b.oldest.Sub(now)+time.Duration(float64(since)*catchUp), 0))
	}
	b.moving = false
	b.oldest, b.lastDown = now.Add(max(min(b.oldest.Sub(now), end.Sub(now)), b.from.Sub(now), leastTime-deadlines.Gap)), now
	return lookEvery
}

// Turn says why a channel's segment with that end should not be bought here, or else how long it should wait before it asks again. A refusal
// costs nothing, so it comes early. But in an outage that every gateway has, its sender would only ask them all, again and again.
func (w *Watch) Turn(channel string, end time.Time) (wait time.Duration, err error) {
	now, buy := time.Now(), w.Decide(health.Buy, channel)
	switch overdue := now.Sub(end) >= deadlines.Gap; {
	case overdue && (buy.Verdict == health.Go || buy.Cause != health.Playlist):
		return 0, nil // It buys nothing, and opening it makes its gap.
	case overdue, buy.Verdict == health.Refuse:
		return 0, errorOf(health.Buy, buy.Cause)
	}
	return w.backlogs[w.Playlists.Group(channel)].wait(now, end, buy.Verdict == health.Wait), nil
}
