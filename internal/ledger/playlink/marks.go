package playlink

import (
	"context"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/proof/canon"
)

// A group cannot make the gap of a position that it has not heard of, so a viewer's read must wait until it has heard of all that are due.
// A gateway's mark is the time before which none of its untold positions is due. It rides on each echo. A leader's heartbeat
// has the least of all marks, and a read waits until that has passed its start. In calm it is seconds ahead, so nothing waits.
//
// This file is the gateway's side, and marktable.go the leader's. See journal/decisions/ledger/marks.md.

// markLead is the mark of a gateway that has told all. Whatever comes next has deadlines.Gap, less its time on the way.
const markLead = deadlines.Gap - time.Second

// A mark is at the end of an echo, or of a heartbeat.
type mark struct {
	// present is false if the peer is of version 8.
	present bool
	// Ms is a reading of the gateway's clock. A heartbeat has 0 if its node cannot tell.
	Ms int64
	// Gateways is how many marks a leader counts, or 0 if it may lack some. Gateways repeat it to a node that has just started.
	Gateways uint32
}

func (m *mark) Fields(c *canon.Codec) {
	if c.More() {
		c.Bool(&m.present)
		canon.U64(c, &m.Ms)
		canon.U32(c, &m.Gateways)
	}
}

// marks is a part of a remote, under the same lock.
type marks struct {
	// owed has the times at which this gateway's untold positions are due.
	owed map[*time.Time]struct{}
	// ownMark is the furthest that this gateway has sent, and offered what its last would have been with nothing owed.
	ownMark, offered time.Time
	// groupMark is the furthest that a leader has sent.
	groupMark time.Time
	// markMoved is closed when reads that wait should look again. It is nil while none waits.
	markMoved chan struct{}
	v8Leader  v8Peer
}

// Owe holds back the reads of a channel's group, at every gateway, that begin after due. That lasts until told is called,
// so call it as soon as the group has answered a command about the position. It may be called again.
func (c *Client) Owe(channel string, due time.Time) (told func()) {
	g := c.group(channel)
	g.mu.Lock()
	defer g.mu.Unlock()
	// A mark cannot be taken back. Nor may a stream of positions that come too late for it keep it from moving.
	if due.Before(g.ownMark.Add(-markSlack)) {
		due = g.offered
	}
	due = latest(due, g.ownMark, time.Now())
	g.owed[&due] = struct{}{}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.owed, &due)
	}
}

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// exchangeMarks takes a heartbeat's mark, and returns the one for its echo. Both are about the groups that its node leads.
func (c *Client) exchangeMarks(b *heartbeat) mark {
	if b.Mark.Gateways != 0 {
		c.gatewaysCounted.Store(b.Mark.Gateways)
	}
	now := time.Now()
	// What lies unread here may be a segment.
	furthest := now.Add(markLead - c.Lag(now))
	least := furthest
	for i, g := range c.groups {
		if b.Groups[i].Term == 0 {
			continue
		}
		if own := g.exchangeMarks(furthest, b.Mark.present, c.timeOf(b.Mark.Ms)); own.Before(least) {
			least = own
		}
	}
	return mark{present: true, Ms: c.reading(least).Ms, Gateways: c.gatewaysCounted.Load()}
}

// timeOf returns the zero time for a heartbeat that cannot tell.
func (c *Client) timeOf(ms int64) time.Time {
	if ms == 0 {
		return time.Time{}
	}
	return c.born.Add(time.Duration(ms) * time.Millisecond)
}

func (g *remote) exchangeMarks(furthest time.Time, leaderHasMarks bool, heard time.Time) (own time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	own = furthest
	for due := range g.owed {
		if due.Before(own) {
			own = *due
		}
	}
	g.ownMark, g.offered = latest(g.ownMark, own), furthest
	if !leaderHasMarks && !g.down && g.v8Leader.hasReported(time.Now()) {
		heard = own
	}
	if heard.After(g.groupMark) {
		g.groupMark = heard
		g.wakeMarkWaiters()
	}
	return own
}

func (g *remote) wakeMarkWaiters() {
	if g.markMoved != nil {
		close(g.markMoved)
		g.markMoved = nil
	}
}

// awaitMark returns once the group has heard of all positions that are due by now.
func (g *remote) awaitMark(ctx context.Context) error {
	for began := time.Now(); ; {
		moved, err := g.markBefore(began)
		if moved == nil {
			return err
		}
		select {
		case <-moved:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// markBefore returns what a read that began then must wait for, if anything.
func (g *remote) markBefore(began time.Time) (moved <-chan struct{}, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.down:
		return nil, ErrUnavailable
	case began.Before(g.groupMark):
		return nil, nil
	case g.markMoved == nil:
		g.markMoved = make(chan struct{})
	}
	return g.markMoved, nil
}

// HoldsFirstReads reports whether a group that is in reach has yet to answer viewers, because this gateway has just started.
func (c *Client) HoldsFirstReads() bool {
	return slices.ContainsFunc(c.groups, func(g *remote) bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.ready.Load() && !g.groupMark.After(c.born)
	})
}
