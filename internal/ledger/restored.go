package ledger

import (
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// lastRestore returns playlink.Server.LastRestore. Until its money group has served, a node may be replaying the log from before a restore.
func (s *service) lastRestore() func() *playlink.Restore {
	hasServed := false
	return func() *playlink.Restore {
		hasServed = hasServed || s.node.Status(moneyGroup).Serving
		dates := s.machine.Dates()
		if !hasServed || !dates.Settled {
			return nil
		}
		return &playlink.Restore{Restored: playlist.Restored{Epoch: dates.Restored, Founded: dates.Founded}, Leaps: dates.PlaylistsLeap}
	}
}
