package peers

import (
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// See journal/bugs/ledger/read-overtakes-notes-at-a-busy-ledger.md.
func TestNoReadOvertakesTheGapReportsThatABusyLedgerIsSlowToTake(t *testing.T) {
	const symptom = "reads lacked a gap that was due"
	const leastRun, inTransit = 40 * time.Second, 500 * time.Millisecond
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for i := range *outageSeeds {
		simnet.Run(t, fmt.Sprint(*firstOutageSeed+i), func(t *testing.T) {
			var answered, early atomic.Int32
			playOutage(t, *firstOutageSeed+i, *ledgerBusy, func(g *modelGateway, channel string, began time.Time) {
				relays := playlink.NewRelays(g.Client, nil)
				for strings.HasSuffix(channel, "0") && time.Since(began) < leastRun && pace.Sleep(t.Context(), askEvery) {
					sent := time.Since(began)
					if view, err := relays.Read(t.Context(), channel, nil); err == nil {
						if answered.Add(1); sent > time.Duration(view.Next()+1)*deadlines.SegmentLength+deadlines.Gap+inTransit {
							early.Add(1)
						}
					}
				}
			})
			t.Logf("%d of %d reads were early", early.Load(), answered.Load())
			require.Zero(t, early.Load(), symptom)
		})
	}
}
