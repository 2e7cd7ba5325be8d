package playlink

import (
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	// leaseTerm bounds the wait behind a gateway that is alive but does not get the work done.
	// It is shorter than a client's timeout.
	leaseTerm = 2 * time.Second
	// leaseSilence has passed by the time that a publisher gives up on a paused gateway.
	leaseSilence = 300 * time.Millisecond
	maxLeases    = 1 << 16
	maxWaiting   = 16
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
	since time.Time
}

func (c lease) holds(now time.Time) bool {
	select {
	case <-c.by.Done():
		return false
	default:
		return now.Sub(c.since) < leaseTerm && now.Sub(c.by.Heard()) < leaseSilence
	}
}

// leases lets one gateway at a time pay for a position. The first to open it is answered, and
// the rest wait until it is decided or the lease lapses, and are then told to ask again.
// Only the leader has them: to lose a lease costs a second transcode, and no promise.
type leases struct {
	mu      sync.Mutex
	held    map[place]lease
	waiting map[place][]caller
	swept   time.Time
}

func newLeases() *leases { return &leases{held: map[place]lease{}, waiting: map[place][]caller{}} }

// note takes a command's result. It reports whether c must wait for its answer, and who need wait no more.
func (cs *leases) note(now time.Time, by holder, c caller, cmd *playlist.Command, r *playlist.Result) (wait bool, freed []caller) {
	if r.Refusal != 0 || (cmd.Op != playlist.OpOpen && cmd.Op != playlist.OpDecide) {
		return false, nil
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	at := place{cmd.Channel, cmd.Position}
	switch old, ok := cs.held[at]; {
	case r.Entry != nil:
		freed = cs.waiting[at]
		delete(cs.waiting, at)
		delete(cs.held, at)
	case ok && old.by != by && old.holds(now) && len(cs.waiting[at]) < maxWaiting:
		cs.waiting[at], wait = append(cs.waiting[at], c), true
	case ok && len(cs.waiting[at]) > 0 && old.holds(now):
		// A repeated open must not keep others waiting past the term.
	case ok || len(cs.held) < maxLeases:
		freed = cs.waiting[at]
		delete(cs.waiting, at)
		cs.held[at] = lease{by, now}
	}
	return wait, freed
}

// lapse returns those who waited behind a lease that no longer holds.
func (cs *leases) lapse(now time.Time) (freed []caller) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for at, callers := range cs.waiting {
		if !cs.held[at].holds(now) {
			freed = append(freed, callers...)
			delete(cs.waiting, at)
			delete(cs.held, at)
		}
	}
	if now.Sub(cs.swept) >= leaseTerm {
		cs.swept = now
		for at, c := range cs.held {
			if now.Sub(c.since) >= leaseTerm {
				delete(cs.held, at)
			}
		}
	}
	return freed
}
