package payments

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/standby"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A cellWorld has the real money machine, cell and payers, on a simulated clock. Calls are slow, and some answers are lost.
type cellWorld struct {
	*testing.T
	machine *money.Machine
	cell    standby.State
	rules   *v1.Rules
	loops   sync.WaitGroup
	// cellLost keeps gateways from the cell.
	cellLost atomic.Bool

	mu     sync.Mutex
	random *rand.Rand
	// away makes the money group unreachable, and dead also stops its rounds.
	away, dead bool
	// cellAwayUntil keeps it from the cell for longer than from the gateways.
	cellAwayUntil time.Time
	// overdue says that it drew rounds for longer than an ordinary book waits for its voids and its charge.
	overdue  bool
	tickets  []*heldTicket
	refusals map[string][]error
	longest  time.Duration
}

// A heldTicket is one that a worker has.
type heldTicket struct {
	*work.Pay
	account      string
	gateway      *cellGateway
	void, listed bool
}

var (
	cellAdmin   = &moneyv1.Caller{Key: named("admin"), Admin: true}
	cellWorkers = []proof.Key{proof.Key(named("w0")), proof.Key(named("w1")), proof.Key(named("w2"))}
)

func named(name string) []byte { return new(proof.Sum([]byte(name)))[:] }

// newCellWorld has an account with one channel for each deposit.
func newCellWorld(ctx context.Context, t *testing.T, seed uint64, rules *v1.Rules, deposits map[string]uint64) *cellWorld {
	w := &cellWorld{T: t, machine: money.New(), rules: rules, random: rand.New(rand.NewPCG(seed, 1)), refusals: map[string][]error{}}
	w.must(nil, &moneyv1.Command{Change: &moneyv1.Command_Found{Found: rules}})
	for name, deposit := range deposits {
		w.must(cellAdmin, &moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &v1.CreateAccountRequest{Name: name, Owner: named(name)}}})
		w.must(cellAdmin, &moneyv1.Command{Change: &moneyv1.Command_FundAccount{FundAccount: &v1.FundAccountRequest{RequestId: "1", Account: name, Deposit: deposit}}})
		channel := &v1.Channel{Name: name, Account: name, StreamKeyHash: named("key"), Ladder: []*v1.Profile{{Name: "360p", Height: 360, Kbps: 800}}}
		w.must(cellAdmin, &moneyv1.Command{Change: &moneyv1.Command_CreateChannel{CreateChannel: channel}})
	}
	w.must(cellAdmin, &moneyv1.Command{Change: &moneyv1.Command_CreateOperator{CreateOperator: &v1.CreateOperatorRequest{Name: "op", Key: named("op")}}})
	w.must(cellAdmin, &moneyv1.Command{Change: &moneyv1.Command_FundOperator{FundOperator: &v1.FundOperatorRequest{RequestId: "1", Operator: "op", Amount: 1e7}}})
	for _, key := range cellWorkers {
		join := &v1.JoinWorkerRequest{RequestId: key.String(), Operator: "op", Worker: key[:], Consent: []byte("checked")}
		w.must(&moneyv1.Caller{Key: named("op")}, &moneyv1.Command{Change: &moneyv1.Command_JoinWorker{JoinWorker: &moneyv1.Join{Request: join}}})
	}
	w.loops.Go(func() { pace.Repeat(ctx, time.Duration(rules.RoundMs)*time.Millisecond, w.draw) })
	propose := func(_ context.Context, command []byte) (proto.Message, error) { return w.cell.Apply(command) }
	w.loops.Go(func() {
		standby.Exchanger{State: &w.cell, Leading: func() bool { return true }, Propose: propose, Call: w.exchange}.Run(ctx)
	})
	return w
}

func (w *cellWorld) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *cellWorld) intN(n int) (i int) {
	w.locked(func() { i = w.random.IntN(n) })
	return i
}

func (w *cellWorld) entropy() []byte { return named(time.Now().String() + string(rune(w.intN(1<<15)))) }

func (w *cellWorld) isAway() (away bool) {
	w.locked(func() { away = w.away })
	return away
}

