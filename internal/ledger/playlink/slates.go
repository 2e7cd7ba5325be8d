package playlink

import (
	"context"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// SlateOrders asks a group's leader which slates this gateway should make now. It returns none if there is no answer in time.
func (c *Client) SlateOrders(ctx context.Context, group int) []*pb.SlateOrder {
	g := c.groups[group]
	leader := g.following.Load()
	if leader == nil || g.slateless.Load() {
		return nil
	}
	answers := make(chan *pb.AirStatuses, 1)
	defer c.sendReports(g, leader.conn, &pb.EncoderReports{SlateMaker: c.clock}, answers)()
	answer, _ := gatherStatuses(ctx, answers, 1)
	return answer.Slates
}

// findSlateless notes the groups that gateways need not ask for slate orders.
func (s *Server) findSlateless() {
	slateless := make([]byte, len(s.groups))
	for i, g := range s.groups {
		if leadingTerm(s.node.Status(g.id)) != 0 && !g.hasSlates() {
			slateless[i] = 1
		}
	}
	s.slateless.Store(&slateless)
}

func (g *hosted) hasSlates() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.machine.HasSlates()
}

// AddSlate lists a slate. With no renditions, it only tells the group of the settings.
// If it returns cues, it has listed nothing, and the slate must be offered again with those.
func (c *Client) AddSlate(ctx context.Context, source *proof.Source, digest proof.Hash, listing playview.Listing, until playview.Time, settings playlist.ReconnectSettings) ([]proof.Cue, error) {
	cmd := c.command(source.Channel, time.Now())
	cmd.Op = &pb.Command_AddSlate{AddSlate: &pb.AddSlate{
		Segment: &pb.Segment{Broadcast: source.Broadcast, Position: uint64(source.Position), Digest: digest[:], DurationMs: source.DurationMs, Discontinuity: source.Discontinuity},
		Listing: listing.Proto(), Until: uint64(until), Reconnect: settings.Proto(),
	}}
	result, err := c.call(ctx, cmd)
	return result.Cues, err
}

// vouchForSlate looks again, since the gateway may have been paused since it got its order.
func (g *hosted) vouchForSlate(cmd *pb.Command) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.roster.SenderIsGone(time.Now(), g.machine, cmd.Channel) {
		return 0
	}
	return cmd.Clock
}
