package payments

import (
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A debtor is a gateway on the real money machine. It owes a worker a price, whose first ticket was a whole book.
type debtor struct {
	*testing.T
	*Payer
	machine *money.Machine
	path    string
	runs    byte
	debt    work.Debt
	first   *work.Pay
	// cutOff loses each call, and deaf only its answer.
	cutOff, deaf bool
	// whileBuying, if set, runs while an order is on its way, and again while its answer is.
	whileBuying func()
	// version is the active one.
	version uint32
}

const price = 237

func newDebtor(t *testing.T, spare uint64) *debtor { return newDebtorAt(t, spare, version.Newest) }

func newDebtorAt(t *testing.T, spare uint64, active uint32) *debtor {
	d := &debtor{T: t, version: active, machine: money.New(), path: filepath.Join(t.TempDir(), "debts.v1")}
	worker, rules := proof.Sum([]byte("worker")), money.DefaultRules()
	rules.BookRounds, rules.BookJobs, rules.ClaimRounds = 30, 1, 2000
	d.must(&moneyv1.Command{Change: &moneyv1.Command_Found{Found: rules}})
	d.must(&moneyv1.Command{Change: &moneyv1.Command_CreateAccount{CreateAccount: &v1.CreateAccountRequest{Name: "acme", Owner: callerKey[:]}}})
	d.must(&moneyv1.Command{Change: &moneyv1.Command_CreateOperator{CreateOperator: &v1.CreateOperatorRequest{Name: "op", Key: callerKey[:]}}})
	d.must(&moneyv1.Command{Change: &moneyv1.Command_FundOperator{FundOperator: &v1.FundOperatorRequest{RequestId: "bond", Operator: "op", Amount: 1e6}}})
	join := &v1.JoinWorkerRequest{RequestId: "join", Operator: "op", Worker: worker[:], Consent: []byte("checked")}
	d.must(&moneyv1.Command{Change: &moneyv1.Command_JoinWorker{JoinWorker: &moneyv1.Join{Request: join}}})
	d.startRun(rules)
	d.fund("first", price)
	d.Expect("acme", Need{All: price, One: price, Jobs: 1})
	d.do(d.buy)
	d.first = d.Issue("acme", true, price, proof.Key(worker), proof.Hash{})
	d.do(d.registerTickets)
	clear(d.accounts)
	if d.debt = (work.Debt{First: d.first.Ticket, Account: "acme", Price: price + 1}); spare > 0 {
		d.fund("spare", spare)
	}
	return d
}

var callerKey = proof.Sum([]byte("caller"))

func (d *debtor) apply(cmd *moneyv1.Command) money.Result {
	cmd.Version, cmd.UnixMs, cmd.Caller = d.version, 1, &moneyv1.Caller{Key: callerKey[:], Admin: true, Gateway: "g0"}
	return d.machine.Apply(money.Encode(cmd)).(money.Result)
}

func (d *debtor) must(cmd *moneyv1.Command) { require.NoError(d, d.apply(cmd).Err) }

func (d *debtor) fund(id string, amount uint64) {
	d.must(&moneyv1.Command{Change: &moneyv1.Command_FundAccount{FundAccount: &v1.FundAccountRequest{RequestId: id, Account: "acme", Deposit: amount}}})
}

func (d *debtor) startRun(rules *v1.Rules) {
	d.runs++
	run := proof.Sum([]byte{d.runs})
	d.must(&moneyv1.Command{Change: &moneyv1.Command_StartRun{StartRun: &v1.StartRunRequest{Run: run[:], LinkAddress: "g0:1", Url: "http://g0"}}})
	d.Payer, d.cutOff, d.deaf = New(debtorsLedger{d}, proof.Key(run), rules, rand.NewPCG(uint64(d.runs), 2), func(string, bool) {}), false, false
	d.KeepDebtsIn(d.path)
	d.Advance(ticket.Round(d.machine.Stats().Round), nil)
	d.handOverInherited(d.Context())
	d.do(d.writeDebts)
}

func (d *debtor) do(errand func(context.Context) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	_ = errand(d.Context()) // Its calls may be lost.
}

func (d *debtor) draw(rounds uint64) {
	for range rounds {
		d.must(&moneyv1.Command{Change: &moneyv1.Command_Draw{Draw: &v1.Draw{Round: d.machine.Stats().Round + 1, Seed: callerKey[:]}}})
	}
}

func (d *debtor) inspect() *v1.InspectResponse {
	all, err := d.machine.Inspect(&v1.InspectRequest{})
	require.NoError(d, err)
	return all
}

func (d *debtor) report() { _ = d.Report(d.Context(), blank) } // Its call may be lost.

func (d *debtor) earn() {
	d.Keep(d.debt, v1.Book_CHARGE_CHARGED)
	d.do(d.writeDebts)
}

type debtorsLedger struct{ d *debtor }

func call[R proto.Message](d *debtor, cmd *moneyv1.Command) (reply R, _ error) {
	if d.cutOff {
		return reply, io.EOF
	}
	result := d.apply(cmd)
	if require.NoError(d, result.Err); d.deaf {
		return reply, io.EOF
	}
	return result.Reply.(R), nil
}

func (l debtorsLedger) BuyBooks(_ context.Context, r *v1.BuyBooksRequest) (*v1.BuyBooksResponse, error) {
	if wait := l.d.whileBuying; wait != nil {
		wait()
		defer wait()
	}
	return call[*v1.BuyBooksResponse](l.d, &moneyv1.Command{Change: &moneyv1.Command_BuyBooks{BuyBooks: r}})
}

func (l debtorsLedger) Lodge(_ context.Context, r *v1.LodgeRequest) (*v1.LodgeResponse, error) {
	return call[*v1.LodgeResponse](l.d, &moneyv1.Command{Change: &moneyv1.Command_Lodge{Lodge: &moneyv1.TicketRegistration{Request: r}}})
}

func (l debtorsLedger) Report(_ context.Context, r *v1.ReportRequest) (*v1.ReportResponse, error) {
	return call[*v1.ReportResponse](l.d, &moneyv1.Command{Change: &moneyv1.Command_Report{Report: r}})
}

// The debt is one more than the first ticket, so the worker's winnings tell which of the two were paid.
func TestAnEarnedDebtIsPaidOnceWheneverItsGatewayDies(t *testing.T) {
	for name, c := range map[string]struct {
		until       func(*debtor)
		firstStands bool
	}{
		"it has no cover":              {until: func(d *debtor) { d.report(); d.earn() }},
		"its cover's answer is lost":   {until: func(d *debtor) { d.report(); d.earn(); d.deaf = true; d.do(d.buy) }},
		"it had its cover before":      {until: func(d *debtor) { d.report(); d.SetAside([]work.Debt{d.debt}); d.do(d.buy); d.earn() }},
		"its cover is drawn":           {until: func(d *debtor) { d.report(); d.earn(); d.do(d.buy); d.draw(100) }},
		"its ticket is not registered": {until: func(d *debtor) { d.report(); d.earn(); d.do(d.buy); d.Repay(d.debt); d.do(d.writeDebts) }},
		"its ticket is registered":     {until: func(d *debtor) { d.report(); d.earn(); d.do(d.buy); d.Repay(d.debt); d.do(d.registerTickets) }},
		"it is ordered as arrears":     {until: func(d *debtor) { d.report(); d.earn(); d.PutInArrears(d.debt, v1.Book_CHARGE_CHARGED); d.do(d.buy) }},
		"its void's answer is lost":    {until: func(d *debtor) { d.deaf = true; d.report(); d.earn() }},
		"its void is sent after":       {until: func(d *debtor) { d.earn(); d.report(); d.report() }},
		"its void is not sent":         {until: func(d *debtor) { d.earn() }, firstStands: true},
		"its void is lost":             {until: func(d *debtor) { d.cutOff = true; d.report(); d.earn() }, firstStands: true},
		"its void is too late":         {until: func(d *debtor) { d.earn(); d.draw(100); d.deaf = true; d.report() }, firstStands: true},
		"it stops for good": {until: func(d *debtor) {
			d.earn()
			require.NoError(d, d.Close(d.Context(), blank))
			require.NoError(d, os.RemoveAll(d.path))
		}},
	} {
		for account, spare := range map[string]uint64{"dry": 0, "rich": 1e6} {
			t.Run(name+"/"+account, func(t *testing.T) {
				d, want := newDebtor(t, spare), uint64(price+1)
				d.Void(d.first, 0, v1.Tally_CAUSE_LATE)
				if c.until(d); c.firstStands {
					want = price
				}
				old, _ := os.ReadFile(d.path)
				// It starts again, and twice more on that old disk. By the last time the ledger has forgotten the book.
				for _, rounds := range []uint64{100, d.rules.ReceiptRounds + 100, 100} {
					require.NoError(t, os.WriteFile(d.path, old, 0o600))
					d.startRun(d.rules)
					d.fund("later", 1e6)
					d.draw(rounds)
					all := d.inspect()
					require.Equal(t, want, all.Workers[0].Won)
					require.Equal(t, c.firstStands, all.Accounts[0].Owed > 0, "only the debt is charged")
					require.Empty(t, d.file.written)
				}
			})
		}
	}
}

func TestAKeptDebtsCoverIsNotRenewed(t *testing.T) {
	s := newShop(1e9)
	s.Keep(debt, v1.Book_CHARGE_CHARGED)
	for range 2 * s.rules.GetBookRounds() {
		s.SetAside([]work.Debt{debt})
		s.sell()
		require.Equal(t, debt.Price, s.unvoided())
	}
	require.Len(t, s.sold, 1)
	require.Equal(t, s.keptDebts()[0].Order.Id, s.Repay(debt).Book.ID[:])
}
