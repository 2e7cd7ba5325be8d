package money_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func TestAWinIsPaidOnce(t *testing.T) {
	w := newWorld(t, shortRules())
	book := w.buy("g0", w.order("acme", 1000, 1000))
	require.EqualValues(t, 1000, w.account("acme").Escrow)
	w.refused(money.Early, nil, claim(book, "w0", 0, 1000))

	point, before := book.Point(w.advance(1)), w.operator("op").Balance
	w.refused(money.Unmet, nil, claim(book, "w0", (point+1)%1000, 1))
	w.refused(money.Invalid, nil, claim(book, "w0", 0, 1001))
	w.refused(money.Unknown, nil, claim(book, "stranger", point, 1))
	foreign := claim(book, "w0", point, 1)
	foreign.Run = key("another run")
	w.refused(money.Invalid, nil, foreign)

	payment := w.must(nil, claim(book, "w0", point, 1))
	w.advance(w.rules.ReceiptRounds - 1)
	require.True(t, proto.Equal(payment, w.must(nil, claim(book, "w0", point, 1))), "a repeat gets the same receipt")
	w.advance(1)
	w.refused(money.Unknown, nil, claim(book, "w0", point, 1))

	require.Equal(t, before+1000, w.operator("op").Balance)
	a := w.account("acme")
	require.Equal(t, []uint64{funds - 1000, 0, 1000}, []uint64{a.Deposit, a.Escrow, a.Paid})
}

func TestTwoIssuersOfOneBookCannotMakeItPayTwice(t *testing.T) {
	w := newWorld(t, shortRules())
	book := w.buy("g0", w.order("acme", 1000, 1000))
	w.advance(1)
	w.must(nil, claim(book, "w0", 0, 1000))
	w.refused(money.Taken, nil, claim(book, "w1", 0, 1000))
	require.EqualValues(t, 1000, w.account("acme").Paid)
}

func TestBuyingIsIdempotentAndBoundToARun(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addGateway("g1")
	order := w.order("acme", 10, 1000)
	book := w.buy("g0", order)
	require.Equal(t, book, w.buy("g0", order))
	require.EqualValues(t, 1000, w.account("acme").Escrow)

	require.Contains(t, w.sale("g1", order).Refusal, "another run")
	w.refused(money.Denied, gateway("g1"), &pb.BuyBooksRequest{Run: key("g0")})
	w.refused(money.Denied, gateway("g1"), voids(book, 0, 1))
	theirs := voids(book, 0, 1)
	theirs.Run = key("g1")
	require.Len(t, w.must(gateway("g1"), theirs).(*pb.ReportResponse).Refused, 1)
}

func TestALateOrderCannotReviveABook(t *testing.T) {
	w := newWorld(t, shortRules())
	order := w.order("acme", 1000, 1000)
	order.Draw = w.rules.BookRounds
	w.must(gateway("g0"), voids(w.buy("g0", order), 0, 1000))
	for range w.rules.BookRounds + 2*w.rules.ReceiptRounds {
		w.sale("g0", order)
		require.Zero(t, w.account("acme").Escrow)
		w.advance(1)
	}
	require.Zero(t, w.m.Stats().Books)
}

func TestBadOrdersAreRefusedAlone(t *testing.T) {
	w := newWorld(t, shortRules())
	w.advance(3)
	for name, spoil := range map[string]func(*pb.BuyBooksRequest_Order){
		"short id":        func(o *pb.BuyBooksRequest_Order) { o.Id = o.Id[1:] },
		"no such account": func(o *pb.BuyBooksRequest_Order) { o.Account = "nobody" },
		"empty book":      func(o *pb.BuyBooksRequest_Order) { o.Least = 0 },
		"least over most": func(o *pb.BuyBooksRequest_Order) { o.Most = 9 },
		"drawn already":   func(o *pb.BuyBooksRequest_Order) { o.Draw = 3 },
		"too far ahead":   func(o *pb.BuyBooksRequest_Order) { o.Draw = 4 + w.rules.BookRounds },
	} {
		orders := []*pb.BuyBooksRequest_Order{w.order("acme", 10, 10), w.order("acme", 10, 10)}
		spoil(orders[0])
		sales := w.must(gateway("g0"), &pb.BuyBooksRequest{Run: key("g0"), Orders: orders}).(*pb.BuyBooksResponse).Sales
		require.NotEmpty(t, sales[0].Refusal, name)
		require.NotEmpty(t, sales[1].Book, name)
	}
	require.EqualValues(t, 60, w.account("acme").Escrow)
}

func TestAVoidPointGoesBackAtTheDraw(t *testing.T) {
	w := newWorld(t, shortRules())
	outcomes := map[bool]int{}
	for range 40 {
		before := w.account("acme").Deposit
		book := w.buy("g0", w.order("acme", 100, 100))
		w.must(gateway("g0"), voids(book, 30, 20, 0, 35, 0, 10))
		void := book.Point(w.advance(1)) < 50
		outcomes[void]++
		require.Equal(t, void, w.account("acme").Deposit == before)
		require.Equal(t, void, w.do(nil, claim(book, "w0", 0, 100)).Err != nil)
	}
	require.Len(t, outcomes, 2)
}

func TestAVoidAfterTheDrawIsRefused(t *testing.T) {
	w := newWorld(t, shortRules())
	book := w.buy("g0", w.order("acme", 100, 100))
	w.advance(1)
	require.Equal(t, [][]byte{book.ID[:]}, w.must(gateway("g0"), voids(book, 0, 100)).(*pb.ReportResponse).TooLate)
	w.must(nil, claim(book, "w0", 0, 100))
}

