package connlimit

import (
	"encoding/binary"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/tombola-live/tombola/internal/transport/tcp"
)

// Once strangers dial faster than a process accepts, the kernel's queue is full, and drops everybody's SYN. So origins that
// have proved a name get a queue of their own on the same port. See journal/bugs/viewers/senders-cannot-connect-in-a-flood.md.

// mostSteered is for each of two generations. Their program fits the 20 KiB that older kernels allow.
const mostSteered = 1000

// tagMask keeps a comparison with a tag to one instruction.
const tagMask = 1<<31 - 1

// Listen opens a TCP port that can have TrustedQueues.
func Listen(address string) (net.Listener, error) {
	return tcp.Listen(listenConfig(), address)
}

func listenConfig() *net.ListenConfig {
	config := new(net.ListenConfig)
	config.SetMultipathTCP(false) // Such a socket takes no program.
	return config
}

// A steering has the tags of the origins that were trusted last.
type steering struct {
	mu sync.Mutex
	// tags has two generations, the newer first. changes counts those that were added.
	tags    [2]map[uint32]bool
	changes uint64
}

// tagOf folds an origin as the kernel's program does.
func tagOf(origin string) uint32 {
	if block, err := netip.ParsePrefix(origin); err == nil {
		bytes := block.Addr().As16()
		return (binary.BigEndian.Uint32(bytes[:]) ^ binary.BigEndian.Uint32(bytes[4:])) & tagMask
	}
	address, _ := netip.ParseAddr(origin) // Any other origin has the tag 0.
	bytes := address.As16()
	return binary.BigEndian.Uint32(bytes[12:]) & tagMask
}

func (s *steering) add(origin string) {
	tag := tagOf(origin)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tags[0][tag] {
		return
	}
	if s.tags[0] == nil || len(s.tags[0]) >= mostSteered {
		s.tags = [2]map[uint32]bool{{}, s.tags[0]}
	}
	s.tags[0][tag] = true
	s.changes++
}

// since returns no tags if they are as they were at that count of changes.
func (s *steering) since(seen uint64) (tags []uint32, changes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.changes == seen {
		return nil, seen
	}
	return slices.AppendSeq(slices.Collect(maps.Keys(s.tags[0])), maps.Keys(s.tags[1])), s.changes
}
