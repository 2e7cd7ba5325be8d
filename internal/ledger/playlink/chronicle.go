package playlink

import v1 "github.com/tombola-live/tombola/api/tombola/v1"

// Chronicle has tell hear when each broadcast begins, has a gap, and ends. It must be quick.
// keep is called before each snapshot is written, since no replay of the log tells again what came before that.
func (s *Server) Chronicle(tell func(*v1.BroadcastRecord), keep func()) {
	for _, g := range s.groups {
		g.mu.Lock()
		g.chronicle, g.keepChronicle = tell, keep
		g.watchBroadcasts()
		g.mu.Unlock()
	}
}

func (g *hosted) watchBroadcasts() {
	if g.chronicle != nil {
		g.machine.Chronicle(g.chronicle)
	}
}
