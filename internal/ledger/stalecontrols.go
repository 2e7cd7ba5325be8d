package ledger

import (
	"context"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// resetEvery leaves a batch of resets the time to commit.
const resetEvery = 100 * time.Millisecond

// resetControls replaces the controls that a restore of the money group, or a lost cell's archive, has made stale.
func (s *service) resetControls(ctx context.Context) {
	pace.Repeat(ctx, resetEvery, func() {
		dates := s.machine.Dates()
		if dates.Settled && (!s.isOwnCell() || s.machine.MirrorHas(s.machine.Stats().Life, 0)) {
			s.playlists.ResetControls(dates.Restored, s.cell.ControlOf)
		}
	})
}

// awaitResets returns once the playlist groups know of the last restore, and have no stale control.
func (s *service) awaitResets(ctx context.Context) error {
	for s.isOwnCell() && !s.playlists.ResetControls(s.machine.Dates().Restored, nil) {
		if !pace.Sleep(ctx, controlPoll) {
			return fmt.Errorf("the playlist groups have not taken up the catalog yet: %w", ctx.Err())
		}
	}
	return nil
}
