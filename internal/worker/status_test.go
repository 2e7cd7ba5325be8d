package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func TestAConvictIsToldTheDateOfItsForfeit(t *testing.T) {
	var s Status
	s.addLedger(&pb.PollResponse{Round: 100, Rules: &pb.Rules{RoundMs: 2000}, Worker: &pb.Worker{Standing: pb.Worker_STANDING_BANNED, HeldUntil: 1900}})
	require.WithinDuration(t, time.Now().Add(time.Hour), s.ForfeitAt, time.Minute)
	require.Contains(t, s.IdleCause, "conviction list")
}
