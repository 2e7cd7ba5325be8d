package e2e

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// The first gateway wakes with unsampled outputs in hand, while the second is still checking its own.
func TestGatewayThatWasTakenOverListsNothingUnchecked(t *testing.T) {
	t.Parallel()
	n, g := startWithHeldEngine(t)
	first, second := n.Gateways[0], n.Gateways[1]
	b := n.broadcaster("taken", second)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)

	seg, early := b.next(), g.hold(b.channel)
	atFirst, atSecond := make(chan *segment, 1), make(chan *segment, 1)
	go func() { atFirst <- seg.pushTo(t, b.via(first)) }()
	<-early.reached
	// A check can reach its engine before the attempt that it checks. The gateway would then wake with no outputs to list.
	eventually(t, "the whole ladder to be held", func() bool { return int(early.renditions.Load()) >= len(proof.DefaultLadder()) })
	first.Pause()
	checks := n.attempts(second, "check")
	late := g.holdExcept(b.channel, first.Name) // A check that the first has sent may not have reached its engine yet.
	go func() { atSecond <- seg.pushTo(t, b.via(second)) }()
	eventually(t, "the second gateway takes over", func() bool { return n.attempts(second, "check") > checks })

	early.open()
	first.Resume()
	eventually(t, "the first gateway's listing is answered", func() bool {
		_, metrics := httpGet(t, first.OpsURL()+"/metrics")
		return len(atFirst) > 0 || !bytes.Contains(metrics, []byte("\ntombola_playlist_taken_over_total 0\n"))
	})
	late.open()
	answer := <-atSecond
	require.Equal(t, push.Listed, answer.outcome)
	require.Equal(t, second.Name, n.viewer(b.channel).confirm(answer)[seg.Position].Gateway.Name)
	<-atFirst
}

func TestSegmentOutlivesTheGatewayThatTookItOver(t *testing.T) {
	t.Parallel()
	n, g := startWithHeldEngine(t)
	first, second := n.Gateways[0], n.Gateways[1]
	b := n.broadcaster("twice", second)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)

	seg, held := b.next(), g.hold(b.channel)
	atFirst, atSecond := make(chan *segment, 1), make(chan *segment, 1)
	go func() { atFirst <- seg.pushTo(t, b.via(first)) }()
	<-held.reached
	first.Pause()
	checks, bought := n.attempts(second, "check"), n.attempts(second, "first")
	go func() { atSecond <- seg.pushTo(t, b.via(second)) }()
	eventually(t, "the second gateway takes over", func() bool {
		return n.attempts(second, "check") > checks && n.attempts(second, "first") > bought
	})
	second.Kill()
	held.open()
	first.Resume()

	answer := <-atFirst
	require.Equal(t, push.Listed, answer.outcome, "%s", answer)
	require.NoError(t, cluster.Start(bounded(t), second))
	require.Equal(t, first.Name, n.viewer(b.channel).confirm(answer)[seg.Position].Gateway.Name)
	<-atSecond
}

// One worker's output fails its check, and the gateway dies before the referee has ruled. At the next, both workers give those bytes.
func TestBytesThatFailedACheckAreNotListedThroughColluders(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3, Workers: 2, Rules: checkingAll(), Settings: map[cluster.Role]cluster.Settings{cluster.Referee: {"slots": 256}}})
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	first, second := n.Gateways[0], n.Gateways[1]
	cheat, referee := wrongEngine{honest, new(atomic.Int64)}, stuckEngine{honest, first.Name, t.Context().Done()}
	colluder := &repairedEngine{wrongEngine: cheat}
	colluder.repaired.Store(true)
	n.impersonate(n.Workers[0], func(cfg *worker.Config) { cfg.Engine = cheat })
	n.impersonate(n.Workers[1], func(cfg *worker.Config) { cfg.Engine = colluder })
	n.impersonate(n.Referees[0], func(cfg *worker.Config) { cfg.Engine = referee })
	eventually(t, "every link", func() bool {
		return !slices.ContainsFunc(n.Gateways, func(g *cluster.Node) bool { return n.metric(g, "workers")+n.metric(g, "referees") < 3 })
	})
	b := n.broadcaster("colluded", first)

	seg, atFirst := b.next(), make(chan *segment, 1)
	go func() { atFirst <- seg.pushTo(t, b.via(first)) }()
	eventually(t, "the playlist group hears of the dispute", func() bool { return n.metric(first, "disputes_recorded_total") > 0 })
	first.Kill()
	colluder.repaired.Store(false)

	answer := seg.pushTo(t, b.via(second))
	require.Equal(t, push.Listed, answer.outcome, "%s", answer)
	require.NoError(t, cluster.Start(bounded(t), first))
	for _, receipt := range n.viewer(b.channel).confirm(answer)[seg.Position].Receipts {
		require.Equal(t, n.Referees[0].Key, receipt.Worker, "%s was listed on the colluders' word", receipt.Job.Profile.Name)
	}
	<-atFirst
}

// A stuckEngine finishes none of one gateway's jobs before the end.
type stuckEngine struct {
	engine.Engine
	gateway string
	end     <-chan struct{}
}

func (e stuckEngine) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) {
		if worker.OfferOf(renditions[0].Ctx).Gateway == e.gateway {
			<-e.end
		}
		engine.StartWhole(e.Engine, source, renditions)
	})
}
