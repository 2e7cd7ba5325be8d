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

func TestADisputeWaitsForARefereeUntilItsEngineIsRetired(t *testing.T) {
	s, retired, now := (&host{dir: t.TempDir()}).start(t), false, time.Now()
	s.retired = func(string) bool { return retired }
	receipt, evidence := signedBy(identity.New(), "wrong")
	require.NoError(t, s.file(&pb.Dispute{Receipt: canon.Marshal(receipt), Evidence: evidence}, now))
	for range 7 * 24 {
		now = now.Add(time.Hour)
		s.sweep(now)
		r, kept := s.lookUp(proof.Sum(canon.Marshal(receipt)))
		require.True(t, kept)
		require.Less(t, now.Sub(r.filedAt), keptFor, "gateways and referees would forget it")
	}
	retired = true
	s.sweep(now.Add(keptFor))
	require.Empty(t, s.Accused())
}
