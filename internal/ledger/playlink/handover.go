package playlink

import (
	"context"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// Release has a channel's group give it up, and returns what its next cell needs. It fails on a node that does not lead that group.
// released is false if the channel has been on air too lately, or a later move has replaced this one.
func (s *Server) Release(ctx context.Context, channel string, epoch uint32) (handover []byte, released bool, err error) {
	err = s.commitIfOwed(ctx, &pb.Command{Channel: channel, Op: &pb.Command_Release{Release: &pb.Release{Epoch: epoch}}}, func(m *playlist.Machine) bool {
		if last, gone := m.HasReleased(channel); gone && last == epoch {
			handover, released = m.Handover(channel), true
		}
		return m.MayRelease(channel, epoch)
	})
	return handover, released, err
}

// Adopt returns once a channel's group has taken it over, by this move or a later one. It fails as Release does.
func (s *Server) Adopt(ctx context.Context, channel string, adopt *pb.Adopt) error {
	return s.commitIfOwed(ctx, &pb.Command{Channel: channel, Op: &pb.Command_Adopt{Adopt: adopt}}, func(m *playlist.Machine) bool {
		return m.MayAdopt(channel, adopt.Epoch)
	})
}

// HasReleased is the machine's, as far as this node has applied the log.
func (s *Server) HasReleased(channel string) (epoch uint32, released bool) {
	g := s.groups[groupOf(channel, len(s.groups))]
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.HasReleased(channel)
}

// HearDate takes the word on the date of a gateway that has no playlist link with this node.
func (s *Server) HearDate(gateway string, unixMs int64) { s.calendar.hear(gateway, unixMs) }

// DateVerdict is that word. It is 0 until the gateway has heard enough nodes to outvote its own clock.
func (c *Client) DateVerdict() int64 { return c.calendar.verdict(len(c.network.Nodes())) }
