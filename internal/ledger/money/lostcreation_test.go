package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func (s *saga) adoption(lost *pb.Channel) *pb.UpdateChannelRequest {
	return &pb.UpdateChannelRequest{RequestId: s.id(), Name: lost.Name, AdoptCreation: &lost.CreationId}
}

// loseCreation restores the ledger to before a channel was created, and enters that again.
func (s *saga) loseCreation() (lost *pb.Channel) {
	before := s.hole(func() { s.createChannel("news", "first") })
	lost = s.channel("news")
	s.advance(1)
	s.restore(before)
	s.release()
	s.createChannel("news", "entered again")
	return lost
}

func TestAChannelWhoseCreationIsLostHasItsRecordingsOnceStaffAdoptThem(t *testing.T) {
	inSaga(t, func(s *saga) {
		lost := s.loseCreation()
		s.restore(s.lose())
		s.refused(money.Unmet, admin, s.adoption(lost))
		s.release()
		s.refused(money.Denied, as("acme"), s.adoption(lost))
		require.Equal(t, pb.GetRetentionResponse_STATE_UNSPECIFIED, s.retention(lost).State)

		s.must(admin, s.adoption(lost))
		s.must(admin, s.adoption(lost))
		s.change(as("acme"), &pb.UpdateChannelRequest{Name: "news", Settings: &pb.ChannelSettings{Recording: &pb.RecordingSettings{RetentionDays: new(uint32(7))}}})
		require.Equal(t, []uint64{lost.CreationId}, s.channel("news").AdoptedCreations)
		require.True(t, money.WasEverRecorded(s.channel("news").Settings), "gateways would not look for them")
		require.False(t, money.IsRecorded(s.channel("news").Settings))
		require.Equal(t, []any{pb.GetRetentionResponse_STATE_CURRENT, uint32(7)}, []any{s.retention(lost).State, s.retention(lost).Days})

		s.deleteNews()
		s.createChannel("news", "a namesake")
		require.Empty(t, s.channel("news").AdoptedCreations)
		require.Equal(t, pb.GetRetentionResponse_STATE_DELETED, s.retention(lost).State)
		s.refused(money.Unmet, admin, s.adoption(lost))
	})
}

func TestADeletedChannelsRecordingsCannotBeAdopted(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		deleted := s.channel("news")
		s.deleteNews()
		s.createChannel("news", "second")
		s.refused(money.Unmet, admin, s.adoption(deleted))
	})
}

func TestAnAdoptionThatARestoreLeavesOutIsListedForStaff(t *testing.T) {
	inSaga(t, func(s *saga) {
		lost := s.loseCreation()
		before := s.lose()
		s.must(admin, s.adoption(lost))
		again := s.restore(before).EnterAgain
		require.Len(t, again, 1)
		require.Contains(t, again[0], "adopt_creation")
	})
}
