package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A hookedEngine calls a function when it has a whole source, before it makes anything.
type hookedEngine struct {
	engine.Engine
	hook func()
}

func (e hookedEngine) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) {
		e.hook()
		engine.StartWhole(e.Engine, source, renditions)
	})
}

// The gateway's listing is held up on its way to the playlist group, while the money group convicts a worker that it names.
func TestAListingThatWaitsWhileItsMakerIsConvictedDoesNotCommit(t *testing.T) {
	t.Parallel()
	n, r := startWithCuttableGateway(t, "tombola-playlist/")
	g, maker := n.Gateways[0], n.Workers[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	var armed atomic.Bool
	holding := make(chan struct{})
	for _, other := range n.Workers[1:] {
		other.Kill()
	}
	n.impersonate(maker, func(cfg *worker.Config) {
		cfg.Engine = hookedEngine{honest, func() {
			if armed.Swap(false) {
				time.Sleep(50 * time.Millisecond) // The position is opened first.
				r.hold.Lock()
				close(holding)
			}
		}}
	})
	b := n.broadcaster("stale", g)
	var receipt proof.Receipt
	eventually(t, "a receipt of the worker", func() bool { // A job that was checked can have the referee's.
		receipt = n.requireListed(b.push(b.next())).Receipts[0]
		return receipt.Worker == maker.Key
	})
	secret, err := identity.Load(n.NetworkKey())
	require.NoError(t, err)
	referee := identity.Issue(secret.Signer, proof.RoleReferee, "second")
	ledger := client.New(n.Network, referee)
	defer ledger.Close()
	signer, err := identity.Load(maker.KeyFile())
	require.NoError(t, err)
	receipt.Output[0]++ // A conviction for the listed output would withdraw that.
	signer.Sign(n.Network.Key, &receipt)
	verdict := proof.Receipt{Job: receipt.Job, Worker: referee.Key()}
	referee.Sign(n.Network.Key, &verdict)

	armed.Store(true)
	s, answer := b.next(), make(chan *segment, 1)
	go func() { answer <- b.push(s) }()
	select {
	case <-holding:
	case <-answer:
		t.Fatal("the worker had no part in the segment")
	}
	func() {
		defer r.hold.Unlock()
		time.Sleep(400 * time.Millisecond) // By now the listing is on its way.
		_, err = ledger.Convict(bounded(t), &tombolav1.ConvictRequest{Receipt: canon.Marshal(&receipt), Verdict: canon.Marshal(&verdict)})
		require.NoError(t, err)
		eventually(t, "the gateway to drop the convict", func() bool { return n.metric(g, "workers") == 0 })
		time.Sleep(400 * time.Millisecond) // A review holds for 300 ms.
	}()
	<-answer
	if listed := n.viewer("stale").review(s.Position + 1)[s.Position]; listed != nil { // A gap is allowed.
		for _, got := range listed.Receipts {
			require.NotEqual(t, maker.Key, got.Worker, "the convict's %s was listed", got.Job.Profile.Name)
		}
	}
}
