package playlink

import (
	"math"
	"slices"
	"sync"
	"time"
)

// This file tells the date, which labels usage, notices and money. One machine's wall clock may be wrong, so a gateway
// takes the median of its own and the nodes', and a leader that of its own and the gateways' verdicts.

const (
	// A message that was held up carries an old date, and a new link cannot tell how old. So a peer's clock
	// counts as set back, by more than setBackBy, only once it has read so for setBackFor.
	setBackBy, setBackFor = time.Second, 5 * time.Second
	// A peer that has been silent for peerMemory has no say.
	peerMemory = time.Minute
)

type calendar struct {
	// wall is this machine's clock.
	wall func() time.Time
	// yields says whose word stands if there is only one peer. It is the gateway's, which may have heard more nodes.
	yields bool

	mu    sync.Mutex
	peers map[string]peerDate
}

// A peerDate says that a peer's clock read unixMs at a moment of this machine's monotonic clock.
type peerDate struct {
	unixMs int64
	at     time.Time
	// behindSince is when it began to read less than that foretells, if it does.
	behindSince time.Time
}

func (d peerDate) reads(now time.Time) int64 { return d.unixMs + now.Sub(d.at).Milliseconds() }

func newCalendar(yields bool) *calendar {
	return &calendar{wall: time.Now, yields: yields, peers: map[string]peerDate{}}
}

// hear takes the date that a peer has sent.
func (c *calendar) hear(peer string, unixMs int64) {
	if unixMs == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	last, known := c.peers[peer]
	switch {
	case !known || unixMs >= last.reads(now)-setBackBy.Milliseconds():
	case last.behindSince.IsZero():
		c.peers[peer] = peerDate{last.unixMs, last.at, now}
		return
	case now.Sub(last.behindSince) < setBackFor:
		return
	}
	c.peers[peer] = peerDate{unixMs: unixMs, at: now}
}

// Two machines' monotonic clocks drift apart by less than one part in mostDrift.
const mostDrift = 1000

// A transit tells how long each of a link's messages was held up, beyond the quickest. Only its reader uses it.
// A starved process reads later and later, and would otherwise take that for a peer whose clock is being set back.
type transit struct {
	// The peer's monotonic clock had reached at least sent by the time at.
	sent time.Duration
	at   time.Time
	// bornMs is its date less its monotonic clock. That moves if its date is set, or if its machine was suspended, which stops that clock.
	bornMs int64
}

// current returns what a date reads by now that was sent at that reading of the peer's monotonic clock.
func (t *transit) current(unixMs int64, sent time.Duration) int64 {
	if unixMs == 0 {
		return 0
	}
	last := *t
	*t = transit{sent, time.Now(), unixMs - sent.Milliseconds()}
	if passed, moved := t.at.Sub(last.at), t.bornMs-last.bornMs; max(moved, -moved) < setBackBy.Milliseconds() {
		t.sent = max(sent, last.sent+passed-passed/mostDrift)
	}
	return t.bornMs + t.sent.Milliseconds()
}

// own returns this machine's date, in Unix ms.
func (c *calendar) own() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wall().UnixMilli()
}

// verdict returns a gateway's word on the date. That is 0 until it has heard enough of so many nodes to outvote its own clock.
func (c *calendar) verdict(nodes int) int64 {
	if dates := c.dates(); len(dates) > min(nodes, 2) {
		return c.median(dates)
	}
	return 0
}

// agreed returns the median date, in Unix ms.
func (c *calendar) agreed() int64 { return c.median(c.dates()) }

// dates has this machine's first.
func (c *calendar) dates() []int64 { return c.datesHeardWithin(peerMemory) }

func (c *calendar) datesHeardWithin(silence time.Duration) []int64 {
	now, dates := time.Now(), append(make([]int64, 0, 16), c.own())
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range c.peers {
		if now.Sub(d.at) < silence {
			dates = append(dates, d.reads(now))
		}
	}
	return dates
}

func (c *calendar) median(dates []int64) int64 {
	switch {
	case len(dates) == 2 && c.yields:
		return dates[1]
	case len(dates) == 2:
		return dates[0]
	}
	slices.Sort(dates)
	return dates[len(dates)/2]
}

// Date returns the date that this node and its gateways agree on, in Unix ms.
func (s *Server) Date() int64 { return s.calendar.agreed() }

// CheckedDate is Date, and reports whether any gateway has had a say in it. If none has, it is one machine's word, and must erase nothing.
func (s *Server) CheckedDate() (unixMs int64, checked bool) {
	dates := s.calendar.dates()
	return s.calendar.median(dates), len(dates) > 1
}

// lasting is agreed, but while too few peers are heard to outvote this machine, it counts on from what the others last said.
func (c *calendar) lasting() int64 {
	if dates := c.dates(); len(dates) > 2 {
		return c.median(dates)
	}
	return c.median(c.datesHeardWithin(math.MaxInt64))
}

// Date returns the date that this gateway and the ledger's nodes agree on, however long those have been out.
func (c *Client) Date() time.Time { return time.UnixMilli(c.calendar.lasting()) }

// ActiveVersion returns the highest that a node has told of.
func (c *Client) ActiveVersion() uint32 { return c.activeVersion.Load() }
