package playlink

import (
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
)

// holdWindows keeps reconnect windows open, in the groups that this node leads, for senders that may be back or have never left.
func (s *Server) holdWindows() {
	anyGateway := s.hearsAGateway()
	for _, g := range s.groups {
		if leadingTerm(s.node.Status(g.id)) == 0 {
			continue
		}
		g.mu.Lock()
		mayBeBack, stillSending := g.roster.WindowsToHold(time.Now(), g.machine, anyGateway), g.roster.StillSending(time.Now(), g.machine)
		g.mu.Unlock()
		g.hold(mayBeBack, new(pb.HoldWindow))
		g.hold(stillSending, &pb.HoldWindow{StillSending: true})
	}
}

func (g *hosted) hold(channels []string, why *pb.HoldWindow) {
	for _, channel := range channels {
		g.proposer.submit(caller{}, &pb.Command{Channel: channel, Op: &pb.Command_HoldWindow{HoldWindow: why}})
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