func TestVoidsAreBounded(t *testing.T) {
	w := newWorld(t, shortRules())
	book := w.buy("g0", w.order("acme", 10_000, 10_000))
	var comb []uint64
	for i := range uint64(4097) {
		comb = append(comb, 2*i, 1)
	}
	for _, bad := range [][]uint64{{0, 1, 9999, 2}, {1, 1<<64 - 1}, {5, 0}, comb} {
		require.Len(t, w.must(gateway("g0"), voids(book, bad...)).(*pb.ReportResponse).Refused, 1)
	}
	require.Zero(t, w.inspect().Books[0].VoidTotal)
}

func TestAnUnclaimedPrizeGoesBack(t *testing.T) {
	w := newWorld(t, shortRules())
	claimed, left := w.buy("g0", w.order("acme", 100, 100)), w.buy("g0", w.order("acme", 100, 100))
	w.advance(1 + w.rules.ClaimRounds)
	require.EqualValues(t, 1, w.poll("w0", 1).Draws[0].Round, "a worker can still learn the draw")
	w.must(nil, claim(claimed, "w0", 0, 100))
	w.advance(1)
	w.refused(money.Unmet, nil, claim(left, "w0", 0, 100))
	require.EqualValues(t, funds-100, w.account("acme").Deposit)
}

func TestOnlyRerunsDrawOnTheReserve(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addAccount("poor", 100, 500)
	rerun := func() *ticket.Book {
		order := w.order("poor", 100, 100)
		order.Rerun = true
		return w.buy("g0", order)
	}
	require.NotNil(t, rerun())
	require.EqualValues(t, 500, w.account("poor").Reserve, "the deposit comes first")
	require.Nil(t, w.buy("g0", w.order("poor", 100, 100)))
	book := rerun()
	require.EqualValues(t, 400, w.account("poor").Reserve)
	w.must(gateway("g0"), voids(book, 0, 100))
	a := w.account("poor")
	require.Equal(t, []uint64{0, 500}, []uint64{a.Deposit, a.Reserve})
}

func TestASmallAccountSpendsItsLastCoin(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addAccount("small", 1234, 0)
	for w.buy("g0", w.order("small", 100, 100_000)) != nil {
		require.Less(t, w.m.Stats().Books, 13)
	}
	require.EqualValues(t, 1234, w.account("small").Escrow)
}

// issuedAtFirstRefusal runs ten gateways that each hold two books for jobs and two for re-runs,
// and returns the share of the deposit that became tickets. Busy of them get segments.
func issuedAtFirstRefusal(t require.TestingT, deposit uint64, busy int) (share float64, books int) {
	const segment, check, most = 500, 125, 125_000 // four renditions at the default rate; one; 1,000
	w := emptyWorld(t, shortRules())
	w.addAccount("acme", deposit, deposit/10)
	type payer struct{ current, next ticket.Amount }
	var payers [10][2]payer
	refill := func(g, kind int) (prize ticket.Amount) {
		order := w.order("acme", []uint64{segment, check}[kind], most)
		order.Rerun = kind == 1
		if w.account("acme").Deposit < order.Least {
			return 0 // Tickets from the reserve are not the deposit's.
		}
		return w.buy(fmt.Sprint("g", g), order).Prize
	}
	for g := range payers {
		w.addGateway(fmt.Sprint("g", g))
		for kind := range 2 {
			payers[g][kind] = payer{refill(g, kind), refill(g, kind)}
		}
	}
	var issued ticket.Amount
	spend := func(g, kind int, price ticket.Amount) bool {
		p := &payers[g][kind]
		if p.current < price {
			p.current, p.next = p.next, refill(g, kind)
		}
		if p.current < price {
			return false
		}
		p.current -= price
		issued += price
		return true
	}
	random := rand.New(rand.NewPCG(1, 2))
	for g := 0; spend(g, 0, segment); g = random.IntN(busy) {
		if random.IntN(5) == 0 {
			spend(g, 1, check)
		}
	}
	return float64(issued) / float64(deposit), w.m.Stats().Books
}

func TestTenGatewaysIssueNineTenthsOfADeposit(t *testing.T) {
	for _, deposit := range []uint64{125_000, 1_250_000, 12_500_000, 125_000_000} {
		for _, busy := range []int{1, 10} {
			share, books := issuedAtFirstRefusal(t, deposit, busy)
			t.Logf("%7d jobs of deposit, %2d busy gateways: %.1f%% issued, from %d books", deposit/125, busy, 100*share, books)
			require.GreaterOrEqual(t, share, 0.9)
		}
	}
}

func TestADrawCountsOnlyAsTheNextRound(t *testing.T) {
	w := newWorld(t, shortRules())
	seed := w.advance(2)
	for _, round := range []uint64{1, 2, 4} {
		w.refused(money.Unmet, nil, &pb.Draw{Round: round, Seed: key("late")})
	}
	draws := w.poll("w0", 2).Draws
	require.Len(t, draws, 1)
	require.Equal(t, seed[:], draws[0].Seed)
}

func TestDrawsComeInPages(t *testing.T) {
	w := newWorld(t, money.DefaultRules())
	w.advance(1500)
	require.Empty(t, w.poll("w0", 0).Draws)
	require.Len(t, w.poll("w0", 1).Draws, 1000)
	require.Len(t, w.poll("w0", 1001).Draws, 500)
	require.Empty(t, w.poll("w0", 1<<64-1).Draws)
}
