package standby

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	standbyv1 "github.com/tombola-live/tombola/api/tombola/standby/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A world has the money group and the cell, with one account, and every message that was ever sent between them.
type world struct {
	require.TestingT
	money  *money.Machine
	cell   State
	serial uint64
	// sold holds the prize of each book that a gateway was given.
	sold     map[ticket.BookID]uint64
	requests []*pb.ExchangeStandbyRequest
	answers  []*pb.ExchangeStandbyResponse
	calls    []*pb.UseStandbyRequest
}

func named(name string) []byte { return new(proof.Sum([]byte(name)))[:] }

var admin = &moneyv1.Caller{Key: named("acme"), Admin: true}

func newWorld(t require.TestingT) *world {
	w := &world{TestingT: t, money: money.New(), sold: map[ticket.BookID]uint64{}}
	w.must(&moneyv1.Command{Change: &moneyv1.Command_Found{Found: money.DefaultRules()}})
	w.must(&moneyv1.Command{Caller: admin, Change: &moneyv1.Command_CreateAccount{CreateAccount: &pb.CreateAccountRequest{Name: "acme", Owner: admin.Key}}})
	w.addChannel("c")
	w.fund(200_000)
	return w
}

func (w *world) addChannel(name string) {
	channel := &pb.Channel{Name: name, Account: "acme", StreamKeyHash: named("c"), Ladder: []*pb.Profile{{Name: "360p", Height: 360, Kbps: 800}}}
	w.must(&moneyv1.Command{Caller: admin, Change: &moneyv1.Command_CreateChannel{CreateChannel: channel}})
}

func (w *world) id() string {
	w.serial++
	return fmt.Sprint(w.serial)
}

func (w *world) do(cmd *moneyv1.Command) money.Result {
	w.serial++
	cmd.Version, cmd.UnixMs = version.Newest, int64(w.serial)
	return w.money.Apply(money.Encode(cmd)).(money.Result)
}

func (w *world) must(cmd *moneyv1.Command) proto.Message {
	result := w.do(cmd)
	require.NoError(w, result.Err)
	return result.Reply
}

func (w *world) fund(amount uint64) {
	w.must(&moneyv1.Command{Caller: admin, Change: &moneyv1.Command_FundAccount{FundAccount: &pb.FundAccountRequest{RequestId: w.id(), Account: "acme", Deposit: amount}}})
}

func (w *world) inspect() *pb.InspectResponse {
	all, err := w.money.Inspect(&pb.InspectRequest{Books: true})
	require.NoError(w, err)
	return all
}

func (w *world) answer(r *pb.ExchangeStandbyRequest) *pb.ExchangeStandbyResponse {
	plan, err := w.money.PlanStandby(0, proto.CloneOf(r), nil)
	require.NoError(w, err)
	if plan.Exchange != nil {
		plan.Answer = w.must(&moneyv1.Command{Change: &moneyv1.Command_ExchangeStandby{ExchangeStandby: plan.Exchange}}).(*pb.ExchangeStandbyResponse)
	}
	plan.Answer.Limits = plan.Limits
	return plan.Answer
}

func (w *world) apply(answer *pb.ExchangeStandbyResponse) {
	_, err := w.cell.Apply(Encode(&standbyv1.Command{Change: &standbyv1.Command_Answer{Answer: answer}}))
	require.NoError(w, err)
}

func (w *world) hear(answer *pb.ExchangeStandbyResponse) {
	before, news := w.snapshot(), w.cell.IsNews(answer)
	w.apply(answer)
	require.True(w, news || bytes.Equal(before, w.snapshot()), "an answer that is no news changed the cell")
}

func (w *world) settle() {
	for range 8 {
		w.hear(w.answer(w.cell.Request()))
	}
}

func (w *world) snapshot() []byte {
	var data bytes.Buffer
	require.NoError(w, w.cell.Freeze()(&data))
	return data.Bytes()
}

