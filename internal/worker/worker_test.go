package worker

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/proof"
)

func newWorker(t testing.TB) *world {
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	return newWorld(t, proof.RoleNone, engine.Builtin)
}

func (w *world) link() *session {
	g := w.gateway("gateway-1")
	w.start()
	return g.welcome()
}

func (w *world) summary() wallet.Summary {
	summary, err := wallet.Read(w.cfg.Dir, wallet.Owner{Network: w.network.Key, Worker: w.id.Key()})
	require.NoError(w.t, err)
	return summary
}

func TestDeliversASignedOutputOnceItsTicketIsOnDisk(t *testing.T) {
	w, ready := newWorker(t), make(chan struct{})
	w.cfg.Ready = func() { close(ready) }
	s := w.link()
	receive(t, ready)
	o := s.assign(2)
	for i, task := range o.Tasks {
		result, output := s.result()
		require.Greater(t, w.summary().Pending, i)
		require.Equal(t, task.ID, result.ID)
		require.Equal(t, proof.Receipt{
			Job: s.job(o, i), Ticket: proof.Digest(w.network.Key, &task.Pay.Ticket),
			Output: proof.Sum(output), Worker: w.id.Key(), Signed: result.Receipt.Signed,
		}, result.Receipt)
		require.True(t, w.id.Key().Signs(w.network.Key, &result.Receipt))
		_, err := s.expectation(o).Check(task.Profile, output)
		require.NoError(t, err)
	}
}

func TestDeclinesBadPay(t *testing.T) {
	s := newWorker(t).link()
	s.assign(1)
	s.result()
	outsider, network := identity.New(), s.network.Key
	resigned := func(change func(*work.Pay)) func(*work.Task) {
		return func(task *work.Task) {
			change(task.Pay)
			s.root.Sign(network, &task.Pay.Book)
			s.incarnation.Sign(network, &task.Pay.Ticket)
		}
	}
	for _, c := range []struct {
		want  string
		spoil func(*work.Task)
	}{
		{"only a referee", func(task *work.Task) { task.Pay = nil }},
		{"only a referee", func(task *work.Task) { task.Claims = make([]proof.Receipt, 1) }},
		{"another worker or job", func(task *work.Task) { task.Profile.Kbps++ }},
		{"not signed by the network", func(task *work.Task) { task.Pay.Book.Prize++ }},
		{"not signed by its book's gateway", func(task *work.Task) { outsider.Sign(network, &task.Pay.Ticket) }},
		{"another worker or job", resigned(func(p *work.Pay) { p.Ticket.Worker = outsider.Key() })},
		{"not a part", resigned(func(p *work.Pay) { p.Ticket.Offset = prize - 1 })},
		{"not a part", resigned(func(p *work.Pay) { p.Ticket.Book[0]++ })},
		{fmt.Sprintf("worth %d; the price is %d", topPrice-1, topPrice), resigned(func(p *work.Pay) { p.Ticket.Size-- })},
		{"drawn in round 11", resigned(func(p *work.Pay) { p.Book.Draw = 11 })},
		{"another gateway's", resigned(func(p *work.Pay) { p.Book.Gateway = outsider.Key() })},
		{"overlaps", resigned(func(p *work.Pay) { p.Ticket.Offset = topPrice - 1 })},
	} {
		o := s.offer(1)
		c.spoil(&o.Tasks[0])
		s.whole(o)
		s.declined(work.BadPay, c.want)
	}
	s.assign(1)
	s.result()
	require.Equal(t, 2, s.summary().Pending)
}

func TestRoundsGoOnUnheard(t *testing.T) {
	heard := terms{round: 7, roundLength: 2 * time.Second, learned: time.Now()}
	require.Equal(t, ticket.Round(7), heard.roundAt(heard.learned.Add(1999*time.Millisecond)))
	require.Equal(t, ticket.Round(12), heard.roundAt(heard.learned.Add(10*time.Second)))
}

func TestSignsNothingThatFailed(t *testing.T) {
	w := newWorker(t)
	held, s := w.holdRenditions(), w.link()
	s.assign(2)
	receive(t, held).Done([]byte("half"), errors.New("killed"))
	s.declined(work.Failed, "killed")
	receive(t, held).Done(nil, engine.ErrBadSource)
	require.Equal(t, idle, s.declined(work.BadSource, "").Load)
}

func TestACancelledTaskIsAnsweredOnce(t *testing.T) {
	w := newWorker(t)
	held, s := w.holdRenditions(), w.link()
	s.assign(2)
	first, other := receive(t, held), receive(t, held)
	require.Equal(t, "gateway-1", OfferOf(first.Ctx).Gateway)
	s.send(work.KindCancel, &work.Cancel{ID: 1})
	receive(t, first.Ctx.Done())
	require.Equal(t, work.TaskID(1), s.declined(work.Cancelled, "").ID)
	first.release()
	other.release()
	result, _ := s.result()
	require.Equal(t, work.TaskID(2), result.ID)
	require.Equal(t, idle, result.Load, "an attempt that was cut short measures nothing")
}

func TestHeartbeatsOnlyWhileItHoldsATask(t *testing.T) {
	w := newWorker(t)
	held, s := w.holdRenditions(), w.link()
	began := time.Now()
	s.assign(1)
	for range 3 {
		require.Equal(t, idle, s.heartbeat())
	}
	require.GreaterOrEqual(t, time.Since(began), 3*work.HeartbeatEvery)
	receive(t, held).release()
	s.result()
	time.Sleep(3 * work.HeartbeatEvery)
	require.Empty(t, s.frames)
	s.send(work.KindPing, nil)
	s.heartbeat()
}

