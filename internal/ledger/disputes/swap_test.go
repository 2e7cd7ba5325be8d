package disputes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// The second worker's offence against the first may be dropped. This holds that limit to its bound. See journal/bugs/checks/full-docket-frees-second-cheat.md.
func TestTwoWorkersThatFillTheDisputeStoreStayAccusedAndAreHeardAgainstAnyOtherRival(t *testing.T) {
	first, second := identity.New(), identity.New()
	s := (&host{dir: t.TempDir()}).start(t)
	s.fill(flood(first, second))
	offend := func(output string, rival proof.Key) (kept bool) {
		receipt, evidence := signedBy(second, output)
		offence := &pb.Dispute{Receipt: canon.Marshal(receipt), Rival: rival[:], Evidence: evidence}
		_ = s.file(offence, time.Now()) // The records tell.
		_, kept = s.records[proof.Sum(offence.Receipt)]
		return kept
	}
	offend("against the first", first.Key())
	require.True(t, offend("against a stranger", identity.New().Key()))

	open := map[proof.Key]int{}
	for _, r := range s.records {
		open[r.worker]++
	}
	require.Len(t, s.records, maxDisputes)
	require.InDelta(t, maxDisputes/2, open[first.Key()], 2, "all of its work is still checked")
	require.InDelta(t, maxDisputes/2, open[second.Key()], 2, "all of its work is still checked")
}
