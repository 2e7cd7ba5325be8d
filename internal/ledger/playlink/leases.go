package playlink

import (
	"cmp"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	// leaseTerm is how long after its nominal end a live gateway has to open a segment. One that does not is cut off from its sender.
	leaseTerm = openAfter + 400*time.Millisecond
	// slowGrace is added for one that has been heard since its sender turned to another. It may only be starved, and have bought the segment.
	slowGrace = 1300 * time.Millisecond
	// openTerm bounds the wait behind a gateway that has all of a segment, and has stopped asking to keep it.
	openTerm = 2500 * time.Millisecond
	// leaseSilence has passed by the time that a publisher gives up on a paused gateway.
	leaseSilence = 300 * time.Millisecond
	// openSilence is for one that has bought the whole segment. A starved gateway can be silent for most of a second.
	openSilence = 1200 * time.Millisecond
	// askAgainAfter keeps a wait within the client's timeout.
	askAgainAfter = time.Second
	maxLeases     = 1 << 16
	maxWaiting    = 16
)

// A holder is the link of the gateway that works on a position.
type holder interface {
	Heard() time.Time
	Done() <-chan struct{}
}

type place struct {
	channel  string
	position proof.Position
}

type lease struct {
	by    holder
	until time.Time
	// A later broadcast may be given the position, and then waits for nobody.
	broadcast uint64
	// opened says that the gateway has the whole segment, and wanted that it has not and that another has.
	opened, wanted bool
	// waited is when another gateway first waited behind it.
	waited time.Time
}

func (l lease) holds(now time.Time) bool {
	if !now.Before(l.until.Add(slowGrace)) {
		return false
	}
	select {
	case <-l.by.Done():
		return false
	default:
	}
	heard := l.by.Heard()
	slow := !l.waited.IsZero() && heard.After(l.waited)
	if l.opened {
		return now.Before(l.until) && (slow || now.Sub(heard) < openSilence)
	}
	return slow || now.Before(l.until) && now.Sub(heard) < leaseSilence
}

type queue struct {
	callers []caller
	since   time.Time
}

// leases lets one gateway at a time pay for a position. The first to ask is answered, and the rest wait until it is decided
// or the lease lapses, and are then told to ask again. A holder that asks again has a new term.
//
// The group records who holds a position. Only its leader can tell who is alive, so it says which commands
// take over. A mistake here, or a new leader's empty table, costs a second transcode, and no promise.
type leases struct {
	mu      sync.Mutex
	held    map[place]lease
	waiting map[place]queue
	swept   time.Time
}

func newLeases() *leases { return &leases{held: map[place]lease{}, waiting: map[place]queue{}} }

func asksToHold(cmd *playlist.Command) bool {
	return cmd.Op == playlist.OpLease || cmd.Op == playlist.OpOpen
}

// grant sets the Waits of a command that is about to be proposed.
func (ls *leases) grant(now time.Time, by holder, cmd *playlist.Command) {
	if cmd.Waits = false; !asksToHold(cmd) {
		return
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	at, next := place{cmd.Channel, cmd.Position}, lease{by: by, until: now.Add(openTerm), broadcast: cmd.Broadcast, opened: cmd.Op == playlist.OpOpen}
	if !next.opened {
		next.until = now.Add(time.Duration(cmd.DurationMs-min(cmd.AgeMs, cmd.DurationMs))*time.Millisecond + leaseTerm)
	}
	switch old, ok := ls.held[at]; {
	case old.holds(now) && old.by != by && old.broadcast >= next.broadcast:
		cmd.Waits, old.wanted = true, old.wanted || next.opened && !old.opened && old.broadcast == next.broadcast
		old.waited = cmp.Or(old.waited, now)
		ls.held[at] = old
	case old.wanted && !next.opened && old.broadcast == next.broadcast:
		cmd.Waits = true // The position is kept for the gateway that has the whole segment.
	case old.holds(now) && old.by == by && (old.broadcast > next.broadcast || old.opened && !next.opened):
	case ok || len(ls.held) < maxLeases:
		if old.by == by && old.broadcast == next.broadcast {
			next.waited = old.waited
		}
		ls.held[at] = next
	}
}

// note takes a command's result. It reports whether c gets no answer to this try, and who should ask again.
func (ls *leases) note(now time.Time, by holder, c caller, cmd *playlist.Command, r *playlist.Result) (wait bool, freed []caller) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	at := place{cmd.Channel, cmd.Position}
	switch old := ls.held[at]; {
	case r.Entry != nil:
		return false, ls.end(at)
	case cmd.Waits && r.Refusal == 0:
		q, ok := ls.waiting[at]
		if !old.holds(now) || len(q.callers) >= maxWaiting {
			return true, []caller{c}
		}
		if !ok {
			q.since = now
		}
		ls.waiting[at] = queue{append(q.callers, c), q.since}
		return true, nil
	case old.by != by:
	case asksToHold(cmd) && r.Refusal != 0, cmd.Op.EndsLease() && !old.opened, cmd.Op == playlist.OpDecide && cmd.Listing.Gap():
		return false, ls.end(at)
	}
	return false, nil
}

func (ls *leases) end(at place) []caller {
	freed := ls.waiting[at].callers
	delete(ls.waiting, at)
	delete(ls.held, at)
	return freed
}

// lapse returns those who should ask again.
func (ls *leases) lapse(now time.Time) (freed []caller) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for at, q := range ls.waiting {
		if held := ls.held[at]; !held.holds(now) && !held.wanted {
			freed = append(freed, ls.end(at)...)
		} else if !held.holds(now) || now.Sub(q.since) >= askAgainAfter {
			freed = append(freed, q.callers...)
			delete(ls.waiting, at)
		}
	}
	if now.Sub(ls.swept) >= openTerm {
		ls.swept = now
		for at, l := range ls.held {
			if now.Sub(l.until) >= slowGrace+leaseTerm {
				delete(ls.held, at)
			}
		}
	}
	return freed
}
