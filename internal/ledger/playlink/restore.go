package playlink

import "github.com/tombola-live/tombola/internal/ledger/playlist"

// RecentUsage gives each channel's newest hours, as far as this node has applied the logs.
func (s *Server) RecentUsage(each func(channel string, total playlist.Usage)) {
	for _, g := range s.groups {
		g.mu.Lock()
		histories := g.machine.Histories()
		g.mu.Unlock()
		for channel, history := range histories {
			for _, total := range history.Recent() {
				each(channel, total)
			}
		}
	}
}

// MachineOf returns that of a channel's group. It is only for a server without a node, as in a restore.
func (s *Server) MachineOf(channel string) *playlist.Machine {
	return s.groups[groupOf(channel, len(s.groups))].machine
}
