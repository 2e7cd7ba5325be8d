package viewcount

import (
	"math/bits"
	"net/netip"
	"slices"
)

const (
	// With fewestTaken in a sample, its estimate has a standard error of 3%.
	fewestTaken, mostTaken = 1024, 4096
	// perAddress is the most viewers that one address counts for. It leaves room for an office behind one NAT.
	perAddress = 100
	// topLevel allows for 64 million viewers.
	topLevel = 14
)

// A sample estimates how often something happened, from a bounded number of reports. Each report has a random level,
// which is n or more for one in 2^n. The sample takes those from its own level up, and raises that when it is full.
type sample struct {
	level     uint8
	taken     []report
	byAddress map[address]int
}

type report struct {
	from     address
	level    uint8
	byPlayer bool
}

// An address is one of IPv4, or the /48 of one of IPv6, since a client may have all of that.
type address [7]byte

func addressOf(ip netip.Addr) (a address) {
	if ip = ip.Unmap(); ip.Is6() {
		a[6] = 6
	}
	copy(a[:6], ip.AsSlice())
	return a
}

// levelFor returns the level at which to begin, if about so many reports will come.
func levelFor(expected uint32) uint8 {
	return uint8(min(bits.Len32(expected/(2*fewestTaken)), topLevel))
}

// roomPerAddress has slack above level 0, since chance then gives some addresses more than their share.
func (s *sample) roomPerAddress() int { return perAddress>>s.level + 2*int(min(s.level, 1)) }

// add reports whether it took the report. Its sender chooses its level, but gains no weight by that.
func (s *sample) add(r report) bool {
	if r.level < s.level || s.byAddress[r.from] >= s.roomPerAddress() || len(s.taken) == mostTaken {
		return false
	}
	if s.byAddress == nil {
		s.byAddress = map[address]int{}
	}
	s.byAddress[r.from]++
	if s.taken = append(s.taken, r); len(s.taken) == mostTaken && s.level < topLevel {
		s.raise()
	}
	return true
}

func (s *sample) raise() {
	earlier := slices.Clone(s.taken)
	s.level, s.taken = s.level+1, s.taken[:0]
	clear(s.byAddress)
	for _, r := range earlier {
		s.add(r)
	}
}

func (s *sample) estimate() (all, byPlayers uint32) {
	for _, r := range s.taken {
		if r.byPlayer {
			byPlayers++
		}
	}
	return uint32(len(s.taken)) << s.level, byPlayers << s.level
}
