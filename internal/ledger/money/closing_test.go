package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// drawnInSilence has a book of one registered ticket drawn, though its gateway's last report left it open.
func drawnInSilence(t *testing.T, registered bool) (*world, *ticket.Book) {
	t.Helper()
	w := newWorld(t, shortRules())
	book := w.buy("g0", w.order("acme", 100, 100))
	w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0"), Sequence: 2, Unsettled: uint64(book.Draw)})
	w.advance(1)
	if registered {
		stubs := []*pb.Stub{{Book: book.ID[:], Size: 100, Worker: key("w0")}}
		w.must(gateway("g0"), &moneyv1.TicketRegistration{Request: &pb.LodgeRequest{Run: key("g0"), Stubs: stubs}, Entropy: key("entropy")})
	}
	w.advance(2)
	w.refused(money.Early, nil, claim(book, "w0", 0, 100))
	require.Zero(t, w.worker("w0").Won)

	snapshot := w.m.Snapshot()
	w.m = money.New()
	require.NoError(t, w.m.Restore(snapshot))
	return w, book
}

func TestVoidsThatComeAfterTheDrawStillCount(t *testing.T) {
	w, book := drawnInSilence(t, true)
	point := uint64(book.Point(ticket.Seed(w.poll("w0", uint64(book.Draw)).Draws[0].Seed)))
	report := voids(book, point, 1)
	report.Sequence, report.Unsettled = 3, w.round()+5
	require.Empty(t, w.must(gateway("g0"), report).(*pb.ReportResponse).TooLate)
	w.advance(1)
	require.EqualValues(t, funds, w.account("acme").Deposit)
	w.refused(money.Unmet, nil, claim(book, "w0", 0, 100))
}

func TestAWinWaitsForItsGatewayOnlyWhileThatMayHaveVoids(t *testing.T) {
	report := func(sequence, unsettled uint64) func(*world) {
		return func(w *world) {
			w.must(gateway("g0"), &pb.ReportRequest{Run: key("g0"), Sequence: sequence, Unsettled: unsettled})
		}
	}
	longest := money.VoidRounds(shortRules()) - 2
	for name, test := range map[string]struct {
		event  func(*world)
		rounds uint64
	}{
		"it has no more":       {report(3, 2), 1},
		"it stops":             {report(3, 0), 1},
		"it has started again": {func(w *world) { w.must(gateway("g0"), start("g0-again")) }, 1},
		"it may have more":     {report(3, 1), longest},
		"an old report comes":  {report(2, 0), longest},
		"it never returns":     {func(*world) {}, longest},
	} {
		for _, registered := range []bool{true, false} {
			w, book := drawnInSilence(t, registered)
			test.event(w)
			w.advance(test.rounds - 1)
			w.refused(money.Early, nil, claim(book, "w0", 0, 100))
			if w.advance(1); !registered {
				w.must(nil, claim(book, "w0", 0, 100))
			}
			require.EqualValues(t, 100, w.worker("w0").Won, name)
			require.NotEmpty(t, w.must(gateway("g0"), voids(book, 0, 100)).(*pb.ReportResponse).TooLate, name)
		}
	}
}
