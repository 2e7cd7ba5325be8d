package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func (w *world) overturn(c *pb.Conviction) *pb.Conviction {
	return w.must(admin, &pb.OverturnRequest{Id: c.Id}).(*pb.Conviction)
}

// convictAWinner convicts "w0" after it was paid 1. It then wins 10 that is registered, 100 that it redeems, and 1000 that is registered late.
func convictAWinner(t *testing.T) (*world, *pb.Conviction, []*ticket.Book) {
	w := newWorld(t, shortRules())
	w.pay("acme", "w0", 1)
	var books []*ticket.Book
	for _, prize := range []uint64{10, 100, 1000} {
		books = append(books, w.buy("g0", w.order("acme", prize, prize)))
	}
	w.registerTickets(stub(books[0], "w0", 0, 10))
	conviction := w.convict("w0")
	w.advance(1)
	w.refused(money.Unmet, nil, claim(books[1], "w0", 0, 100))
	w.registerTickets(stub(books[2], "w0", 0, 1000))
	w.advance(w.rules.HoldRounds - 2)
	require.NoError(t, w.m.Restore(w.m.Snapshot()))

	convict, account := w.worker("w0"), w.account("acme")
	require.Equal(t, pb.Worker_STANDING_BANNED, convict.Standing)
	require.Equal(t, []uint64{bond, 1110, 1110, 0, 0}, []uint64{convict.Bond, convict.HeldWins, account.Escrow, account.Refunded, w.inspect().Burnt})
	return w, conviction, books
}

func TestAnOverturnInTheLastRoundCostsTheWorkerNothing(t *testing.T) {
	w, conviction, books := convictAWinner(t)
	overturned := w.overturn(conviction)
	require.True(t, overturned.Overturned)
	require.True(t, proto.Equal(overturned, w.overturn(conviction)), "a repeat")
	for _, book := range books {
		require.EqualValues(t, book.Prize, w.must(nil, claim(book, "w0", 0, book.Prize)).(*pb.Payment).Amount)
	}
	w.forfeit()
	worker := w.worker("w0")
	require.Equal(t, pb.Worker_STANDING_ACTIVE, worker.Standing)
	require.Equal(t, []uint64{bond, 1111, 0, 0}, []uint64{worker.Bond, worker.Won, worker.HeldWins, w.inspect().Burnt})
	require.EqualValues(t, 8*bond+1111, w.operator("op").Balance)
	require.EqualValues(t, funds-1111, w.account("acme").Deposit)
}

func TestHeldWinsGoBackWithTheRefundsWhenTheHoldEnds(t *testing.T) {
	w, conviction, _ := convictAWinner(t)
	w.advance(1)
	w.refused(money.Unmet, admin, &pb.OverturnRequest{Id: conviction.Id})
	require.Equal(t, []uint64{funds, 0, bond - 1}, []uint64{w.account("acme").Deposit, w.worker("w0").Bond, w.inspect().Burnt})
}

func TestAHeldWinGoesToNobodyElse(t *testing.T) {
	w, conviction, books := convictAWinner(t)
	w.refused(money.Taken, nil, claim(books[0], "w1", 0, 10))
	w.must(gateway("g0"), w.registration(stub(books[1], "w1", 0, 100)))
	w.overturn(w.convict("w1"))
	require.Equal(t, []uint64{1, 0}, []uint64{w.worker("w0").Won, w.worker("w1").Won})
	w.overturn(conviction)
	require.EqualValues(t, 1111, w.worker("w0").Won)
}

func TestEvidenceFromBeforeAnOverturnConvictsNoMore(t *testing.T) {
	w := newWorld(t, shortRules())
	evidence := func(segment string) *pb.Conviction { return &pb.Conviction{Id: key(segment), Worker: key("w0")} }
	first := w.must(nil, evidence("first")).(*pb.Conviction)
	require.True(t, proto.Equal(first, w.must(nil, evidence("filed during the ban"))))
	w.overturn(first)
	require.NoError(t, w.m.Restore(w.m.Snapshot()))
	w.refused(money.Unmet, nil, evidence("first"))
	w.refused(money.Unmet, nil, evidence("filed during the ban"))

	w.must(nil, evidence("new"))
	w.overturn(first)
	require.Equal(t, pb.Worker_STANDING_BANNED, w.worker("w0").Standing, "a late copy of the first overturn")
	w.refused(money.Unknown, admin, &pb.OverturnRequest{Id: key("never")})
}

func TestARetiredConvictGetsItsBondOnlyByAnOverturn(t *testing.T) {
	for _, wait := range []uint64{1, shortRules().UnlockRounds} {
		w := newWorld(t, shortRules())
		w.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w0")})
		conviction := w.convict("w0")
		w.advance(wait)
		w.overturn(conviction)
		require.Equal(t, pb.Worker_STANDING_RETIRED, w.worker("w0").Standing)
		w.advance(w.rules.UnlockRounds - 1)
		require.EqualValues(t, 8*bond, w.operator("op").Balance)
		w.advance(1)
		require.EqualValues(t, 9*bond, w.operator("op").Balance)
	}
}

func TestRulesThatNameNoPeriodHoldABondForAWeek(t *testing.T) {
	rules := shortRules()
	rules.RoundMs, rules.HoldRounds = 1000, 0
	require.EqualValues(t, 7*24*3600, newWorld(t, rules).convict("w0").HeldUntil)
}

func TestAConvictionIsRememberedWhileItsBondIsHeld(t *testing.T) {
	w := newWorld(t, shortRules())
	oldest := w.convict("w0")
	for range 10_000 {
		w.overturn(w.convict("w1"))
	}
	w.overturn(oldest)
	w.convict("w1")
	require.Len(t, w.inspect().Convictions, 10_000)
}

func TestARefundToADeletedAccountCanBeWithdrawn(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addAccount("gone", 900, 0)
	w.pay("gone", "w0", 900)
	w.convict("w0")
	w.must(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "gone", Delete: true})
	require.EqualValues(t, 900, w.forfeit().Refunded)
	w.must(as("gone"), &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "gone", Deposit: 900})
	w.advance(w.rules.UnlockRounds)
	require.EqualValues(t, 900, w.account("gone").Withdrawn)
}
