package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
)

var recorder = &moneyv1.Caller{Holder: &pb.Holder{Role: "recorder", Name: "recorder-1"}}

func (s *saga) deleteRecording(id string) {
	key := takedowns.KeyOf(id)
	s.must(recorder, &pb.CommitTakedownsRequest{Takedowns: []*pb.Takedown{{Recording: key[:]}}})
}

func TestTakedownsOutlastASnapshotAndARestoreThatLeavesThemOut(t *testing.T) {
	inSaga(t, func(s *saga) {
		var copied takedowns.Copy
		requireDeleted := func(m *money.Machine, ids ...string) {
			feed, err := m.RecorderFeed(copied.End())
			require.NoError(t, err)
			require.NoError(t, copied.Apply(feed.Takedowns))
			for _, id := range ids {
				deleted, _ := copied.Of(id)
				require.True(t, deleted, id)
			}
		}
		s.deleteRecording("before the hole")
		before := s.hole(func() { s.advance(1) })
		s.deleteRecording("after the hole")
		reloaded := money.New()
		require.NoError(t, reloaded.Restore(s.m.Snapshot()))
		requireDeleted(reloaded, "before the hole", "after the hole")

		s.restore(before)
		s.deleteRecording("while it is paused")
		requireDeleted(s.m, "before the hole", "after the hole", "while it is paused")
		s.refused(money.Invalid, recorder, &pb.CommitTakedownsRequest{Takedowns: []*pb.Takedown{{Recording: []byte("short")}}})
	})
}
