package recorder

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/recording"
)

// A live recording must never get shorter, whichever gateway a viewer asks. So one recorder at a time says how long it is:
// the channel's owner, once its predecessor has stopped, and once it has all that had been listed by then.

// leaseTime is how long a feed lets an owner answer. It ends before the ledger can give a silent owner's channels to others.
const leaseTime = roster.AbsentAfter - 2*roster.CallEvery

type lease struct {
	// held is what the last feed said, and asked is when the recorder asked for that.
	held  bool
	asked time.Time
	// shown follows the last entry that any recorder may have shown to a viewer.
	shown recording.Cursor
}

// standInsHaveStopped reports whether a recorder has been present for so long that no other still has a lease on its channels.
func standInsHaveStopped(recorders []*v1.Recorder, name string) bool {
	return slices.ContainsFunc(recorders, func(r *v1.Recorder) bool { return r.Name == name && r.PresentMs >= uint64(leaseTime.Milliseconds()) })
}

// renew takes a feed, by which all before listed has been listed.
func (l *lease) renew(held bool, asked time.Time, listed recording.Cursor) {
	if held && !l.isValid() {
		l.show(listed)
	}
	l.held, l.asked = held, asked
}

func (l *lease) isValid() bool { return l.held && time.Since(l.asked) <= leaseTime }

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
