package playlink

import (
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

// holdWindows keeps reconnect windows open, in the groups that this node leads, for senders that may be back.
func (s *Server) holdWindows() {
	anyGateway := s.hearsAGateway()
	for _, g := range s.groups {
		if leadingTerm(s.node.Status(g.id)) == 0 {
			continue
		}
		g.mu.Lock()
		channels := g.roster.WindowsToHold(time.Now(), g.machine, anyGateway)
		g.mu.Unlock()
		for _, channel := range channels {
			g.proposer.submit(caller{}, &pb.Command{Channel: channel, Op: &pb.Command_HoldWindow{HoldWindow: new(pb.HoldWindow)}})
		}
	}
}

func (s *Server) hearsAGateway() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, links := range s.byClock {
		for _, l := range links {
			if !s.givesUp(l) {
				return true
			}
		}
	}
	return false
}
