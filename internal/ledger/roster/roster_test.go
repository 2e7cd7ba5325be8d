package roster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

func call(store, id string) *pb.FollowRequest {
	return &pb.FollowRequest{Recorder: &pb.Recorder{Store: store, StoreId: id}}
}

func TestANodeGivesNoFeedUntilItHasHadTimeToHearEveryRecorder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		for range 2 { // After its start, and after a pause.
			for range warmUp / CallEvery {
				require.ErrorIs(t, r.Hear("one", call("s3://a", "a")), errWarmingUp)
				time.Sleep(CallEvery)
			}
			require.NoError(t, r.Hear("one", call("s3://a", "a")))
			time.Sleep(10 * time.Second)
			require.True(t, r.Recorders()[0].Absent)
		}
	})
}

func TestRecordersThatRunTogetherHaveOneStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		require.ErrorIs(t, r.Hear("one", call("s3://a", "a")), errWarmingUp)
		require.ErrorContains(t, r.Hear("two", call("s3://a", "b")), `"one" has another store`)
		require.ErrorContains(t, r.Hear("two", call("s3://typo", "")), "no recorder is known")
		require.ErrorIs(t, r.Hear("two", call("s3://a", "")), errWarmingUp)
		require.Equal(t, "a", r.Recorders()[1].StoreId)
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, r.Hear("two", call("s3://b", "b")), errWarmingUp, "once all have stopped, they can move")
	})
}