func TestRedialsAndFollowsTheLedger(t *testing.T) {
	w := newWorker(t)
	held, first := w.holdRenditions(), w.gateway("gateway-1")
	w.start()
	first.accept().send(work.KindRefusal, &work.Refusal{Reason: "not yet"})
	forged := first.accept()
	forged.send(work.KindWelcome, &work.Welcome{Incarnation: *identity.Issue(identity.New().Signer, proof.RoleRun, "x").Certificate})
	forged.expect(0, nil)

	s := first.welcome()
	s.assign(1)
	orphan := receive(t, held)
	s.conn.Close()
	receive(t, orphan.Ctx.Done())
	s = first.welcome()

	// The gateway has a new incarnation, though its old link never closed.
	w.ledger.set(func() {
		old := w.ledger.gateways[0]
		w.ledger.gateways[0] = &pb.Gateway{Name: old.Name, LinkAddress: old.LinkAddress, Run: []byte("new")}
	})
	s.expect(0, nil)
	s = first.welcome()

	s.assign(1)
	inHand := receive(t, held)
	w.ledger.set(func() { w.ledger.gateways = nil })
	s.awaitLoad(work.Load{Capacity: idle.Capacity})
	inHand.release()
	s.result()
	s.expect(0, nil)
	w.gateway("gateway-2").welcome()
}

func TestStoppingDrains(t *testing.T) {
	w := newWorker(t)
	held, g := w.holdRenditions(), w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	s.assign(1)
	inHand := receive(t, held)
	stop()
	s.awaitLoad(work.Load{Capacity: idle.Capacity})
	s.assign(1)
	s.declined(work.Full, "")
	inHand.release()
	s.result()
	require.NoError(t, wait())
	require.Equal(t, wallet.Totals{Jobs: 1, Expected: topPrice}, w.summary().Totals)
}

func TestADrainHasAnEnd(t *testing.T) {
	w := newWorker(t)
	w.cfg.DrainTimeout = time.Millisecond
	held, g := w.holdRenditions(), w.gateway("gateway-1")
	stop, wait := w.start()
	g.welcome().assign(1)
	stuck := receive(t, held)
	stop()
	require.NoError(t, wait())
	require.Error(t, stuck.Ctx.Err())
}

func TestRedeemsWinnersAcrossARestart(t *testing.T) {
	w := newWorker(t)
	g := w.gateway("gateway-1")
	stop, wait := w.start()
	s := g.welcome()
	// Of three books, the first has a void winner, the second a loser, and the third a winner.
	var last ticket.Ticket
	for i, wins := range []bool{true, false, true} {
		s.newBook(draw + ticket.Round(i))
		if s.offset = min(s.book.Point(ticket.Seed{}), prize-topPrice); !wins {
			s.offset = (s.offset + prize/2) % (prize - topPrice)
		}
		last = s.assign(1).Tasks[0].Pay.Ticket
		s.result()
	}
	stop()
	require.NoError(t, wait())

	w.ledger.round = uint64(draw) + 2
	w.ledger.answers = []error{errDown, connect.NewError(connect.CodeFailedPrecondition, errors.New("void")), errDown}
	stop, wait = w.start()
	require.Equal(t, last, receive(t, w.ledger.redeemed))
	stop()
	require.NoError(t, wait())
	require.Empty(t, w.ledger.redeemed)
	require.Equal(t, wallet.Summary{Totals: wallet.Totals{Jobs: 3, Expected: 3 * topPrice, Wins: 1, Won: prize, Settled: draw + 2}}, w.summary())

	status, err := ReadStatus(t.Context(), w.cfg)
	require.NoError(t, err)
	require.Equal(t, w.summary(), status.Summary)
	require.Equal(t, "unknown", status.Standing)
	require.Contains(t, status.LedgerError, "names no ledger node")
	text, err := json.Marshal(status)
	require.NoError(t, err)
	require.NotRegexp(t, `"(earned|bond|rate)"`, string(text), "only the ledger knows these")
}

func TestABanEndsTheWorker(t *testing.T) {
	w := newWorker(t)
	w.ledger.standing = pb.Worker_STANDING_BANNED
	_, wait := w.start()
	require.ErrorIs(t, wait(), ErrBanned)
}

func TestARevokedRefereeEndsWithTheCause(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleReferee, engine.Builtin)
	w.ledger.refusal = connect.NewError(connect.CodePermissionDenied, errors.New("it is revoked"))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, Run(ctx, w.cfg), "it is revoked")
}

func TestRefusesToStart(t *testing.T) {
	w := newWorker(t)
	w.link()
	require.ErrorContains(t, Run(t.Context(), w.cfg), "in use by another worker")

	cfg := w.cfg
	cfg.Dir, cfg.Slots = t.TempDir(), -1
	require.ErrorContains(t, Run(t.Context(), cfg), "worker.slots")

	require.ErrorContains(t, Run(t.Context(), newWorld(t, proof.RoleGateway, engine.Builtin).cfg), "worker.key")
}

func TestCancelledJobsAreCountedOverRestarts(t *testing.T) {
	t.Parallel()
	w := newWorld(t, proof.RoleNone, engine.Builtin)
	w.holdRenditions()
	for runs := range uint64(2) {
		g := w.gateway("gateway-1")
		stop, wait := w.start()
		s := g.welcome()
		s.assign(1)
		s.send(work.KindCancel, &work.Cancel{ID: s.last})
		s.declined(work.Cancelled, "")
		s.conn.Close()
		stop()
		require.NoError(t, wait())
		state, _ := readState(w.cfg.Dir)
		require.Equal(t, runs+1, state.Cancelled)
	}
}
