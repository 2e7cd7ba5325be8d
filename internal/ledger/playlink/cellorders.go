package playlink

import (
	"maps"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// CellOrders returns those that this node's replicas hold, by channel.
func (s *Server) CellOrders() map[string][]playlist.CellOrder {
	held := map[string][]playlist.CellOrder{}
	for _, g := range s.groups {
		g.mu.Lock()
		maps.Copy(held, g.machine.CellOrders())
		g.mu.Unlock()
	}
	return held
}
