package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// A heldEngine is an engine that holds back the outputs of chosen channels.
type heldEngine struct {
	engine.Engine
	holds sync.Map // channel name → *hold
}

type hold struct {
	reached chan struct{}
	once    sync.Once
	opened  chan struct{}
	// renditions counts those that have reached it.
	renditions atomic.Int64
	// spared names a gateway whose work passes.
	spared string
}

// startWithHeldEngine starts a network in which nothing is transcoded but through a heldEngine.
func startWithHeldEngine(t *testing.T) (*network, *heldEngine) {
	return withHeldEngine(startNetwork(t, cluster.Spec{Gateways: 3, Referees: -1, Settings: map[cluster.Role]cluster.Settings{cluster.Worker: {"slots": 256}}}))
}

// withHeldEngine gives a network's workers a heldEngine, and its referees too, since a spot check would make a rendition past the hold.
func withHeldEngine(n *network) (*network, *heldEngine) {
	engine, err := engine.New(n.Network)
	require.NoError(n.t, err)
	g := &heldEngine{Engine: engine}
	for _, w := range slices.Concat(n.Workers, n.Referees) {
		n.impersonate(w, func(cfg *worker.Config) { cfg.Engine = g })
	}
	return n, g
}

func (g *heldEngine) hold(channel string) *hold { return g.holdExcept(channel, "") }

func (g *heldEngine) holdExcept(channel, gateway string) *hold {
	h := &hold{reached: make(chan struct{}), opened: make(chan struct{}), spared: gateway}
	g.holds.Store(channel, h)
	return h
}

func (h *hold) open() { close(h.opened) }

func (g *heldEngine) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) { g.transcode(source, renditions) })
}

func (g *heldEngine) transcode(source *validate.Expectation, renditions []engine.Rendition) {
	offer := worker.OfferOf(renditions[0].Ctx)
	if held, ok := g.holds.Load(offer.Header.Channel); ok && offer.Gateway != held.(*hold).spared {
		h := held.(*hold)
		h.renditions.Add(int64(len(renditions)))
		h.once.Do(func() { close(h.reached) })
		<-h.opened
	}
	engine.StartWhole(g.Engine, source, renditions)
}

// A straggler is a channel whose second segment is with workers that hold its outputs back.
type straggler struct {
	*broadcaster
	*hold
	// The segment was ingested between the two.
	earliest, latest time.Time
	answer           chan *segment
}

// startStragglers calls started for each in turn. Workers that hold outputs back for long get no more work, so on
// a slow machine a later one waits for the first ones' ends, or gets no worker at all. The first always has one.
func startStragglers(n *network, g *heldEngine, count int, gateway *cluster.Node, started ...func(int, *straggler)) []*straggler {
	all := make([]*straggler, count)
	for i := range all {
		b := n.broadcaster(fmt.Sprint(gateway.Name, "-", i), gateway)
		require.Equal(n.t, push.Listed, b.push(b.next()).outcome)
		all[i] = &straggler{broadcaster: b, answer: make(chan *segment, 1)}
	}
	for i, s := range all {
		s.hold, s.earliest = g.hold(s.channel), time.Now()
		go func() { s.answer <- s.push(s.next()) }()
		select {
		case <-s.reached:
		case answer := <-s.answer:
			require.NotZero(n.t, i, "no worker was given %s", answer)
			s.answer <- answer
		}
		s.latest = time.Now()
		for _, tell := range started {
			tell(i, s)
		}
	}
	return all
}

func TestResultIsListedJustBeforeSixSecondsAndNeverJustAfter(t *testing.T) {
	t.Parallel()
	n, g := startWithHeldEngine(t)
	// The early one and the late one are each the first at a gateway. The rest may go either way, so long as everyone is told the same.
	halves := together([]int{0, 1}, func(half int) []*straggler {
		return startStragglers(n, g, 7, n.Gateways[half], func(i int, s *straggler) {
			near := 2*(i-1) + half
			at := s.earliest.Add(deadline - time.Duration(near*near)*time.Millisecond/2)
			if i == 0 {
				at = []time.Time{s.earliest.Add(deadline - 500*time.Millisecond), s.latest.Add(deadline + 10*time.Millisecond)}[half]
			}
			time.AfterFunc(time.Until(at), s.open)
		})
	})
	stragglers, early, late := slices.Concat(halves...), halves[0][0], halves[1][0]
	viewers := make([]*viewer, len(stragglers))
	for i, s := range stragglers {
		viewers[i] = n.viewer(s.channel)
		viewers[i].alternate(n.Gateways, nil)
	}

	for i, s := range stragglers {
		answer := <-s.answer
		require.NoError(t, answer.err)
		viewers[i].confirm(s.answers()...)
		if s == early || s == late {
			require.Equal(t, s == late, answer.outcome == push.Gap, "%s", answer)
		}
	}
}

