package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/changelog"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

func (s *saga) reopen() *changelog.Plan {
	s.sync()
	plan, err := changelog.Reopen(proof.Key{}, s.redoSome(), s.files...)
	require.NoError(s, err)
	return plan
}

func TestAWithdrawalThatTwoLivesPaidIsTakenOnce(t *testing.T) {
	if knownbug.Fails(t, "it was taken twice") {
		return
	}
	s := newSaga(t)
	s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Deposit: 1000})
	backup := s.m.Snapshot()
	s.advance(s.rules.UnlockRounds)
	want := confirmed(t, s.m, true)
	s.restore(backup)
	s.release()
	s.advance(s.rules.UnlockRounds)
	require.Equal(t, want, confirmed(t, s.m, true))

	s.restore(backup)
	require.Empty(t, s.redoSome(s.reopen().Changes...).Refusals)
	require.Equal(t, want, confirmed(t, s.m, true), "it was taken twice")
}

func TestAFullerLogLeavesDepositAndReserveAsTheyWere(t *testing.T) {
	if knownbug.Fails(t, "money moved between the funds") {
		return
	}
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "acme", Reserve: 1_000_000})
	s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Reserve: 1_000_000})
	funds := func() []uint64 { return []uint64{s.account("acme").Deposit, s.account("acme").Reserve} }
	want := funds()
	s.restore(backup)
	changes := s.plan(s.files...).Changes
	require.NotNil(t, changes[0].GetFundAccount())
	require.Empty(t, s.redoSome(changes[1:]...).Refusals)
	require.Empty(t, s.redo(s.files...))
	s.release()
	require.Equal(t, want, funds(), "money moved between the funds")
}

// afterAFastClock restores a backup twice, the first time by a clock that is 8 hours ahead.
// It returns a backup of the first of those lives, and leaves the second paused.
func (s *saga) afterAFastClock() []byte {
	const ahead = 8 * 3_600_000
	first := s.m.Snapshot()
	s.unixMs += ahead
	s.recover(first)
	s.unixMs -= ahead
	second := s.m.Snapshot()
	s.restore(first)
	return second
}

func TestARedoAfterAFastClockDoesNotTakeItsOwnLifeForAFork(t *testing.T) {
	if knownbug.Fails(t, "an earlier restore was released without them") {
		return
	}
	s := newSaga(t)
	s.afterAFastClock()
	for range 2 {
		require.Empty(t, s.redo(s.files...))
	}
}

func TestWhatWasDoneInAPauseOutlivesABackupFromAFastClock(t *testing.T) {
	if knownbug.Fails(t, "the pause's changes were dropped") {
		return
	}
	s := newSaga(t)
	second := s.afterAFastClock()
	s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "acme", Deposit: 777})
	s.must(admin, &pb.Holder{Role: "admin", Name: "thief"})
	require.Empty(t, s.redoSome(s.plan(s.files...).Changes...).Refusals)
	s.release()
	want := confirmed(t, s.m, true)
	s.restore(second)
	require.Empty(t, s.redoSome(s.plan(s.files...).Changes...).Refusals)
	require.Equal(t, want, confirmed(t, s.m, true), "the pause's changes were dropped")
}
