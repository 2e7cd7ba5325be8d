package gateway

import (
	"context"
	"fmt"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/restreamer"
	"github.com/tombola-live/tombola/internal/restream"
)

// openRestreams lets the gateway send channels on to other services.
func (g *gateway) openRestreams() error {
	guard, err := restreamer.NewGuard(g.config.RestreamNetworks)
	if err != nil {
		return fmt.Errorf("gateway.restream_networks: %w", err)
	}
	g.restreams = restreamer.New(restreamer.Config{
		Gateway: g.id.Certificate.Name, Playlists: g.Playlists, Store: g.Store, Registry: g.Registry, Memory: g.memory, Guard: guard,
		Draining: func() bool { return g.Peers.Draining() }, Announce: g.Events.RestreamChanged,
		CutOff: func(channel string) bool { return !g.Peers.Allows(health.KeepRestreams, channel) },
	})
	g.OnSourceHeld, g.Channels.AskRestreams = g.restreams.Listed, g.describeRestreams
	return nil
}

// describeRestreams returns a channel's, wherever they are sent from.
func (g *gateway) describeRestreams(name string) (all []vitals.Restream) {
	channel := g.Registry.Channel(name)
	if _, elsewhere := g.Registry.Elsewhere(name); elsewhere || channel == nil || len(channel.Restreams) == 0 {
		return nil
	}
	var questions []*pb.RestreamLease
	for _, r := range channel.Restreams {
		questions = append(questions, &pb.RestreamLease{Channel: name, Id: r.Id})
	}
	leases := g.Playlists.LeaseRestreams(context.Background(), questions)
	for _, r := range channel.Restreams {
		one := vitals.Restream{ID: r.Id, Server: r.Server, State: restream.Unknown}
		if i := slices.IndexFunc(leases, func(l *pb.RestreamLease) bool { return l.Id == r.Id }); i >= 0 && !leases[i].Unsure {
			one.State, one.Cause, one.Gateway = restream.State(leases[i].State), restream.Cause(leases[i].Cause), leases[i].Gateway
		}
		if one.Detail = one.Cause.Error(); one.State == "" {
			one.State = restream.Idle
		}
		all = append(all, one)
	}
	return all
}
