package identity

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/proof"
)

const rereadAfter = time.Second

// A networkFile follows the ledger nodes of a file that staff replace while a program runs.
type networkFile struct {
	path string
	key  proof.Key

	mu      sync.Mutex
	ledgers []string
	changed bool
	// read is when the last reading ended.
	read    time.Time
	reading bool
}

// Nodes returns the addresses of the ledger nodes, which must not be changed. It never waits for the disk, so
// a change of the network file shows a moment after the first call that follows it by a second.
func (n *Network) Nodes() []string {
	f := n.file
	if f == nil {
		return n.Ledgers
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.reading && time.Since(f.read) >= rereadAfter {
		f.reading = true
		go f.reread()
	}
	if f.changed {
		return f.ledgers
	}
	return n.Ledgers
}

// reread passes over a file that is missing, half written, or another network's.
func (f *networkFile) reread() {
	now, err := LoadNetwork(f.path)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reading, f.read = false, time.Now()
	if err == nil && now.Key == f.key && len(now.Ledgers) > 0 && !slices.Equal(now.Ledgers, f.ledgers) {
		f.ledgers, f.changed = now.Ledgers, true
		slog.Info("the network file names other ledger nodes", "ledgers", f.ledgers)
	}
}
