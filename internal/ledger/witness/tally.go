package witness

import (
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

const (
	// dropAfter is how long a silent gateway stays on the list.
	dropAfter = 30 * time.Second
	// One that has left stays for restartTime, if fewer than leastListed would be left. Otherwise a rolling restart would leave too much to one gateway.
	restartTime = 10 * time.Second
	leastListed = 3
	// A gateway that runs reads the ledger more often than every quietAfter.
	quietAfter = time.Second
)

// A Tally is what the ledger's leader has heard of the gateways' copies in its term. Its zero value is ready, and it is safe for concurrent use.
type Tally struct {
	mu    sync.Mutex
	term  uint64
	since time.Time
	// heard is by link address. A process that restarts in place takes its predecessor's entry, and one that starts elsewhere does not.
	heard map[string]copyState
}

// A Read is a gateway's request for the ledger's changes.
type Read struct {
	Address string
	// Version is that of its copy, and Vouched is from Witness.Vouched.
	Version uint64
	Vouched *uint64
	// Left says that the gateway serves nothing any more.
	Left bool
	// Mute says that it is of a version that cannot testify, so it gets no place on the list.
	Mute bool
}

type copyState struct {
	Read
	at time.Time
}

// mayVouchWithout reports whether another gateway may be relying on this one's word, or may yet get it, from a copy without that version.
func (c copyState) mayVouchWithout(now time.Time, version uint64) bool {
	if c.Vouched != nil && *c.Vouched < version {
		return !c.Left || atLeast(now.Sub(c.at)) < Lease
	}
	return !c.Left && c.Version < version
}

// Lead notes that this node leads in that term. An earlier leader answered its last read before now.
func (t *Tally) Lead(now time.Time, term uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.heard == nil || term > t.term {
		t.term, t.since, t.heard = term, now, map[string]copyState{}
	}
}

// Note must come before the answer to a read, and after Lead.
func (t *Tally) Note(now time.Time, read Read) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heard[read.Address] = copyState{read, now}
}

// Quiet returns the witnesses that this leader has not lately heard, and that have not said that they have left.
func (t *Tally) Quiet(now time.Time, list *pb.Witnesses) []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Concat(list.GetAddresses(), list.GetFormer()), func(address string) bool {
		c, heard := t.heard[address]
		return heard && (c.Left || now.Sub(c.at) < quietAfter)
	})
}

// NoteGone takes the log's word, read between two times, that no process serves at these addresses. Each may have testified just before.
func (t *Tally) NoteGone(from, now time.Time, addresses []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, address := range addresses {
		if c := t.heard[address]; !c.Left && c.at.Before(from) {
			t.heard[address] = copyState{Read{Address: address, Vouched: new(uint64), Left: true}, now}
		}
	}
}

// stateOf assumes the worst of a gateway that this leader has not heard.
func (t *Tally) stateOf(address string) copyState {
	if c, ok := t.heard[address]; ok {
		return c
	}
	return copyState{at: t.since}
}

// Leased returns the gateways that may have a lease on a copy without this version. It checks those that it has heard, and these others.
func (t *Tally) Leased(now time.Time, version uint64, others []string) (addresses []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	running := func(at time.Time) bool { return atLeast(now.Sub(at)) < Lease }
	for address, c := range t.heard {
		if !c.Left && c.Version < version && running(c.at) {
			addresses = append(addresses, address)
		}
	}
	for _, address := range others {
		if _, heard := t.heard[address]; !heard && running(t.since) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// Unconfirmed is Leased for a takedown. It adds the witnesses that may lack the version, if they are enough to stand in for the ledger.
func (t *Tally) Unconfirmed(now time.Time, version uint64, others []string, list *pb.Witnesses) []string {
	leased := t.Leased(now, version, slices.Concat(others, list.GetAddresses()))
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Concat(leased, t.unaware(now, version, list.GetFormer()), t.unaware(now, version, list.GetAddresses()))
}

func (t *Tally) unaware(now time.Time, version uint64, list []string) (addresses []string) {
	var ages []time.Duration
	for _, address := range list {
		if c := t.stateOf(address); c.mayVouchWithout(now, version) {
			addresses, ages = append(addresses, address), append(ages, atLeast(now.Sub(c.at)))
		}
	}
	if !enough(ages, len(list)) {
		return nil
	}
	return addresses
}

// NextList returns what the leader should propose for Replace, or nil. The list follows the gateways that read the ledger.
// It changes again only once no gateway can find enough witnesses on the former list that have not heard of the present one.
func (t *Tally) NextList(now time.Time, list *pb.Witnesses) *pb.Witnesses {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.heard, func(_ string, c copyState) bool { return atLeast(now.Sub(c.at)) > OutageLimit })
	if t.unaware(now, list.GetVersion(), list.GetFormer()) != nil {
		return nil
	}
	known := slices.AppendSeq(slices.Clone(list.GetAddresses()), maps.Keys(t.heard))
	slices.Sort(known)
	wanted := slices.DeleteFunc(slices.Compact(known), func(address string) bool {
		c := t.stateOf(address)
		return c.Mute || now.Sub(c.at) > dropAfter || c.Left && now.Sub(c.at) > restartTime
	})
	spare := len(wanted) - leastListed
	wanted = slices.DeleteFunc(wanted, func(address string) bool {
		goes := spare > 0 && t.stateOf(address).Left
		if goes {
			spare--
		}
		return goes
	})
	if len(list.GetFormer()) == 0 && slices.Equal(wanted, list.GetAddresses()) {
		return nil
	}
	return &pb.Witnesses{Version: list.GetVersion(), Addresses: wanted}
}