func (w *world) newCall(most uint64) *pb.UseStandbyRequest {
	order := &pb.BuyBooksRequest_Order{Id: named(w.id())[:16], Account: "acme", Least: most, Most: most, Draw: 1000}
	return &pb.UseStandbyRequest{Run: named("run"), Sequence: w.serial, LifeUnixMs: w.cell.life, Orders: []*pb.BuyBooksRequest_Order{order}}
}

func (w *world) use(r *pb.UseStandbyRequest) error {
	reply, err := w.cell.Apply(Encode(&standbyv1.Command{Gateway: "g0", Change: &standbyv1.Command_Use{Use: r}}))
	for _, sale := range reply.(*pb.UseStandbyResponse).GetSales() {
		var book ticket.Book
		if canon.Unmarshal(sale.Book, &book) == nil {
			w.sold[book.ID] = uint64(book.Prize)
		}
	}
	return err
}

func (w *world) restoreMoney() {
	w.must(&moneyv1.Command{Change: &moneyv1.Command_Restore{Restore: &moneyv1.Restore{Replay: &moneyv1.Replay{Whole: true}}}})
	w.must(&moneyv1.Command{Change: &moneyv1.Command_Draw{Draw: &pb.Draw{Round: w.money.Stats().Round + 1, Seed: named(w.id())}}})
	w.must(&moneyv1.Command{Caller: admin, Change: &moneyv1.Command_ReleaseWithdrawals{ReleaseWithdrawals: &pb.ReleaseWithdrawalsRequest{}}})
}

// checkBacked holds all that the cell has sold, or may still sell, against what the money group keeps for it.
func (w *world) checkBacked() {
	all, unknown := w.inspect(), uint64(0)
	known := map[ticket.BookID]uint64{}
	for _, b := range all.Books {
		known[ticket.BookID(b.Id)] = b.Prize
	}
	for id, prize := range w.sold {
		if known[id] != prize {
			unknown += prize
		}
	}
	require.LessOrEqual(w, unknown+w.cell.allowances["acme"], all.Standby["acme"])
	require.LessOrEqual(w, all.Standby["acme"], all.Accounts[0].Deposit)
}

func (w *world) checkAgreed() {
	w.settle()
	w.checkBacked()
	all := w.inspect()
	require.Zero(w, w.cell.QueuedBytes())
	require.Len(w, all.Books, len(w.sold))
	require.Equal(w, w.cell.allowances["acme"], all.Standby["acme"], "money is stranded")
	if deposit := all.Accounts[0].Deposit; deposit >= 40_000 {
		require.GreaterOrEqual(w, all.Standby["acme"], min(deposit/3, 1_500_000))
	}
}

// recent picks one of the last few.
func recent[T any](t *rapid.T, all []T) T {
	if len(all) == 0 {
		t.Skip()
	}
	return all[len(all)-1-rapid.IntRange(0, min(len(all)-1, 5)).Draw(t, "age")]
}

func TestEveryBookIsBackedThoughMessagesAreLostRepeatedAndLateAndTheMoneyGroupIsRestored(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		amount := rapid.Uint64Range(1, 100_000)
		t.Repeat(map[string]func(*rapid.T){
			"ask":    func(*rapid.T) { w.requests = append(w.requests, w.cell.Request()) },
			"answer": func(t *rapid.T) { w.answers = append(w.answers, w.answer(recent(t, w.requests))) },
			"hear":   func(t *rapid.T) { w.hear(recent(t, w.answers)) },
			"exchange": func(*rapid.T) {
				w.requests = append(w.requests, w.cell.Request())
				w.answers = append(w.answers, w.answer(w.cell.Request()))
				w.hear(w.answers[len(w.answers)-1])
			},
			"buy": func(t *rapid.T) {
				w.calls = append(w.calls, w.newCall(amount.Draw(t, "prize")))
				_ = w.use(w.calls[len(w.calls)-1]) // The cell refuses until it has heard of the money group.
			},
			"buy again": func(t *rapid.T) { _ = w.use(recent(t, w.calls)) }, // It refuses all but the last.
			"fund":      func(t *rapid.T) { w.fund(amount.Draw(t, "funding")) },
			"withdraw": func(t *rapid.T) {
				withdrawal := &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: amount.Draw(t, "withdrawal")}
				w.do(&moneyv1.Command{Caller: admin, Change: &moneyv1.Command_WithdrawFunds{WithdrawFunds: withdrawal}})
			},
			"restore": func(*rapid.T) { w.restoreMoney() },
			"restart": func(*rapid.T) {
				require.NoError(t, w.cell.Restore(w.snapshot()))
				require.NoError(t, w.money.Restore(w.money.Snapshot()))
			},
			"": func(*rapid.T) { w.checkBacked() },
		})
		w.checkAgreed()
	})
}

