package money_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// These tests compare books with tickets that win independently, at the same odds and prize.
const (
	jobPrice  = 125
	odds      = 1000
	fullPrize = jobPrice * odds
)

// independentWins draws that many tickets, skipping from one win to the next.
func independentWins(random *rand.Rand, tickets int) (wins int) {
	for at := 0; ; wins++ {
		if at += 1 + int(math.Log(1-random.Float64())/math.Log(1-1.0/odds)); at > tickets {
			return wins
		}
	}
}

// Each scheme issues tickets worth exactly the funds.
func TestBooksNeverOverspend(t *testing.T) {
	const runs = 20_000
	random := rand.New(rand.NewPCG(1, 2))
	for _, prizes := range []int{10, 100, 1000} {
		wins := make([]int, runs)
		var over, unpaid, owed float64
		for i := range wins {
			wins[i] = independentWins(random, prizes*odds)
			owed += float64(wins[i])
			if wins[i] > prizes {
				over++
				unpaid += float64(wins[i] - prizes)
			}
		}
		slices.Sort(wins)
		t.Logf("independent, funds of %4d prizes: %.1f%% of runs overspent, %.1f%% of winnings unpaid, %.2f times the funds to cover 999 runs in 1,000",
			prizes, 100*over/runs, 100*unpaid/owed, float64(wins[runs*999/1000])/float64(prizes))
		require.Greater(t, over/runs, 0.35)

		w := newWorld(t, shortRules())
		w.addAccount("exact", uint64(prizes*fullPrize), 0)
		for book := w.buy("g0", w.order("exact", fullPrize, fullPrize)); book != nil; book = w.buy("g0", w.order("exact", fullPrize, fullPrize)) {
			point := book.Point(w.advance(1))
			w.must(nil, claim(book, "w0", point-point%jobPrice, jobPrice))
		}
		require.EqualValues(t, prizes*fullPrize, w.account("exact").Paid)
	}
}

// lockedPrizes returns the mean escrow of one channel, which makes four jobs a round. Each book
// is used for so many tickets, the rest is void, and it is drawn a margin after the last.
func lockedPrizes(t *testing.T, ticketsPerBook, margin uint64) (mean float64) {
	const jobsPerRound, rounds = 4, 5000
	w := newWorld(t, money.DefaultRules())
	waiting := map[uint64][]*ticket.Book{}
	for job := range uint64(rounds * jobsPerRound) {
		if job%ticketsPerBook == 0 {
			order := w.order("acme", fullPrize, fullPrize)
			order.Draw = w.round() + ticketsPerBook/jobsPerRound + margin
			book := w.buy("g0", order)
			if used := ticketsPerBook * jobPrice; used < fullPrize {
				w.must(gateway("g0"), voids(book, used, fullPrize-used))
			}
			waiting[order.Draw] = append(waiting[order.Draw], book)
		}
		if (job+1)%jobsPerRound == 0 {
			mean += float64(w.account("acme").Escrow) / fullPrize / rounds
			w.advance(1)
			for _, book := range waiting[w.round()] {
				w.do(nil, claim(book, "w0", 0, fullPrize))
			}
		}
	}
	return mean
}

// A book with a single ticket is an independent ticket whose prize is locked.
func TestLockedCapital(t *testing.T) {
	const margin = uint64(ticket.GatewayMargin)
	books, soon, asLate := lockedPrizes(t, odds, margin), lockedPrizes(t, 1, margin), lockedPrizes(t, 1, odds/4+margin)
	t.Logf("prizes in escrow: %.2f with books; with a lock for each ticket, %.0f if drawn after 10 s and %.0f if as late as a book", books, soon, asLate)
	require.Less(t, books, 1.1)
	require.Greater(t, soon, 10*books)
}

// A worker does one in 240 of the jobs in every book, as one of a gateway's 240 workers would.
func TestAWorkersVariance(t *testing.T) {
	const workers, share = 240, 1000
	w := emptyWorld(t, shortRules())
	won := make([]float64, workers)
	books := 0
	for _, expectedWins := range []int{10, 100, 1000} {
		for seed := w.advance(1); books < expectedWins*workers; books++ {
			book := ticket.Book{ID: ticket.BookID(w.order("", 0, 0).Id), Prize: workers * share}
			won[book.Point(seed)/share]++
		}
		var squares float64
		for _, wins := range won {
			squares += math.Pow(wins/float64(expectedWins)-1, 2)
		}
		deviation := math.Sqrt(squares / workers)
		t.Logf("%4d wins expected: standard deviation %.1f%%, worst %+.0f%%", expectedWins, 100*deviation, 100*(slices.Min(won)/float64(expectedWins)-1))
		require.InEpsilon(t, 1/math.Sqrt(float64(expectedWins)), deviation, 0.2)
	}
}
