package money_test

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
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
	for _, inBackup := range []bool{true, false} {
		for _, plainFirst := range []bool{false, true} {
			s := newSaga(t)
			s.pay("acme", "w0", 900)
			backup := s.m.Snapshot()
			for range 2 {
				s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Deposit: 1000})
			}
			s.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: s.id(), Operator: "op", Amount: 900})
			waiting := s.m.Snapshot()
			if inBackup {
				backup = waiting
			}
			s.advance(s.rules.UnlockRounds)
			want := confirmed(t, s.m, true)
			s.restore(waiting)
			s.release()
			s.advance(s.rules.UnlockRounds)
			require.Equal(t, want, confirmed(t, s.m, true))

			s.restore(backup)
			if plainFirst {
				require.Empty(t, s.redo(s.files...))
			}
			refusals := s.redoSome(s.reopen().Changes...).Refusals
			require.Equal(t, want, confirmed(t, s.m, true))
			require.Len(t, refusals, 3)
			require.Contains(t, refusals[0].Cause, "both paid this withdrawal")
			require.Empty(t, s.reopen().Changes)
			s.release()

			s.restore(backup)
			require.Len(t, s.redo(s.files...), 3)
			require.Equal(t, want, confirmed(t, s.m, true), "at a later restore")
		}
	}
}

// The withdrawal is its life's last change, so only the next life's release shows that it is missing.
func TestAPayoutIsTakenThoughAnEarlierLifesWithdrawalIsMissing(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Deposit: 1000})
	s.recover(s.m.Snapshot())
	s.advance(s.rules.UnlockRounds)
	want := confirmed(t, s.m, true)
	s.restore(backup)
	changes := s.plan(s.files...).Changes
	require.NotNil(t, changes[0].GetWithdrawFunds())
	for _, some := range [][]*pb.Change{changes[1:], changes} {
		require.Empty(t, s.redoSome(some...).Refusals)
		require.Equal(t, want, confirmed(t, s.m, true))
	}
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
	s := newSaga(t)
	s.afterAFastClock()
	for range 2 {
		require.Empty(t, s.redo(s.files...))
	}
}

func TestWhatWasDoneInAPauseOutlivesABackupFromAFastClock(t *testing.T) {
	s := newSaga(t)
	second := s.afterAFastClock()
	s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "acme", Deposit: 777})
	s.must(admin, &pb.Holder{Role: "admin", Name: "thief"})
	require.Empty(t, s.redoSome(s.plan(s.files...).Changes...).Refusals)
	s.release()
	want := confirmed(t, s.m, true)
	s.restore(second)
	require.Empty(t, s.redoSome(s.plan(s.files...).Changes...).Refusals)
	require.Equal(t, want, confirmed(t, s.m, true))
}

// Each restore is released with no redo. With all logs, a ledger then owes or has paid what was asked for, and no more.
func TestReopeningTakesEachWithdrawalOnce(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := range *sagas / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &chronicle{saga: newSaga(t), dice: rand.New(rand.NewPCG(seed, 2))}
			first, asked := c.m.Snapshot(), uint64(0)
			for range 2 + c.dice.IntN(3) {
				for range 8 {
					if c.dice.IntN(3) == 0 {
						c.unixMs += 1000
						c.advance(c.rules.UnlockRounds / 2)
						continue
					}
					amount := pick[uint64](c.dice, 100, 200, 300)
					c.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: c.id(), Account: "acme", Deposit: amount})
					asked += amount
					c.backups = append(c.backups, c.m.Snapshot())
				}
				c.restore(pick(c.dice, append(c.backups, first)...))
				c.release()
			}
			c.restore(first)
			c.redoSome(c.reopen().Changes...)
			a := c.account("acme")
			require.Equal(t, []uint64{asked, 3_000_000 - asked}, []uint64{a.Withdrawn + a.Unlocking, a.Deposit})
		})
	}
}

func TestAPayoutWhoseWithdrawalIsLostDoesNotStandForALaterOne(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Deposit: 1000})
	s.advance(s.rules.UnlockRounds)
	s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Deposit: 1000})
	want := confirmed(t, s.m, true)
	s.restore(backup)
	changes := s.plan(s.files...).Changes
	require.NotNil(t, changes[0].GetWithdrawFunds())
	for _, some := range [][]*pb.Change{changes[1:], changes} {
		require.Empty(t, s.redoSome(some...).Refusals)
		require.Equal(t, want, confirmed(t, s.m, true))
	}
}

// Some restores are by a clock that is wrong, and is then set right. Every redo has all logs.
func TestRestoresByWrongClocksLoseNothing(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := range *sagas / 4 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &chronicle{saga: newSaga(t), dice: rand.New(rand.NewPCG(seed, 3))}
			for range 5 {
				c.must(nil, &pb.BackupRequest{})
				c.backups = append(c.backups, c.m.Snapshot())
				for range 30 {
					c.work()
				}
				lost, ahead := twinOf(t, c.m), pick[int64](c.dice, 0, 0, 8*3_600_000, -8*3_600_000, 100*3_600_000)
				c.unixMs += ahead
				c.restore(pick(c.dice, c.backups...))
				c.unixMs -= ahead
				for range 4 {
					c.both(lost)
				}
				for range 2 {
					require.Empty(t, c.redo(c.files...))
					require.Equal(t, confirmed(t, lost, true), confirmed(t, c.m, true))
				}
				c.release()
			}
			c.cashOut()
		})
	}
}

// Gateways number broadcasts from a restore's date.
func TestARestoreIsDatedAfterOneByAFastClock(t *testing.T) {
	if knownbug.Fails(t, "broadcast numbers go back") {
		return
	}
	s := newSaga(t)
	s.afterAFastClock()
	s.redoSome(s.plan(s.files...).Changes...)
	s.release()
	require.GreaterOrEqual(t, s.inspect().RestoredUnixMs, slices.Max(slices.Collect(maps.Keys(s.lives))), "broadcast numbers go back")
}

// The second life is restored in its turn before any redo has shown it the later name.
func TestWhatWasDoneInAPauseWithNoRedoOutlivesAFastClock(t *testing.T) {
	if knownbug.Fails(t, "the funding was dropped") {
		return
	}
	s := newSaga(t)
	first := s.m.Snapshot()
	s.afterAFastClock()
	s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "acme", Deposit: 777})
	s.restore(first)
	s.redoSome(s.plan(s.files...).Changes...)
	require.EqualValues(t, 3_000_777, s.account("acme").Deposit, "the funding was dropped")
}

func TestAFullerLogBringsBackAnOverturnedConviction(t *testing.T) {
	if knownbug.Fails(t, "a conviction is gone") {
		return
	}
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.must(nil, &pb.Conviction{Id: key("first"), Worker: key("w0")})
	s.must(admin, &pb.OverturnRequest{Id: key("first")})
	s.must(nil, &pb.Conviction{Id: key("second"), Worker: key("w0")})
	s.restore(backup)
	changes := s.plan(s.files...).Changes
	require.Empty(t, s.redoSome(changes[len(changes)-1]).Refusals)
	require.Len(t, s.inspect().Convictions, 1)
	s.redo(s.files...)
	require.Len(t, s.inspect().Convictions, 2, "a conviction is gone")
}
