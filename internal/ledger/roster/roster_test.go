package roster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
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
				require.ErrorIs(t, r.Hear("one", call("s3://a", "a"), nil), errWarmingUp)
				time.Sleep(CallEvery)
			}
			require.NoError(t, r.Hear("one", call("s3://a", "a"), nil))
			time.Sleep(10 * time.Second)
			require.True(t, r.Recorders()[0].Absent)
		}
	})
}

func TestRecordersThatRunTogetherHaveOneStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		require.ErrorIs(t, r.Hear("one", call("s3://a", "a"), nil), errWarmingUp)
		require.ErrorContains(t, r.Hear("two", call("s3://a", "b"), nil), "has another store")
		require.ErrorContains(t, r.Hear("two", call("s3://typo", ""), nil), "has another store")
		require.ErrorIs(t, r.Hear("two", call("s3://a", ""), nil), errWarmingUp)
		require.Equal(t, "a", r.Recorders()[1].StoreId)
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, r.Hear("two", call("s3://b", "b"), nil), errWarmingUp, "once all have stopped, they can move")
	})
}

func TestTheLedgersRecordOfTheStoreOutlastsAllRecorders(t *testing.T) {
	r, store := New(), &moneyv1.RecordingStore{Id: "a", Locations: []string{"/mnt/a"}}
	require.ErrorContains(t, r.Hear("one", call("/mnt/a", "b"), store), "has another store")
	require.ErrorContains(t, r.Hear("one", call("/mnt/typo", ""), store), "has another store")
	require.ErrorIs(t, r.Hear("one", call("/mnt/a", ""), store), errWarmingUp)
	require.Equal(t, "a", r.Recorders()[0].StoreId)
	require.ErrorIs(t, r.Hear("one", call("s3://moved", "a"), store), errWarmingUp)
}

func TestARecorderOnASlowLinkIsNotTakenForAPauseOfTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, interval := range []time.Duration{1600 * time.Millisecond, 5 * time.Second} {
			r := New()
			for i := range 10 {
				if err := r.Hear("one", call("s3://a", "a"), nil); i >= 2 {
					require.NoError(t, err, "call %d of one every %v", i, interval)
				}
				time.Sleep(interval)
			}
		}
	})
}
