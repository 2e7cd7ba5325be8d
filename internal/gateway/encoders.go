package gateway

import (
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ingest/gatelink"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// holdEncoders makes the gateway an ingest process for its own RTMP and SRT ports.
func (g *gateway) holdEncoders() {
	g.gateways = gatelink.NewClient(g.Network.Key, g.id)
	g.encoders = ingest.NewServerWithin(g.gateways, g.memory.View())
	g.encoders.Memory.Reclaim = g.encoders.MakeRoom
	g.encoders.Troubles, g.encoders.Slept = g.intake.Troubles, g.intake.Slept
	g.encoders.Successors, g.encoders.ReportEncoders = g.Peers, g.gateways.ReportEncoders
	g.encoders.Keeper, g.encoders.Sound = g.gateways, new(engine.SoundConverter)
}

// routeEncoders has the channels of those ports use this gateway while it can serve them, and otherwise any other.
func (g *gateway) routeEncoders() {
	own := gatelink.Target{Name: g.id.Certificate.Name, Address: g.config.Link, URL: g.config.URL, Cell: g.config.Cell, Near: true}
	targets := []gatelink.Target{own}
	for _, other := range g.Registry.AllGateways() {
		if other.GetName() != own.Name {
			targets = append(targets, gatelink.Target{Name: other.GetName(), Address: other.GetLinkAddress(), URL: other.GetUrl(), Cell: other.GetCell()})
		}
	}
	g.gateways.SetGateways(targets)
}

// dropPinnedSenders is called while this gateway admits the senders of some channels no more. It drops those that can move only by
// dialling again: uploaders, and the encoders at its own ports if it reaches no gateway to pass their streams to.
func (g *gateway) dropPinnedSenders() {
	g.intake.StopBroadcasts(func(channel string) error { return g.Peers.Refusal(health.Admit, channel) })
	g.encoders.StopBroadcasts(func(channel string) error { return g.Peers.Refusal(health.KeepEncoders, channel) })
}

// withIngestLink adds to the link port's handler the requests of ingest processes.
func (g *gateway) withIngestLink(next http.Handler) http.Handler {
	link := gatelink.Server{Name: g.id.Certificate.Name, Gateway: &g.Pipeline, Intake: g.intake, Health: g.Peers.Health, CheckCell: g.CheckCell}
	link.OnCheckIn = func(name string, c gatelink.CheckIn) {
		g.Channels.Ingests.NoteCheckIn(vitals.Ingest{Name: name, Location: c.Location, Run: c.Run, Encoders: c.Encoders}, time.Duration(c.SleptMs)*time.Millisecond)
	}
	link.OnSegment = g.Channels.Ingests.NoteSegment
	return link.Handler(next)
}