func TestGatewayThatWakesWithFinishedRenditionsFillsNoGap(t *testing.T) {
	t.Parallel()
	// After the shorter pause the gateway has given up on nothing, and only the playlist's group can refuse it.
	for _, pause := range []time.Duration{deadline + 100*time.Millisecond, 15 * time.Second} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			n, g := startWithHeldEngine(t)
			sleeper, others := n.Gateways[0], n.Gateways[1:]
			mover := n.broadcaster("mover", n.Gateways...)
			stopMover := mover.stream()
			stragglers := startStragglers(n, g, 6, sleeper)

			sleeper.Pause()
			wake := time.After(pause)
			var viewers []*viewer
			for _, s := range stragglers {
				s.open()
				v := n.viewer(s.channel)
				v.alternate(others, nil)
				viewers = append(viewers, v)
			}
			<-wake
			sleeper.Resume()

			for i, s := range stragglers {
				held := <-s.answer
				require.NotContains(t, []push.Outcome{push.Listed, push.Partial}, held.outcome)
				require.Equal(t, push.Listed, s.push(s.next()).outcome, "the gateway works again")
				require.NotContains(t, viewers[i].confirm(s.answers()...), held.Position)
			}
			stopMover()
			mover.requireAllListed()
			n.viewer(mover.channel).confirm(mover.answers()...)
		})
	}
}

func TestSegmentAgesInTheSocketOfAGatewayThatItsSenderNeverMet(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	b, outsider := n.broadcaster("stale", n.Gateways[0]), n.Gateways[1]
	// The pause is too short for the gateway's view of the ledger to go stale, which would also stop the segment.
	const pause = 2500 * time.Millisecond
	s := b.next()
	outsider.Pause()
	time.AfterFunc(pause+100*time.Millisecond, outsider.Resume)
	_, _ = b.via(outsider).Send(t.Context(), &s.Source, s.data, time.Now().Add(pause-deadline))

	require.NotContains(t, n.viewer(b.channel).confirm(b.push(b.next())), s.Position)
}

func TestPlaylistGroupDownForTwentySecondsLeavesGapsAndGoesOn(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct{ do, undo func(*cluster.Node) }{
		"killed": {(*cluster.Node).Kill, func(node *cluster.Node) { require.NoError(t, node.Start()) }},
		"paused": {(*cluster.Node).Pause, (*cluster.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{})
			b, v := n.broadcaster("outage", n.Gateways...), n.viewer("outage")
			stop := b.stream()
			v.alternate(n.Gateways, nil)
			b.awaitListed(3)

			majority := n.Ledgers[:2]
			for _, node := range majority {
				fault.do(node)
			}
			down, end := time.Now(), time.After(20*time.Second)
			time.Sleep(time.Second)
			for _, g := range n.Gateways {
				_, err := v.get(g, "720p.m3u8?_HLS_msn=0")
				require.ErrorContains(t, err, "503", "a playlist that cannot be shown to be current")
				_, err = v.get(g, "720p.m3u8")
				require.ErrorIs(t, err, context.DeadlineExceeded, "a plain read of it waits")
			}
			<-end
			up := time.Now()
			for _, node := range majority {
				fault.undo(node)
			}
			b.awaitListed(3)
			stop()

			proofs, overdue := v.confirm(b.answers()...), 0
			for _, s := range b.answers() {
				if s.ingested.After(down) && s.ingested.Add(deadline).Before(up) {
					overdue++
					require.NotContains(t, proofs, s.Position, "%s", s)
				}
			}
			require.Positive(t, overdue)
		})
	}
}

func TestEncoderLosesNothingToAnOutageWellInsideTheDeadline(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	c, v := n.createChannel("direct"), n.viewer("direct")
	encodeClip(t, c.RTMPURL)
	awaitPlaylist(t, c.PlaylistURL, "240p", "a first segment", func(*m3u8.Media) bool { return true })
	v.await(n.Gateways[0], "240p", 2)

	// Two segments are cut during the outage, which outlasts the gateway's wait for an election.
	time.Sleep(1200 * time.Millisecond)
	for _, node := range n.Ledgers[:2] {
		node.Pause()
		time.AfterFunc(3800*time.Millisecond, node.Resume)
	}
	for _, e := range v.await(n.Gateways[1], "240p", 6) {
		require.False(t, e.gap || e.discontinuity, "%+v", e)
	}
}
