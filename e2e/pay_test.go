package e2e

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/cli/config"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// impersonate stops a worker's process, and runs the same worker in the test, with changes.
func (n *network) impersonate(node *cluster.Node, change func(*worker.Config)) {
	require.NoError(n.t, node.Stop(n.t.Context()))
	file, err := config.Load(node.ConfigFile())
	require.NoError(n.t, err)
	ready, ended := make(chan struct{}), make(chan struct{})
	file.Worker.Ready = sync.OnceFunc(func() { close(ready) })
	change(&file.Worker)
	go func() {
		defer close(ended)
		err := worker.Run(n.t.Context(), file.Worker)
		for client.Restored(err) { // The program starts afresh then.
			err = worker.Run(n.t.Context(), file.Worker)
		}
		assert.NoError(n.t, err)
	}()
	n.t.Cleanup(func() { <-ended })
	select {
	case <-ready:
	case <-bounded(n.t).Done():
		n.t.Fatal("no gateway admitted the worker")
	}
}

func (n *network) status() (s status.Summary) {
	n.t.Helper()
	n.tombola("status", "--json").into(&s)
	return s
}

type redemption struct {
	request *tombolav1.RedeemRequest
	payment *tombolav1.Payment
}

// tappedLedger keeps a worker's first paid redemption.
type tappedLedger struct {
	worker.Ledger
	first *atomic.Pointer[redemption]
}

func (l tappedLedger) Redeem(ctx context.Context, request *tombolav1.RedeemRequest) (*tombolav1.Payment, error) {
	payment, err := l.Ledger.Redeem(ctx, request)
	if err == nil {
		l.first.CompareAndSwap(nil, &redemption{request, payment})
	}
	return payment, err
}

func TestWinIsPaidFromTheDepositOnce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Workers: 1})
	var first atomic.Pointer[redemption]
	n.impersonate(n.Workers[0], func(cfg *worker.Config) {
		cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return tappedLedger{l, &first} }
	})
	before := n.status()

	publisher := n.playClip(n.createChannel("clip"))
	eventually(t, "a win", func() bool { return first.Load() != nil })
	require.NoError(t, publisher.Stop(t.Context(), testTimeout))
	var after status.Summary
	eventually(t, "every book to be settled", func() bool { after = n.status(); return after.Accounts[0].Escrow == 0 })

	state, err := n.Admin.Inspect(bounded(t), &tombolav1.InspectRequest{Books: true})
	require.NoError(t, err)
	win, prizes := first.Load(), uint64(0)
	for _, book := range state.Books {
		if book.State == tombolav1.Book_STATE_PAID {
			require.Equal(t, book.Prize, book.Payment.Amount)
			prizes += book.Prize
		}
	}
	require.Positive(t, win.payment.Amount)
	require.GreaterOrEqual(t, prizes, win.payment.Amount)
	require.Equal(t, before.Operators[0].Balance+prizes, after.Operators[0].Balance)
	require.Equal(t, before.Accounts[0].Deposit-prizes, after.Accounts[0].Deposit)
	require.Equal(t, before.Accounts[0].Reserve, after.Accounts[0].Reserve)

	var own struct{ Jobs, Earned uint64 }
	tombola(t, "worker", "status", "--config", n.Workers[0].ConfigFile(), "--json").into(&own)
	require.Equal(t, prizes, own.Earned)
	require.Positive(t, own.Jobs)

	id, err := identity.Load(n.Workers[0].KeyFile())
	require.NoError(t, err)
	ledger := client.New(n.Network, id)
	defer ledger.Close()
	again, err := ledger.Redeem(bounded(t), win.request)
	require.NoError(t, err)
	require.True(t, proto.Equal(win.payment, again), "the second receipt is %v, and the first was %v", again, win.payment)
	require.Equal(t, after.Accounts, n.status().Accounts)
	require.Equal(t, after.Operators, n.status().Operators)
}

// wrongEngine returns well-formed output that is wrong.
type wrongEngine struct {
	engine.Engine
	jobs *atomic.Int64
}

func (e wrongEngine) Start(_ *proof.Header, renditions []engine.Rendition, _ engine.Progress) engine.Transcoder {
	return enginetest.AtClose(func(source *validate.Expectation) { e.transcode(source, renditions) })
}

func (e wrongEngine) transcode(source *validate.Expectation, renditions []engine.Rendition) {
	for _, r := range renditions {
		done := r.Done
		e.jobs.Add(1)
		r.Done = func(output []byte, err error) {
			if err == nil {
				output[len(output)-1]++
			}
			done(output, err)
		}
		engine.StartWhole(e.Engine, source, []engine.Rendition{r})
	}
}

// deafLedger hides a ban from its worker, which goes on asking gateways for work.
type deafLedger struct {
	worker.Ledger
	gateways []*tombolav1.Gateway
}

func (l *deafLedger) Poll(ctx context.Context, request *tombolav1.PollRequest) (*tombolav1.PollResponse, error) {
	response, err := l.Ledger.Poll(ctx, request)
	if err == nil && response.Worker.Standing == tombolav1.Worker_STANDING_BANNED {
		response.Worker.Standing, response.Gateways = tombolav1.Worker_STANDING_ACTIVE, l.gateways
	} else if err == nil {
		l.gateways = response.Gateways
	}
	return response, err
}

func TestWorkerThatReturnsWrongBytesIsConvictedAndGetsNoMoreWork(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Rules: money.DefaultRules()})
	cheat := n.Workers[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	var jobs atomic.Int64
	n.impersonate(cheat, func(cfg *worker.Config) {
		cfg.Engine = wrongEngine{honest, &jobs}
		cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return &deafLedger{Ledger: l} }
	})
	c := n.createChannel("clip")
	n.playClip(c)
	await := func(segments int) *m3u8.Media {
		return awaitPlaylist(t, c.PlaylistURL, "720p", "more segments", func(m *m3u8.Media) bool { return len(m.Segments) >= segments })
	}

	eventually(t, "a conviction", func() bool { return len(n.status().Convictions) > 0 })
	listed := len(await(1).Segments)
	await(listed + 1)
	taken := jobs.Load()
	// With the honest workers gone, the cheat is the only one that a gateway could turn to.
	require.NoError(t, cluster.Stop(t.Context(), n.Workers[1:]...))
	await(listed + 4)
	require.Equal(t, taken, jobs.Load(), "jobs that the cheat was given")

	after := n.status()
	require.Len(t, after.Convictions, 1)
	conviction := after.Convictions[0]
	require.Equal(t, cheat.Key.String(), conviction.Worker)
	require.NotEqual(t, conviction.Right, conviction.Wrong)
	require.Equal(t, money.Bond(money.DefaultRules(), 100), conviction.Held)

	// The cheat was on probation, so not one of its outputs got out.
	for _, profile := range proof.DefaultLadder() {
		url := beside(c.PlaylistURL, profile.Name+".m3u8")
		require.NotContains(t, n.tombola("verify", url, "--segments", strconv.Itoa(listed+1)).ok(), cheat.Key.String()[:8])
	}
}
