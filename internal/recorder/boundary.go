package recorder

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

// A recording has every segment that is listed for it, stored or not. This file finds where those end.

var errEndUnknown = errors.New("this recorder does not know how far the recording has come")

// planListed takes all that is listed for an open recording, wherever its bytes are. It returns nil at a hole that another recorder may fill.
func (c *channel) planListed(head *recording.Head) *plan {
	p := planAfter(head)
	if c.isOfEarlierCell(head.Next) {
		p.next, p.ends = c.arrival(), true // It has all that the cell listed, on whichever disk that is.
		return p
	}
	from, _ := c.find(head.Next)
	for _, seg := range c.queue[from:] {
		if c.othersMayFill(p.next, seg.cursor()) {
			return nil
		}
		if !p.take(seg, &c.view) {
			return p
		}
	}
	if c.othersMayFill(p.next, c.feedBegan()) {
		return nil
	}
	return p
}

func (v *view) feedBegan() recording.Cursor {
	return recording.Cursor{RestoreEpoch: v.next.RestoreEpoch, Position: v.seenFrom}
}

// NextIsDue reports whether a segment is listed for a recording that the store does not have yet.
func (r *Recorder) NextIsDue(channel recording.Channel) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.channels[channel]
	return c != nil && c.nextIsDue()
}

func (c *channel) nextIsDue() bool {
	if !isOpen(c.tip) {
		return len(c.queue) > 0
	}
	p := c.planListed(c.tip.Head)
	return p != nil && p.ends
}

// listedEnd returns where an open recording has come to, by a feed that is asked for after the call.
func (r *Recorder) listedEnd(ctx context.Context, head *recording.Head) (recording.End, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	for called := time.Now(); pace.Sleep(ctx, tickInterval/4); {
		if p := r.planListedSince(called, head); p != nil {
			return recording.End{Next: p.next, LastListed: p.lastListed}, nil
		}
	}
	return recording.End{}, errEndUnknown
}

func (r *Recorder) planListedSince(called time.Time, head *recording.Head) *plan {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.channel(head.Ref.Channel); (c.owned || c.backedUp) && c.lease.asked.After(called) {
		return c.planListed(head)
	}
	return nil
}
