package money_test

import (
	"flag"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

var fullYear = flag.Bool("year", false, "run a year of rounds under the default rules")

// Every round a book is bought and partly voided. Most winners are redeemed; the rest expire.
func TestStateStaysFlat(t *testing.T) {
	rules, rounds := money.DefaultRules(), uint64(365.25*24*1800)
	if !*fullYear {
		rules.ClaimRounds, rules.ReceiptRounds, rounds = 1000, 400, 24_000
	}
	w := newWorld(t, rules)
	w.must(admin, &pb.FundAccountRequest{RequestId: w.id(), Account: "acme", Deposit: 1 << 50})
	waiting := map[uint64]*ticket.Book{}
	var first struct{ snapshot, heap int }
	for month := range 12 {
		for range rounds / 12 {
			order := w.order("acme", 500, 125_000)
			order.Draw = w.round() + rules.BookRounds
			waiting[order.Draw] = w.buy("g0", order)
			w.must(gateway("g0"), voids(waiting[order.Draw], 1000, 200, 100_000, 25_000))
			w.advance(1)
			if book := waiting[w.round()]; book != nil && w.round()%10 != 0 {
				w.do(nil, claim(book, "w0", 0, book.Prize))
			}
			delete(waiting, w.round())
		}
		snapshot := len(w.m.Snapshot())
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		heap := int(memory.HeapAlloc)
		t.Logf("round %8d: %d books, snapshot %d bytes, heap %d bytes", w.round(), w.m.Stats().Books, snapshot, heap)
		if month == 0 {
			first.snapshot, first.heap = snapshot, heap
		}
		// Larger round numbers take another byte or two.
		require.Less(t, snapshot, first.snapshot*11/10)
		require.Less(t, heap, first.heap*11/10+512<<10)
	}
	require.NotZero(t, w.worker("w0").Won)
}
