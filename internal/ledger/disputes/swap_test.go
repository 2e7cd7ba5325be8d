package disputes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestTwoWorkersThatFillTheDisputeStoreAndSwapPartsAreBothHeard(t *testing.T) {
	const symptom = "the second worker's only offence is dropped"
	if knownbug.Fails(t, symptom) {
		return
	}
	first, second := identity.New(), identity.New()
	s := (&host{dir: t.TempDir()}).start(t)
	s.fill(flood(first, second))
	receipt, evidence := signedBy(second, "wrong")
	rival := first.Key()
	offence := &pb.Dispute{Receipt: canon.Marshal(receipt), Rival: rival[:], Evidence: evidence}
	err := s.file(offence, time.Now())
	_, kept := s.records[proof.Sum(offence.Receipt)]
	require.True(t, kept, "%s: %v", symptom, err)
}
