package identity

import (
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/proof"
)

const rereadAfter = time.Second

// addresses are the part of a network file that may change.
type addresses struct {
	Ledgers []string
	Cells   []Cell
}

// A networkFile follows the nodes of a file that staff replace while a program runs.
type networkFile struct {
	path string
	key  proof.Key

	mu      sync.Mutex
	last    addresses
	changed bool
	// read is when the last reading ended.
	read    time.Time
	reading bool
}

// Nodes returns the addresses of the ledger's nodes, or after OfCell of that cell's. They must not be changed.
// It never waits for the disk, so a change of the network file shows a moment after the first call that follows it by a second.
func (n *Network) Nodes() []string {
	now := n.current()
	if n.cell == 0 {
		return now.Ledgers
	}
	if at := slices.IndexFunc(now.Cells, func(c Cell) bool { return c.Number == n.cell }); at >= 0 {
		return now.Cells[at].Nodes
	}
	return nil
}

func (n *Network) current() addresses {
	f := n.file
	if f == nil {
		return addresses{n.Ledgers, n.Cells}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.reading && time.Since(f.read) >= rereadAfter {
		f.reading = true
		go f.reread()
	}
	if f.changed {
		return f.last
	}
	return addresses{n.Ledgers, n.Cells}
}

// reread passes over a file that is missing, half written, or another network's.
func (f *networkFile) reread() {
	now, err := LoadNetwork(f.path)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reading, f.read = false, time.Now()
	if err == nil && now.Key == f.key && len(now.Ledgers) > 0 && !reflect.DeepEqual(now.file.last, f.last) {
		f.last, f.changed = now.file.last, true
		slog.Info("the network file names other ledger nodes", "ledgers", f.last.Ledgers, "cells", f.last.Cells)
	}
}
