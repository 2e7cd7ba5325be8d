// Package scheduler runs each job's life: routing, reassignment, hedging, checks and disputes.
//
// A Dispatcher does no I/O and reads no clock. Events go in through its methods, one at a
// time, and actions come out through Link, Purse and each segment's Done.
package scheduler

import (
	"container/list"
	"math/rand/v2"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

const (
	// TickEvery is how often Tick must be called.
	TickEvery = 10 * time.Millisecond
	// A segment is listed with the renditions it has at settleAfter, and is a gap if it has none at gapAfter.
	// Players punish a missing rendition more than a late one, so a run that is on time has until lastCall.
	settleAfter = 4 * time.Second
	lastCall    = 5200 * time.Millisecond
	gapAfter    = 6 * time.Second
	// A task may leave this long after the lease that it was started under.
	// With the lease and work.AckTimeout, that is less than the 10 s in which a ban must hold.
	leaveWithin = time.Second
	// A longer pause between ticks means that the gateway itself stalled.
	ownStallAfter = 80 * time.Millisecond
	// A link that does not catch up puts off a timeout for this long.
	catchUpWithin = 500 * time.Millisecond
)

// A Link sends to one worker or referee, without blocking.
type Link interface {
	// Assign must send nothing after the expiry, though the process be paused meanwhile.
	Assign(seg *Segment, tasks []work.Task, expiry time.Time)
	Cancel(work.TaskID)
	Ping()
	// Abort drops what is unsent. The messages that have come are still passed on, and then Disconnect is called.
	Abort()
	// Heard returns when bytes last came from the worker.
	Heard() time.Time
	// CaughtUp reports whether the gateway has written all that it sent, and passed on all that came by t.
	// Until then, silence and lateness may be its own.
	CaughtUp(t time.Time) bool
}

// A Purse pays for runs.
type Purse interface {
	// Issue returns a signed ticket, or nil if the account has no book with room for it.
	Issue(account string, rerun bool, price ticket.Amount, worker proof.Key, job proof.Hash) *work.Pay
	Void(*work.Pay)
}

// A Dispatcher holds one gateway's jobs and its view of its workers. It is not safe for concurrent use.
type Dispatcher struct {
	purse Purse
	// dice route and sample jobs, so they must be unpredictable to workers.
	dice *rand.Rand

	now        time.Time
	leaseUntil time.Time
	wokeAt     time.Time // when the gateway last came out of a stall of its own
	laggedAt   time.Time // or last read its messages late
	sweptAt    time.Time
	shedAt     time.Time
	clearAt    time.Time // when the jobs that wait for room were last none, or getting fewer
	// peakBacklog is the most that have waited since then.
	peakBacklog int
	emptyAt     time.Time // when they were last none

	workers  map[proof.Key]*Worker
	linked   []*Worker
	ready    []*Worker // those with room, referees apart
	referees []*Worker
	engines  map[string]int // how many of the linked use each
	topRate  ticket.Rate
	speeds   speeds

	segments list.List // of *Segment
	waiting  [queues][]*job
	hedges   float64
	disputes int

	// Counts only ever rise.
	Counts Counts
}

// Counts say what the dispatcher has done.
type Counts struct {
	Runs                               [purposes]uint64
	Declined, Stalls, Shed, FoundWrong uint64
}

// New returns a dispatcher that starts nothing until it has a Lease.
func New(purse Purse, dice rand.Source) *Dispatcher {
	return &Dispatcher{
		purse: purse, dice: rand.New(dice), workers: map[proof.Key]*Worker{}, engines: map[string]int{}, speeds: newSpeeds(), hedges: hedgeBurst,
	}
}

// Lease allows new runs until the given time, when the gateway's view of bans goes stale.
func (d *Dispatcher) Lease(until time.Time) { d.leaseUntil = until }

// TopRate returns the highest rate among linked workers.
func (d *Dispatcher) TopRate() ticket.Rate { return d.topRate }

// Linked returns how many workers and referees are connected.
func (d *Dispatcher) Linked() (workers, referees int) {
	return len(d.linked) - len(d.referees), len(d.referees)
}

// Tick acts on whatever has become overdue.
func (d *Dispatcher) Tick(now time.Time) {
	d.at(now)
	for _, w := range d.linked {
		d.watch(w)
		d.awaitAnswers(w)
	}
	for e := d.segments.Front(); e != nil; {
		seg := e.Value.(*Segment)
		if e = e.Next(); now.Before(seg.lookAt) {
			continue
		}
		seg.lookAt = seg.Ingested.Add(settleAfter)
		for i := range seg.jobs {
			if j := &seg.jobs[i]; d.becameOverdue(j) {
				d.advance(j)
			}
		}
		d.settle(seg)
	}
	d.pump(queues)
	d.noteBacklog()
	if now.Sub(d.sweptAt) >= time.Second {
		d.sweptAt = now
		d.sweep()
	}
}

// at starts every event.
func (d *Dispatcher) at(now time.Time) {
	if d.now.IsZero() {
		d.now, d.clearAt = now, now
	}
	if pause := now.Sub(d.now); pause > ownStallAfter {
		d.excuse(now, pause)
	}
	d.now = now
}

// excuse takes a stall of the gateway's own out of every worker's time. Its whole machine may have
// stalled, and then what they sent meanwhile has not even reached its sockets.
func (d *Dispatcher) excuse(now time.Time, pause time.Duration) {
	d.wokeAt = now
	d.Lagging(now, pause)
	for _, w := range d.linked {
		w.excused += pause
		for _, r := range w.runs {
			if !r.overdue {
				r.due = r.due.Add(pause)
			}
		}
		for _, r := range w.cancelled {
			r.due = r.due.Add(pause)
		}
	}
}

// caughtUp reports whether a worker's link has been read up to t. A worker could keep its own from ever
// being so, by sending without pause. So while the gateway is not lagging, it waits for only so long.
func (d *Dispatcher) caughtUp(w *Worker, t time.Time) bool {
	return w.link == nil || d.now.Sub(later(t, d.laggedAt)) > catchUpWithin || w.link.CaughtUp(t)
}

// Lagging says how late the gateway reads its messages. Times and backlogs that include much of that say nothing of the fleet.
func (d *Dispatcher) Lagging(now time.Time, lag time.Duration) {
	if lag > ownStallAfter {
		d.laggedAt, d.clearAt = now, now
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
