package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// A gateway buys books at once, and first reports a round later.
func TestAWinWaitsForAGatewayThatIsCutOffBeforeItsFirstReport(t *testing.T) {
	for name, test := range map[string]struct {
		event func(*world, *pb.ReportRequest)
		won   uint64
	}{
		"it has a void":    {func(w *world, r *pb.ReportRequest) { w.must(gateway("g1"), r) }, 0},
		"it has none":      {func(w *world, r *pb.ReportRequest) { r.Voids = nil; w.must(gateway("g1"), r) }, 100},
		"it never returns": {func(w *world, _ *pb.ReportRequest) { w.advance(money.VoidRounds(w.rules)) }, 100},
	} {
		w := newWorld(t, shortRules())
		w.must(gateway("g1"), start("g1"))
		book := w.buy("g1", w.order("acme", 100, 100))
		w.advance(1)
		stubs := []*pb.Stub{{Book: book.ID[:], Size: 100, Worker: key("w0")}}
		w.must(gateway("g1"), &moneyv1.TicketRegistration{Request: &pb.LodgeRequest{Run: key("g1"), Stubs: stubs}, Entropy: key("entropy")})
		w.advance(2)
		require.Zero(t, w.worker("w0").Won, "the ticket was paid before its gateway could make it void")

		first := voids(book, 0, 100)
		first.Sequence = 1
		test.event(w, first)
		w.advance(1)
		require.Equal(t, test.won, w.worker("w0").Won, name)
	}
}
