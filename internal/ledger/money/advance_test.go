package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

func (w *world) pledgeOrder(account string, price uint64, pledges ...*pb.Stub) *pb.BuyBooksRequest_Order {
	order := w.order(account, price, price)
	order.Pledges = pledges
	return order
}

// dryWorld has a full fund, and an account "rogue" with all of its money in the book that is returned.
func dryWorld(t *testing.T, prize uint64) (*world, *ticket.Book) {
	w := newWorld(t, fundRules())
	w.fill(funds)
	w.addAccount("rogue", prize, 0)
	return w, w.buy("g0", w.order("rogue", prize, prize))
}

// earn gives worker w0 a charged ticket for a book from an offset to its end.
func (w *world) earn(book *ticket.Book, offset uint64) {
	if size := uint64(book.Prize) - offset; size > 0 {
		w.registerTickets(stub(book, "w0", offset, size))
		w.mark(pb.Book_CHARGE_CHARGED, stub(book, "w0", offset, size))
	}
}

// The tenant owns worker w0. It runs dry, has a ticket made void, and hands the result in late, again and again.
// Each point of a book is as likely as any other, so its gains at all of them must add up to nothing.
func TestATenantGainsNothingFromTheFundHoweverOftenItRunsDry(t *testing.T) {
	const prize = 8
	for name, plan := range map[string]struct {
		void                    uint64
		reserve, renews, lapses bool
	}{
		"one ticket is late":     {void: 3},
		"the whole book is late": {void: prize},
		"the reserve bought it":  {void: prize, reserve: true},
		"the cover is renewed":   {void: 3, renews: true},
		"the result never comes": {void: 3, lapses: true},
		"it lapses once renewed": {void: 5, renews: true, lapses: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, first := dryWorld(t, prize)
			w.earn(first, 0)
			w.advance(1)
			gainAt := map[ticket.Amount]int64{}
			for len(gainAt) < prize {
				funding, order := &pb.FundAccountRequest{RequestId: w.id(), Account: "rogue", Deposit: prize}, w.order("rogue", prize, prize)
				if plan.reserve {
					funding.Deposit, funding.Reserve, order.Rerun = 0, prize, true
				}
				w.must(admin, funding)
				wonBefore, fundBefore := w.worker("w0").Won, w.inspect().Fund.Balance

				book := w.buy("g0", order)
				cover := w.buy("g0", w.pledgeOrder("rogue", plan.void, stub(book, "w0", 0, plan.void)))
				require.NotNil(t, cover, "an honest worker would go unpaid")
				w.must(gateway("g0"), voids(book, 0, plan.void))
				w.earn(book, plan.void)
				if old := cover; plan.renews {
					cover = w.buy("g0", w.pledgeOrder("rogue", plan.void, stub(old, "w0", 0, plan.void)))
					w.must(gateway("g0"), voids(old, 0, plan.void))
				}
				if plan.lapses {
					w.must(gateway("g0"), voids(cover, 0, plan.void))
				} else {
					w.earn(cover, 0)
				}
				w.advance(1)
				point := w.point(book)
				if left := w.account("rogue").Deposit; left > 0 {
					w.earn(w.buy("g0", w.order("rogue", left, left)), 0)
					w.advance(1)
				}

				a, gain := w.account("rogue"), int64(w.worker("w0").Won-wonBefore)-prize
				require.Zero(t, a.Deposit+a.Reserve+a.Escrow+a.Advanced)
				require.Equal(t, gain, int64(fundBefore)-int64(w.inspect().Fund.Balance))
				checkFund(t, w.inspect())
				if earlier, seen := gainAt[point]; seen {
					require.Equal(t, earlier, gain)
				}
				gainAt[point] = gain
			}
			var sum int64
			for _, gain := range gainAt {
				sum += gain
			}
			require.Zero(t, sum, "the gains at each point: %v", gainAt)
		})
	}
}

func TestTheFundTakesOnlyPledgesThatAreWorthTheAdvance(t *testing.T) {
	w, book := dryWorld(t, 1000)
	others := w.buy("g0", w.order("acme", 1000, 1000))
	cover := w.buy("g0", w.pledgeOrder("rogue", 100, stub(book, "w0", 0, 100)))
	for name, pledges := range map[string][]*pb.Stub{
		"none":              nil,
		"too small":         {stub(book, "w0", 200, 99)},
		"pledged already":   {stub(book, "w0", 99, 100)},
		"offered twice":     {stub(book, "w0", 200, 50), stub(book, "w0", 200, 50)},
		"beyond the book":   {stub(book, "w0", 901, 100)},
		"another account's": {stub(others, "w0", 0, 100)},
	} {
		require.Nil(t, w.buy("g0", w.pledgeOrder("rogue", 100, pledges...)), name)
	}
	require.NotNil(t, w.buy("g0", w.pledgeOrder("rogue", 100, stub(book, "w0", 200, 60), stub(cover, "w0", 0, 40))), "two tickets add up")
	w.advance(1)
	require.Nil(t, w.buy("g0", w.pledgeOrder("rogue", 100, stub(book, "w0", 500, 100))), "it is drawn")
}

func TestAPledgedTicketThatStandsIsItsWorkers(t *testing.T) {
	w, book := dryWorld(t, 1000)
	w.earn(book, 0)
	cover := w.buy("g0", w.pledgeOrder("rogue", 1000, stub(book, "w0", 0, 1000)))
	w.must(gateway("g0"), voids(cover, 0, 1000))
	w.advance(1)
	require.EqualValues(t, 1000, w.worker("w0").Won)
	require.EqualValues(t, funds, w.inspect().Fund.Balance)
	require.Zero(t, w.account("rogue").Deposit)
}
