package roster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// exchange has a recorder call with the last answer that it took.
func exchange(r *Roster, name string, taken *pb.FollowResponse) *pb.FollowResponse {
	request, reply := call("s3://a", "a"), new(pb.FollowResponse)
	request.LastPresent, request.LastPresentId = taken.GetPresent(), taken.GetPresentId()
	if r.Hear(name, request, nil) == nil {
		r.TellPresent(name, reply)
	}
	return reply
}

func TestACallThatArrivesLateDoesNotShowThatAStandInHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		var owner, standIn *pb.FollowResponse
		for range 10 {
			owner, standIn = exchange(r, "owner", owner), exchange(r, "stand-in", standIn)
			time.Sleep(CallEvery)
		}
		heldUp := standIn
		for range 10 {
			standIn = exchange(r, "stand-in", standIn)
			time.Sleep(CallEvery)
		}
		require.Equal(t, []string{"stand-in"}, standIn.Present)

		require.False(t, exchange(r, "owner", owner).MayLease)
		exchange(r, "stand-in", heldUp) // Its caller gave up on it long ago, and never sees the answer.
		require.False(t, exchange(r, "owner", owner).MayLease)

		exchange(r, "stand-in", exchange(r, "stand-in", standIn))
		require.True(t, exchange(r, "owner", owner).MayLease)
	})
}
