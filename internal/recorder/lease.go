package recorder

import (
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/recording"
)

// A live recording must never get shorter, whichever gateway a viewer asks. So one recorder at a time says how long it is:
// the channel's owner, once its predecessor has stopped, and once it has all that had been listed by then.

type lease struct {
	// It runs from since, which is zero unless it is granted. asked is when the recorder asked for the channel's last feed.
	since, asked time.Time
	// shown follows the last entry that any recorder may have shown to a viewer.
	shown recording.Cursor
}

// renewLease follows a feed that was asked for at that time. Only an owner's or a backup's says what has been listed.
func (c *channel) renewLease(nodes *majority, asked time.Time) {
	var since time.Time
	var settled bool
	if c.owned || c.backedUp {
		since, settled = nodes.grants(c.Name, asked)
	}
	if !since.IsZero() {
		c.owned, c.backedUp = true, false // The feed's node may be outvoted.
	}
	switch {
	case c.lease.isValid():
	case settled:
		c.lease.show(c.next)
	default:
		since = time.Time{}
	}
	c.lease.since, c.lease.asked = since, asked
}

// noteView takes a node's answer. It ends at once the leases that rested on an earlier one, since the next call tells the node so.
func (r *Recorder) noteView(reply *v1.FollowResponse, asked time.Time) (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(reply.Present) == 0 || !r.nodes.note(reply.Node, reply.Present, reply.MayLease, asked) {
		return false
	}
	for _, c := range r.channels {
		if !c.lease.isValid() {
			continue
		}
		if since, _ := r.nodes.grants(c.Name, asked); since.Before(c.lease.since) {
			c.lease.since = since
		}
	}
	return true
}

// feedIsOutdated reports whether a view has changed since the last feed was asked for, so that the next may begin leases.
func (r *Recorder) feedIsOutdated() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.nodes.changed.Before(r.feedAsked)
}

func (l *lease) isValid() bool { return time.Since(l.since) <= roster.LeaseTime }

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
	if c.isOfEarlierCell(head.Next) {
		return true // No recorder of this cell has shown more of it, and what their disks bring back only adds to it.
	}
	if i, _ := c.find(head.Next); i < len(c.queue) {
		withNextSegment := planPack(head, c.queue[i:i+1], new(view), 1)
		return withNextSegment.ends && len(withNextSegment.steps) == 0
	}
	// The feed has named nothing more to record. But it may have begun later than the head ends.
	return !c.othersMayFill(head.Next, c.feedBegan())
}
