package cell

import (
	"maps"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/witness"
)

// Leases is what the cell's leader knows of those that gateways hold. It reads no clock, and its zero value is ready.
type Leases struct {
	term uint64
	life int64
	// inherited is when the last was given by an earlier leader, or in an earlier life of the money group, at the latest. It is zero if none was out.
	inherited time.Time
	// given is by the gateway's run key.
	given map[string]lease
}

type lease struct {
	at time.Time
	// These are the newest that the gateway has said it has.
	version uint64
	order   uint32
}

// Lead notes that this node leads in that term. It must come before the other methods. life and leasing are the machine's.
// A restore takes versions back, so those of an earlier life's leases say nothing.
func (l *Leases) Lead(now time.Time, term uint64, life int64, leasing bool) {
	if l.given != nil && term <= l.term && life == l.life {
		return
	}
	if *l = (Leases{term: term, life: life, given: map[string]lease{}}); leasing {
		l.inherited = now
	}
}

// Note must come before the answer to a gateway's read. A read that gets no lease still tells that its copy is newer.
func (l *Leases) Note(now time.Time, r *pb.ReadCellRequest, leased bool) {
	held, holds := l.given[string(r.Run)]
	if leased {
		held.at = now
	}
	if held.version, held.order = max(held.version, r.Version), max(held.order, r.NewestOrder); holds || leased {
		l.given[string(r.Run)] = held
	}
}

// AnyBelow reports whether a gateway may have a lease on a copy that is older than this version, and lack the closing with this number.
func (l *Leases) AnyBelow(now time.Time, version uint64, closing uint32) bool {
	return version > 0 && l.any(now, func(held lease) bool { return held.version < version && held.order < closing })
}

// AnyWithout reports whether a gateway may have a lease, and lack the order with this number.
func (l *Leases) AnyWithout(now time.Time, number uint32) bool {
	return l.any(now, func(held lease) bool { return held.order < number })
}

func (l *Leases) any(now time.Time, isBehind func(lease) bool) bool {
	maps.DeleteFunc(l.given, func(_ string, held lease) bool { return witness.HasLapsed(held.at, now) })
	for _, held := range l.given {
		if isBehind(held) {
			return true
		}
	}
	return l.AnyInherited(now)
}

// AnyInherited reports whether a gateway may have a lease from an earlier leader, or from before the last restore.
func (l *Leases) AnyInherited(now time.Time) bool {
	return !l.inherited.IsZero() && !witness.HasLapsed(l.inherited, now)
}
