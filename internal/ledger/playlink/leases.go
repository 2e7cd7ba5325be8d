package playlink

import (
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	// leaseTerm bounds the wait, after a segment's end, behind a gateway that is alive but does not get the work done.
	leaseTerm = 2 * time.Second
	// leaseSilence has passed by the time that a publisher gives up on a paused gateway.
	leaseSilence = 300 * time.Millisecond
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
	// opened says that the gateway has the whole segment.
	opened bool
}

func (l lease) holds(now time.Time) bool {
	if !now.Before(l.until) {
		return false
	}
	select {
	case <-l.by.Done():
		return false
	default:
		return now.Sub(l.by.Heard()) < leaseSilence
	}
}

type queue struct {
	callers []caller
	since   time.Time
}

// leases lets one gateway at a time pay for a position. The first to ask is answered, and the rest wait until it is decided
// or the lease lapses, and are then told to ask again. Only an Open does not wait behind a gateway that has yet to send one.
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
	at, next := place{cmd.Channel, cmd.Position}, lease{by, now.Add(leaseTerm), cmd.Broadcast, cmd.Op == playlist.OpOpen}
	if !next.opened {
		next.until = next.until.Add(time.Duration(cmd.DurationMs) * time.Millisecond)
	}
	switch old, ok := ls.held[at]; {
	case old.holds(now) && (old.broadcast > next.broadcast || old.broadcast == next.broadcast && (old.opened || !next.opened)):
		cmd.Waits = old.by != by // The holder's repeat does not lengthen its term.
	case ok || len(ls.held) < maxLeases:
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
		if !ls.held[at].holds(now) {
			freed = append(freed, ls.end(at)...)
		} else if now.Sub(q.since) >= askAgainAfter {
			freed = append(freed, q.callers...)
			delete(ls.waiting, at)
		}
	}
	if now.Sub(ls.swept) >= leaseTerm {
		ls.swept = now
		for at, l := range ls.held {
			if !now.Before(l.until) {
				delete(ls.held, at)
			}
		}
	}
	return freed
}
