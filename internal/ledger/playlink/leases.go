package playlink

import (
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

const (
	// askHolderEvery is how often a holder is asked for a position that another gateway waits for.
	askHolderEvery = 200 * time.Millisecond
	// askAgainAfter keeps a wait within the client's timeout.
	askAgainAfter = time.Second
	maxWaiting    = 16
)

// leases lets one gateway at a time pay for a position. The group records who holds it, and any other's command to take it
// waits here. It goes on when the position is decided, when the holder is gone, or when the holder says that it has let go.
// There is no term, since a gateway that is only slow may have bought the segment. See journal/decisions/gateways/slow-or-gone.md.
type leases struct {
	holders holders
	// submit proposes a command again.
	submit func(caller, *pb.Command)

	mu      sync.Mutex
	waiting map[place][]*waiter
}

// holders are the gateways, by their clocks.
type holders interface {
	gone(clock uint64) bool
	ask(clock uint64, at place)
}

type waiter struct {
	caller
	// cmd displaces the holder that it waits for.
	cmd          *pb.Command
	since, asked time.Time
}

// note takes a command's result. It reports whether c gets no answer to this try, and who should ask again.
func (ls *leases) note(now time.Time, c caller, cmd *pb.Command, r *playlist.Result) (wait bool, freed []caller) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	at := place{cmd.Channel, r.At}
	if r.Entry != nil {
		at.position = r.Entry.Position
	}
	switch {
	case r.Entry != nil:
		for _, w := range ls.waiting[at] {
			freed = append(freed, w.caller)
		}
		delete(ls.waiting, at)
	case r.Behind == 0:
	case len(ls.waiting[at]) >= maxWaiting:
		return true, []caller{c}
	default:
		w := &waiter{caller: c, cmd: cmd, since: now}
		if w.cmd.Displaces = r.Behind; !ls.tend(now, at, w) {
			ls.waiting[at] = append(ls.waiting[at], w)
		}
		return true, nil
	}
	return false, freed
}

// tend reports whether a waiter has gone on.
func (ls *leases) tend(now time.Time, at place, w *waiter) bool {
	if ls.holders.gone(w.cmd.Displaces) {
		ls.submit(w.caller, w.cmd)
		return true
	}
	if now.Sub(w.asked) >= askHolderEvery {
		w.asked = now
		ls.holders.ask(w.cmd.Displaces, at)
	}
	return false
}

// release takes a holder's word. Those who waited come before any later command of its own.
func (ls *leases) release(holder uint64, at place) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	ls.remove(at, func(w *waiter) bool {
		if w.cmd.Displaces == holder {
			ls.submit(w.caller, w.cmd)
		}
		return w.cmd.Displaces == holder
	})
}

// poll returns those who should ask again.
func (ls *leases) poll(now time.Time) (freed []caller) {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	for at := range ls.waiting {
		ls.remove(at, func(w *waiter) bool {
			if now.Sub(w.since) < askAgainAfter {
				return ls.tend(now, at, w)
			}
			freed = append(freed, w.caller)
			return true
		})
	}
	return freed
}

func (ls *leases) remove(at place, over func(*waiter) bool) {
	if ls.waiting[at] = slices.DeleteFunc(ls.waiting[at], over); len(ls.waiting[at]) == 0 {
		delete(ls.waiting, at)
	}
}