func (w *cellWorld) must(caller *moneyv1.Caller, cmd *moneyv1.Command) proto.Message {
	cmd.Caller, cmd.Version, cmd.UnixMs = caller, version.Newest, time.Now().UnixMilli()
	result := w.machine.Apply(money.Encode(cmd)).(money.Result)
	require.NoError(w, result.Err)
	return result.Reply
}

func (w *cellWorld) draw() {
	var dead bool
	if w.locked(func() { dead = w.dead }); !dead {
		w.must(nil, &moneyv1.Command{Change: &moneyv1.Command_Draw{Draw: &v1.Draw{Round: w.machine.Stats().Round + 1, Seed: w.entropy()}}})
	}
}

func (w *cellWorld) inspect() *v1.InspectResponse {
	all, err := w.machine.Inspect(&v1.InspectRequest{Books: true})
	require.NoError(w, err)
	return all
}

// retried is a call as the ledger's client makes it. One answer in ten is lost, and so is any that comes while its server is away.
func retried[Reply any](ctx context.Context, w *cellWorld, away func() bool, do func() (Reply, error)) (none Reply, err error) {
	for ; pace.Sleep(ctx, time.Duration(1+w.intN(20))*time.Millisecond); pace.Sleep(ctx, time.Duration(w.intN(50))*time.Millisecond) {
		if away() {
			pace.Sleep(ctx, time.Duration(w.intN(4000))*time.Millisecond)
			continue
		}
		reply, err := do()
		if pace.Sleep(ctx, time.Duration(1+w.intN(20))*time.Millisecond) && !away() && w.intN(10) > 0 {
			return reply, err
		}
	}
	return none, ctx.Err()
}

func (w *cellWorld) exchange(ctx context.Context, r *v1.ExchangeStandbyRequest) (*v1.ExchangeStandbyResponse, error) {
	away := func() (away bool) {
		w.locked(func() { away = w.away || time.Now().Before(w.cellAwayUntil) })
		return away
	}
	return retried(ctx, w, away, func() (*v1.ExchangeStandbyResponse, error) {
		plan, err := w.machine.PlanStandby(0, proto.CloneOf(r), nil)
		if err != nil {
			return nil, err
		}
		if plan.Exchange != nil {
			plan.Exchange.Entropy = w.entropy()
			plan.Answer = w.must(nil, &moneyv1.Command{Change: &moneyv1.Command_ExchangeStandby{ExchangeStandby: plan.Exchange}}).(*v1.ExchangeStandbyResponse)
		}
		plan.Answer.Limits = plan.Limits
		return plan.Answer, nil
	})
}

// A cellGateway is one run, and its own Ledger and Cell.
type cellGateway struct {
	*Payer
	w      *cellWorld
	caller *moneyv1.Caller
	life   context.Context //nolint:containedctx // It is the process's.
	kill   context.CancelFunc
	killed bool

	lastReport atomic.Pointer[v1.ReportRequest]
}

func (w *cellWorld) startGateway(ctx context.Context, name, run string) *cellGateway {
	g := &cellGateway{w: w, caller: &moneyv1.Caller{Key: named(name), Gateway: name}}
	g.life, g.kill = context.WithCancel(ctx)
	w.must(g.caller, &moneyv1.Command{Change: &moneyv1.Command_StartRun{StartRun: &v1.StartRunRequest{Run: named(run), LinkAddress: name + ":1", Url: "http://" + name}}})
	g.Payer = New(g, proof.Key(named(run)), w.rules, rand.NewChaCha8([32]byte(w.entropy())), func(string, bool) {})
	g.UseCell(g, w.machine.Stats().Life)
	heard := time.Now()
	g.Advance(ticket.Round(w.machine.Stats().Round), nil)
	w.loops.Go(func() { g.Run(g.life) })
	w.loops.Go(func() {
		pace.Repeat(g.life, 250*time.Millisecond, func() {
			if !w.isAway() {
				heard = time.Now()
				g.Advance(ticket.Round(w.machine.Stats().Round), nil)
			} else if time.Since(heard) > 600*time.Millisecond {
				g.Ride()
			}
		})
	})
	w.loops.Go(func() {
		pace.Repeat(g.life, time.Duration(w.rules.RoundMs)*time.Millisecond, func() { _ = g.Payer.Report(g.life, nothingUnsettled) }) // It fails only at the end.
	})
	return g
}

