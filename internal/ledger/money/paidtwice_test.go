package money_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// paidByTwoLives pays a withdrawal of 1,000, and again after a restore that is released too soon. It returns the backup, in which that waits.
func (s *saga) paidByTwoLives() []byte {
	s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Deposit: 1000})
	backup := s.m.Snapshot()
	s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "acme", Reserve: 777})
	s.advance(s.rules.UnlockRounds)
	require.EqualValues(s, 1000, s.account("acme").Withdrawn)
	s.restore(backup)
	s.release()
	s.advance(s.rules.UnlockRounds)
	require.EqualValues(s, 1000, s.account("acme").Withdrawn)
	return backup
}

// The logs lack only a funding. See journal/reopen-takes-withdrawal-twice.md.
func TestAWithdrawalThatTwoLivesPaidIsTakenOnceThoughTheLogsHaveAHole(t *testing.T) {
	const symptom = "the withdrawal was taken twice"
	if knownbug.Fails(t, symptom) {
		return
	}
	s := newSaga(t)
	s.restore(s.paidByTwoLives())
	changes := s.reopen().Changes
	require.NotNil(t, changes[0].GetFundAccount())
	s.redoSome(slices.Delete(changes, 0, 1)...)
	withdrawn := s.account("acme").Withdrawn
	require.Contains(t, []uint64{1000, 2000}, withdrawn)
	require.EqualValues(t, 1000, withdrawn, symptom)
}

// Two restores were released too soon. See journal/reopen-takes-withdrawal-twice.md.
func TestAWithdrawalThatTwoLivesPaidIsTakenOnceThoughALaterReleaseIsRedoneFirst(t *testing.T) {
	const symptom = "the withdrawal was taken twice"
	if knownbug.Fails(t, symptom) {
		return
	}
	s := newSaga(t)
	backup := s.paidByTwoLives()
	s.restore(backup)
	s.release()
	s.restore(backup)
	require.Empty(t, s.redo(s.files...))
	s.redoSome(s.reopen().Changes...)
	withdrawn := s.account("acme").Withdrawn
	require.Contains(t, []uint64{1000, 2000}, withdrawn)
	require.EqualValues(t, 1000, withdrawn, symptom)
}
