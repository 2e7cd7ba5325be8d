package ledger

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/raft/core"
)

// leaderWait outlasts an election.
const leaderWait = time.Second

// A leaderWatch wakes the calls that wait for a leader. They can be thousands, so they do not each look for themselves.
type leaderWatch struct {
	mu sync.Mutex
	// changed is nil while nobody waits.
	changed chan struct{}
}

// watchLeader returns a channel that is closed once this node knows of another leader than now, or after leaderWait.
func (s *service) watchLeader(g raft.GroupID) <-chan struct{} {
	w := &s.leaderWatches[g]
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.changed == nil {
		w.changed = make(chan struct{})
		go func(was raft.Status, began time.Time) {
			for s.node.Status(g) == was && time.Since(began) < leaderWait {
				time.Sleep(core.TickInterval)
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			close(w.changed)
			w.changed = nil
		}(s.node.Status(g), time.Now())
	}
	return w.changed
}

// awaitLeader holds a repeated call while this node could only say "no leader", or name one that has not answered the caller.
// Callers would otherwise spin through the nodes just when those have an election to hold, or are short of CPU.
func (s *service) awaitLeader(ctx context.Context, g raft.GroupID, header http.Header) {
	if len(header.Values(client.SilentHeader)) == 0 {
		return
	}
	silent := strings.Fields(header.Get(client.SilentHeader))
	ctx, cancel := context.WithTimeout(ctx, leaderWait)
	defer cancel()
	for ctx.Err() == nil {
		changed, status := s.watchLeader(g), s.node.Status(g)
		if status.Leading || status.Leader.Name != "" && status.Leader.Name != s.name && !slices.Contains(silent, status.Leader.Address) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
