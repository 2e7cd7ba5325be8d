package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A gateway buys books at once, and first reports a round later. Only a report makes its books wait for voids.
func TestAWinWaitsForAGatewayThatIsCutOffBeforeItsFirstReport(t *testing.T) {
	const symptom = "the ticket was paid before its gateway could make it void"
	if knownbug.Fails(t, symptom) {
		return
	}
	w := newWorld(t, shortRules())
	book := w.buy("g0", w.order("acme", 100, 100))
	w.advance(1)
	stubs := []*pb.Stub{{Book: book.ID[:], Size: 100, Worker: key("w0")}}
	w.must(gateway("g0"), &moneyv1.TicketRegistration{Request: &pb.LodgeRequest{Run: key("g0"), Stubs: stubs}, Entropy: key("entropy")})
	w.advance(2)
	require.Zero(t, w.worker("w0").Won, symptom)
}