func TestACellThatIsEmptiedOrRolledBackBeginsAgainAndStrandsNothing(t *testing.T) {
	for _, emptied := range []bool{true, false} {
		w := newWorld(t)
		w.settle()
		old := w.snapshot()
		for range 5 {
			require.NoError(t, w.use(w.newCall(1000)))
		}
		w.settle()
		if emptied {
			old = nil
		} else {
			w.restoreMoney()
		}
		require.NoError(t, w.cell.Restore(old))
		call := w.newCall(1000)
		call.LifeUnixMs = w.money.Stats().Life
		require.Error(t, w.use(call), "its entry would have a number that the money group has had")
		w.settle()
		require.NoError(t, w.use(call))
		w.checkAgreed()
		require.Len(t, w.sold, 6)
	}
}

func TestAMoneyGroupThatLostEntriesStillOpensTheBooksThatTheCellHas(t *testing.T) {
	w := newWorld(t)
	backup := w.money.Snapshot()
	w.settle()
	require.NoError(t, w.use(w.newCall(1000)))
	require.NoError(t, w.money.Restore(backup))
	w.restoreMoney()
	w.checkAgreed()
}

func TestARunFromBeforeARestoreGetsNoBook(t *testing.T) {
	w := newWorld(t)
	w.settle()
	call := w.newCall(1000)
	w.restoreMoney()
	w.settle()
	require.NoError(t, w.use(call))
	require.Empty(t, w.sold)
}

func TestABacklogIsHandedOverInSmallBatches(t *testing.T) {
	w := newWorld(t)
	w.settle()
	stubs := make([]*pb.Stub, 1000)
	for i := range stubs {
		stubs[i] = &pb.Stub{Book: named("book")[:16], Offset: uint64(i), Size: 1, Worker: named("worker")}
	}
	charge := func(book string) []*pb.Stub { return []*pb.Stub{{Book: named(book)[:16], Offset: 7, Size: 9}} }
	tickets := &pb.LodgeRequest{Stubs: stubs, Charges: charge("charged"), Flagged: charge("flagged"), Debts: []*pb.EarnedDebt{{Report: 1}}}
	for range 20 {
		call := w.newCall(100)
		call.Tickets = tickets
		require.NoError(t, w.use(call))
	}
	r := w.cell.Request()
	require.True(t, r.Backlog)
	require.Less(t, proto.Size(r), 1<<20)
	require.NoError(t, w.cell.Restore(w.snapshot()))
	require.True(t, proto.Equal(r, w.cell.Request()))
	require.True(t, proto.Equal(tickets, r.Entries[1].Tickets))
	w.checkAgreed()
}

func TestACallThatTheMoneyGroupCouldNotApplyIsRefused(t *testing.T) {
	w := newWorld(t)
	w.settle()
	for name, spoil := range map[string]func(*pb.UseStandbyRequest){
		"run":    func(r *pb.UseStandbyRequest) { r.Run = r.Run[1:] },
		"id":     func(r *pb.UseStandbyRequest) { r.Orders[0].Id = nil },
		"least":  func(r *pb.UseStandbyRequest) { r.Orders[0].Least = 0 },
		"draw":   func(r *pb.UseStandbyRequest) { r.Orders[0].Draw = 0 },
		"worker": func(r *pb.UseStandbyRequest) { r.Tickets = &pb.LodgeRequest{Stubs: []*pb.Stub{{Worker: []byte{1}}}} },
	} {
		call := w.newCall(1000)
		spoil(call)
		require.Error(t, w.use(call), name)
	}
	require.Zero(t, w.cell.QueuedBytes())
}