func nothingUnsettled() *v1.ReportRequest { return &v1.ReportRequest{Unsettled: math.MaxUint64} }

func callMoney[Reply proto.Message](ctx context.Context, g *cellGateway, cmd *moneyv1.Command) (Reply, error) {
	return retried(ctx, g.w, g.w.isAway, func() (Reply, error) { return g.w.must(g.caller, cmd).(Reply), nil })
}

func (g *cellGateway) BuyBooks(ctx context.Context, r *v1.BuyBooksRequest) (*v1.BuyBooksResponse, error) {
	return callMoney[*v1.BuyBooksResponse](ctx, g, &moneyv1.Command{Change: &moneyv1.Command_BuyBooks{BuyBooks: r}})
}

func (g *cellGateway) Lodge(ctx context.Context, r *v1.LodgeRequest) (*v1.LodgeResponse, error) {
	return callMoney[*v1.LodgeResponse](ctx, g, &moneyv1.Command{Change: &moneyv1.Command_Lodge{Lodge: &moneyv1.TicketRegistration{Request: r, Entropy: g.w.entropy()}}})
}

func (g *cellGateway) Report(ctx context.Context, r *v1.ReportRequest) (*v1.ReportResponse, error) {
	g.lastReport.Store(r)
	reply, err := callMoney[*v1.ReportResponse](ctx, g, &moneyv1.Command{Change: &moneyv1.Command_Report{Report: r}})
	if err == nil {
		reply.StandbyHandedOver = g.w.machine.StandbyHandedOver(0)
	}
	return reply, err
}

func (g *cellGateway) UseStandby(ctx context.Context, r *v1.UseStandbyRequest) (*v1.UseStandbyResponse, error) {
	return retried(ctx, g.w, g.w.cellLost.Load, func() (*v1.UseStandbyResponse, error) {
		reply, err := g.w.cell.Apply(standby.Encode(&standbyv1.Command{Gateway: g.caller.Gateway, Change: &standbyv1.Command_Use{Use: r}}))
		return reply.(*v1.UseStandbyResponse), err
	})
}

// broadcast has a segment every two seconds, for that long.
func (g *cellGateway) broadcast(account string, lasts time.Duration) {
	g.w.loops.Go(func() {
		for end := time.Now().Add(lasts); time.Now().Before(end) && g.life.Err() == nil; {
			began := time.Now()
			if err := g.segment(account); err != nil && g.life.Err() == nil {
				g.w.locked(func() { g.w.refusals[account] = append(g.w.refusals[account], err) })
			}
			pace.Sleep(g.life, 2*time.Second-time.Since(began))
		}
	})
}

// segment has four jobs and a check. One ticket in five is made void.
func (g *cellGateway) segment(account string) error {
	hold, err := g.Admit(g.life, account, need)
	if err != nil {
		return err
	}
	defer hold.Release()
	var held []*heldTicket
	job := proof.Hash(g.w.entropy())
	for i, price := range []ticket.Amount{200, 120, 100, 70, 100} {
		if pay := g.Issue(account, i == need.Jobs, price, cellWorkers[g.w.intN(len(cellWorkers))], job); pay != nil {
			held = append(held, &heldTicket{Pay: pay, account: account, gateway: g})
			require.Greater(g.w, uint64(pay.Book.Draw), g.w.machine.Stats().Round+uint64(ticket.WorkerMargin), "a worker could know the draw")
		}
	}
	hold.Issued()
	g.w.locked(func() { g.w.tickets = append(g.w.tickets, held...) })
	pace.Sleep(g.life, 1500*time.Millisecond)
	ended := time.Now()
	if err := g.AwaitRegistered(g.life, []proof.Hash{job}); err != nil || g.life.Err() != nil {
		return err
	}
	g.w.locked(func() { g.w.longest = max(g.w.longest, time.Since(ended)) })
	for _, t := range held {
		if t.void = g.w.intN(5) == 0; t.void {
			g.Void(t.Pay, 0, v1.Tally_CAUSE_CANCELLED)
		} else {
			t.listed = true
			g.Charge([]*work.Pay{t.Pay}, v1.Book_CHARGE_CHARGED)
		}
	}
	return nil
}
