package recorder

import (
	"math"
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
	// duty is from the last feed, and asked is when the recorder asked for that.
	duty  v1.ChannelFeed_Duty
	asked time.Time
	// begins is when any other recorder's lease has run out. It is held from the first feed after that.
	begins time.Time
	held   bool
	// shown follows the last entry that any recorder may have shown to a viewer.
	shown recording.Cursor
}

// renew takes a feed, by which all before listed has been listed.
func (l *lease) renew(duty v1.ChannelFeed_Duty, asked time.Time, listed recording.Cursor) {
	// A backup becomes the owner only when the owner has been silent for longer than a lease, so it need not wait.
	if mayHaveBeenAbsent := time.Since(l.asked) > roster.AbsentAfter; mayHaveBeenAbsent || l.duty == v1.ChannelFeed_DUTY_NONE {
		l.begins = time.Now().Add(leaseTime)
	}
	held := duty == v1.ChannelFeed_DUTY_OWNER && !asked.Before(l.begins)
	if held && !l.held {
		l.show(listed)
	}
	l.duty, l.asked, l.held = duty, asked, held
}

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
	if c == nil || !c.lease.held || time.Since(c.lease.asked) > leaseTime {
		return false
	}
	if head.Next.Before(c.lease.shown) && c.mayGoOnAfter(head) {
		return false
	}
	c.lease.show(head.Next)
	return true
}

// mayGoOnAfter reports whether the position that was listed after a head's end may belong to the same recording.
func (c *channel) mayGoOnAfter(head *recording.Head) bool {
	i, _ := c.find(head.Next)
	switch {
	case head.Next.Before(c.stored):
		return true
	case i == len(c.queue): // Recording is off now.
		return c.othersMayFill(head.Next, recording.Cursor{RestoreEpoch: c.next.RestoreEpoch, Position: c.seenFrom})
	}
	next := planPack(head, c.queue[i:i+1], new(view), math.MaxInt64)
	return !next.ends || len(next.steps) > 0
}
