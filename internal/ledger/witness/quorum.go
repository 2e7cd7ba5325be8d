// Package witness makes a takedown hold on gateways that cannot reach the ledger.
//
// A gateway acts on its copy of the ledger for one Lease after it asked for it. After that it goes on only while most of
// the witnesses, which are the gateways on a list that the ledger keeps, have told it of every takedown that they know.
// The ledger confirms a takedown only once those that lack it are too few for that. So the two sets always overlap.
//
// The package does no I/O and reads no clock. Each node passes times from its own monotonic clock, and only durations
// travel. See journal/decisions/viewers/takedowns-by-majority.md.
package witness

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// Lease is how long a gateway may act on an answer of the ledger or of a witness, counted from when it asked.
	Lease = 5 * time.Second
	// For halfLimit after their last reads, exactly half of the witnesses are enough, such as one of two. That is the length
	// of a playlist, so its viewers can finish it. A takedown waits as long for a silent half, and the API waits 15 s.
	halfLimit = 12 * time.Second
	// OutageLimit is how long after its last read a witness counts at all. So gateways that are lost for good hold up takedowns no longer.
	OutageLimit = 10 * time.Minute
)

// enough reports whether witnesses whose copies have these ages can stand in for the ledger, on a list of that length.
func enough(ages []time.Duration, listed int) bool {
	var recent, counted int
	for _, age := range ages {
		if age < halfLimit {
			recent++
		}
		if age < OutageLimit {
			counted++
		}
	}
	return 2*counted > listed || recent > 0 && 2*recent >= listed
}

// Two machines' monotonic clocks may differ in rate by one part in driftParts.
const driftParts = 50

// atLeast returns the least that another machine's clock can have counted, while this one's counted d.
func atLeast(d time.Duration) time.Duration { return d - d/driftParts }

// HasLapsed reports whether a lease that this machine gave at that time has run out on its holder's clock.
func HasLapsed(given, now time.Time) bool { return atLeast(now.Sub(given)) >= Lease }

// atMost returns the most.
func atMost(d time.Duration) time.Duration { return d + d/(driftParts-1) }

// Replace returns the list after the ledger has committed a proposal of Tally.NextList, or nil if that was made for another list.
// version is the one that a change gets. The present list may be nil.
func Replace(present, proposed *pb.Witnesses, version uint64) *pb.Witnesses {
	switch {
	case proposed.GetVersion() != present.GetVersion():
		return nil
	case slices.Equal(proposed.GetAddresses(), present.GetAddresses()):
		return &pb.Witnesses{Version: present.GetVersion(), Addresses: present.GetAddresses()}
	}
	return &pb.Witnesses{Version: version, Addresses: proposed.GetAddresses(), Former: present.GetAddresses()}
}
