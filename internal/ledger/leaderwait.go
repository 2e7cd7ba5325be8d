package ledger

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/raft/core"
)

// leaderWait outlasts an election.
const leaderWait = time.Second

// awaitLeader holds a repeated call while this node could only say "no leader", or name one that has not answered the caller.
// Callers would otherwise spin through the nodes just when those have an election to hold, or are short of CPU.
func (s *service) awaitLeader(ctx context.Context, header http.Header) {
	if len(header.Values(client.SilentHeader)) == 0 {
		return
	}
	silent := strings.Fields(header.Get(client.SilentHeader))
	for began := time.Now(); time.Since(began) < leaderWait; {
		status := s.node.Status(moneyGroup)
		another := status.Leader.Name != "" && status.Leader.Name != s.name && !slices.Contains(silent, status.Leader.Address)
		if status.Leading || another || !pace.Sleep(ctx, pace.Until(core.TickInterval)) {
			return
		}
	}
}
