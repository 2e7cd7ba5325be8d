package e2e

import (
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// A turncoat is honest until it turns, and then cheats one gateway. The others can learn of it only from the ledger.
type turncoat struct {
	wrongEngine
	victim atomic.Pointer[string]
}

func (e *turncoat) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) { e.transcode(source, renditions) })
}

func (e *turncoat) transcode(source *validate.Expectation, renditions []engine.Rendition) {
	if offer, victim := worker.OfferOf(renditions[0].Ctx), e.victim.Load(); victim != nil && offer.Gateway == *victim {
		engine.StartWhole(e.wrongEngine, source, renditions)
	} else {
		engine.StartWhole(e.Engine, source, renditions)
	}
}

func TestBanHoldsOnTenGatewaysThroughFaults(t *testing.T) {
	t.Parallel()
	const banWithin = 10 * time.Second
	// The relay knows two gateways by the key exchanges that they do not offer.
	marks := map[string][]string{"gateway-2": {"GODEBUG=tlsmlkem=0"}, "gateway-3": {"GODEBUG=tlssecpmlkem=0"}}
	relay := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool {
		return !slices.Contains(hello.SupportedCurves, tls.X25519MLKEM768) ||
			!slices.Contains(hello.SupportedCurves, tls.SecP256r1MLKEM768) && offers(hello, transport.CallProtocol)
	}}
	rules := money.DefaultRules()
	// All of the cheat's work is checked, so it is caught at once.
	rules.GatewaysPerWorker, rules.ProbationJobs = 10, 1_000_000
	n := startNetwork(t, cluster.Spec{Gateways: 10, Workers: 2, Rules: rules, Customize: func(node *cluster.Node) {
		if node.Env = marks[node.Name]; node.Role == cluster.Ledger {
			relay.front(node)
		}
	}})
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	cheat := &turncoat{wrongEngine: wrongEngine{honest, new(atomic.Int64)}}
	var lastOffer sync.Map // gateway name → time.Time
	n.impersonate(n.Workers[0], func(cfg *worker.Config) {
		cfg.Engine, cfg.Slots = cheat, 256
		cfg.WrapLink = tapLinks(func(o offer) { lastOffer.Store(o.Gateway, o.At) })
		cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return &deafLedger{Ledger: l} }
	})
	var broadcasters []*broadcaster
	var stops []func()
	for _, g := range n.Gateways {
		broadcasters = append(broadcasters, n.broadcaster(g.Name, g))
		stops = append(stops, broadcasters[g.Index].stream())
		eventually(t, g.Name+" to use the cheat", func() bool { _, used := lastOffer.Load(g.Name); return used })
	}

	// gateway-2 loses the whole ledger. gateway-3 loses only the money group, and saves its tickets
	// for later, so nothing but the age of its bans holds it back.
	cutOff, cutFromBans, paused, restarted := n.Gateways[1], n.Gateways[2], n.Gateways[3], n.Gateways[4]
	stops[cutFromBans.Index]()
	relay.cut.Store(true)
	paused.Pause()
	leader, turned := n.Node(n.moneyLeader()), time.Now()
	cheat.victim.Store(&n.Gateways[0].Name)
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	leader.Kill()
	restarted.Kill()

	time.Sleep(time.Until(turned.Add(banWithin)))
	require.NoError(t, restarted.Start())
	paused.Resume()
	broadcasters[cutFromBans.Index].stream()
	time.Sleep(4 * time.Second)
	stuck := []error{cutOff.Ready(t.Context()), cutFromBans.Ready(t.Context())}
	relay.cut.Store(false)
	for _, b := range broadcasters {
		b.awaitListed(1)
	}

	for _, g := range n.Gateways {
		last, _ := lastOffer.Load(g.Name)
		after := last.(time.Time).Sub(turned)
		t.Logf("the last job from %s came %v after the cheat turned", g.Name, after.Round(time.Millisecond))
		require.Less(t, after, banWithin, g.Name)
	}
	require.NotContains(t, stuck, nil, "both gateways were cut off")
	convictions := n.inspect().Convictions
	require.Len(t, convictions, 1)
	require.Equal(t, n.Workers[0].Key[:], convictions[0].Worker)
}
