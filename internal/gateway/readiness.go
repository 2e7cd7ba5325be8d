package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// Silence is counted in ticks, so that a gateway that wakes from a pause does not take it for an outage.
const (
	silenceTick = 100 * time.Millisecond
	// quietTicks covers four reads of the money group.
	quietTicks = int64(time.Second / silenceTick)
	// peerTicks comes on top of the second that a ping may take to show a peer's silence.
	peerTicks = int64(500 * time.Millisecond / silenceTick)
	// outageTicks outlasts an election.
	outageTicks = int64(2500 * time.Millisecond / silenceTick)
)

// countSilence times how long the money group, the other gateways and the workers have not answered.
func (g *gateway) countSilence(ctx context.Context) {
	pace.Repeat(ctx, silenceTick, func() {
		g.moneySilence.Add(1)
		g.callRoll()
		if g.peerSilence.Add(1); g.segmentStore.InTouch() {
			g.peerSilence.Store(0)
		}
	})
}

// readiness is quick to show trouble, even that of an election. A gateway that is stopping is ready for nothing.
func (g *gateway) readiness() vitals.Readiness {
	if g.draining.Load() {
		return vitals.Readiness{}
	}
	return vitals.Readiness{
		Money: g.moneySilence.Load() <= quietTicks, Groups: g.playlists.InTouch(),
		Copy: g.peerSilence.Load() == 0, Workers: g.hearsWorkers(), Headroom: int(g.headroom.Load()),
	}
}

// cannotStart says why a channel's segment should not be bought now. A refusal costs nothing, so it comes early.
func (g *gateway) cannotStart(channel string) error { return g.outage(channel, quietTicks, peerTicks) }

// cannotList says why renditions that were bought could not be listed now, if the cause has outlasted an election.
func (g *gateway) cannotList(channel string) error {
	return g.outage(channel, outageTicks, outageTicks)
}

func (g *gateway) outage(channel string, moneyLimit, peerLimit int64) error {
	switch {
	case g.playlists.Down(channel):
		return passing(playlink.ErrUnavailable)
	case g.moneySilence.Load() > moneyLimit:
		return fmt.Errorf("%w: it cannot reach the ledger's money group", ingest.ErrUnavailable)
	case g.peerSilence.Load() > peerLimit || !g.segmentStore.CanHold():
		return fmt.Errorf("%w: %w", ingest.ErrUnavailable, segmentstore.ErrNoCopy)
	}
	return nil
}
