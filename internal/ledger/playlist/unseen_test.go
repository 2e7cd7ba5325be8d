package playlist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

func TestALeapTakesBackOnlyTheUsageThatAnOutageHid(t *testing.T) {
	for outage, counted := range map[bool]uint64{false: 7, true: 6} {
		l := onAirWithNotices(t)
		for _, p := range []proof.Position{2, 4, 1, 6, 3, 8, 5} { // Some listing always waits behind an undecided position.
			decide := decideOf(l.openOf("news", 1, p, fmt.Sprint(p), 1, 0), listingBy("gateway-1"), l.machine.Now()+30_000)
			decide.GetDecide().Price = 500
			l.commit(&pb.Batch{Hour: 7, Commands: []*pb.Command{decide}})
		}
		require.EqualValues(t, 7, l.machine.View("news").Next())
		if l.restart(t); outage {
			l.elect(2*playview.MaxAhead*2000, 0)
		}
		l.apply(leapTo(2 * playview.MaxAhead))
		_, history := l.machine.Describe("news")
		require.Equal(t, []Usage{{7, counted * 2000, counted * 500}}, history.ByHour(), "after an outage: %t", outage)
	}
}
