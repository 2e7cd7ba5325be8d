package playlink

import "time"

// TrimForgotten drops the entries that only feeds still have, if they are older than an age.
func (s *Server) TrimForgotten(age func(channel string) time.Duration) {
	for _, g := range s.groups {
		g.mu.Lock()
		g.machine.TrimForgotten(age)
		g.mu.Unlock()
	}
}
