package lifeline

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	redialEvery = 250 * time.Millisecond
	// A node that gave no proof is asked again after noProofPause, since it may have been upgraded.
	noProofPause = 10 * time.Second
	// A port must refuse at least once in refusalLasts. That is too short for a ledger to start, and confirm a change without this gateway.
	refusalLasts = 3 * time.Second
)

// A Watch keeps a lifeline to each node of the network file. It is safe for concurrent use.
type Watch struct {
	addresses func() []string
	hold      func(ctx context.Context, address string, connected func()) error

	mu    sync.Mutex
	nodes map[string]*node
}

type node struct {
	stop context.CancelFunc
	// exit is nil unless the node has exited.
	exit atomic.Pointer[exit]
}

// An exit says when a node closed its lifeline, and when its port last refused another.
type exit struct{ closed, refused time.Time }

// NewWatch returns one that dials nobody until it is run.
func NewWatch(network *identity.Network, id *identity.Identity) *Watch {
	config := id.ClientTLS(network.Key, proof.RoleLedger, "http/1.1")
	return &Watch{addresses: network.Nodes, nodes: map[string]*node{}, hold: func(ctx context.Context, address string, connected func()) error {
		return hold(ctx, address, config, connected)
	}}
}

// Run follows the network file until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	w.update(ctx)
	pace.Repeat(ctx, time.Second, func() { w.update(ctx) })
}

func (w *Watch) update(ctx context.Context) {
	addresses := w.addresses()
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.nodes, func(address string, n *node) bool {
		removed := !slices.Contains(addresses, address)
		if removed {
			n.stop()
		}
		return removed
	})
	for _, address := range addresses {
		if w.nodes[address] == nil {
			listed, stop := context.WithCancel(ctx)
			w.nodes[address] = &node{stop: stop}
			go w.follow(listed, address, w.nodes[address])
		}
	}
}

func (w *Watch) follow(ctx context.Context, address string, n *node) {
	var last exit
	for {
		pause := redialEvery
		switch err := w.hold(ctx, address, func() { n.exit.Store(nil) }); {
		case err == nil:
			last = exit{time.Now(), time.Now()}
		case errors.Is(err, syscall.ECONNREFUSED) && time.Since(last.refused) < refusalLasts:
			last.refused = time.Now()
			n.exit.Store(new(last))
		case errors.Is(err, errNoProof):
			pause = noProofPause
		}
		if !pace.Sleep(ctx, pause) {
			return
		}
	}
}

// DownSince returns since when so many nodes have exited that the rest are no majority.
func (w *Watch) DownSince() (since time.Time, down bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var exits []time.Time
	for _, n := range w.nodes {
		if e := n.exit.Load(); e != nil && time.Since(e.refused) < refusalLasts {
			exits = append(exits, e.closed)
		}
	}
	spare := (len(w.nodes) - 1) / 2
	if len(exits) <= spare {
		return time.Time{}, false
	}
	slices.SortFunc(exits, time.Time.Compare)
	return exits[spare], true
}
