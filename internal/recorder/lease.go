package recorder

import (
	"time"

	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/recording"
)

// A live recording must never get shorter, whichever gateway a viewer asks. So one recorder at a time says how long it is:
// the channel's owner, once its predecessor has stopped, and once it has all that had been listed by then.

// leaseTime is how long a node lets an owner answer. It ends before that node can give a silent owner's channels to others.
const leaseTime = roster.AbsentAfter - 2*roster.CallEvery

type lease struct {
	// It runs from since, which is zero if it was not granted. asked is when the recorder asked for the last feed.
	since, asked time.Time
	// shown follows the last entry that any recorder may have shown to a viewer.
	shown recording.Cursor
}

// renewLease follows a feed that was asked for at that time. Only an owner's or a backup's says what has been listed.
func (c *channel) renewLease(majority Majority, asked time.Time) {
	since, granted := majority.grants(c.Name)
	if !granted || !c.owned && !c.backedUp {
		c.lease.since, c.lease.asked = time.Time{}, asked
		return
	}
	if !c.lease.isValid() {
		c.lease.show(c.next)
	}
	c.lease.since, c.lease.asked = since, asked
	c.owned, c.backedUp = true, false // The feed's node may be outvoted.
}

func (l *lease) isValid() bool { return time.Since(l.since) <= leaseTime }

func (l *lease) show(until recording.Cursor) {
	if l.shown.Before(until) {
		l.shown = until
	}
}

// MayShow reports whether a head of a live recording may be given to a viewer as the recording's present end.
// If so, no recorder has shown a longer one, and none will show a shorter one.
func (r *Recorder) MayShow(head *recording.Head) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.channels[head.Ref.Channel]
	if c == nil || !c.lease.isValid() {
		return false
	}
	if head.Next.Before(c.lease.shown) && !c.isWhole(head) {
		return false
	}
	c.lease.show(head.Next)
	return true
}

// isWhole reports whether a head has all of its recording's entries, though the channel has listed more.
// That happens when recording is turned off, or the next segment begins another recording.
func (c *channel) isWhole(head *recording.Head) bool {
	if moreIsStored := head.Next.Before(c.stored) || head.Next.Before(c.othersStored); moreIsStored {
		return false
	}
	if i, _ := c.find(head.Next); i < len(c.queue) {
		withNextSegment := planPack(head, c.queue[i:i+1], new(view), 1)
		return withNextSegment.ends && len(withNextSegment.steps) == 0
	}
	// The feed has named nothing more to record. But it may have begun later than the head ends.
	return !c.othersMayFill(head.Next, c.feedBegan())
}
