package money_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

func (s *saga) fund(deposit, reserve uint64) {
	s.must(admin, &pb.FundAccountRequest{RequestId: "invoice", Account: "acme", Deposit: deposit, Reserve: reserve})
}

func (s *saga) withdraw(id string, deposit, reserve uint64) {
	s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: id, Account: "acme", Deposit: deposit, Reserve: reserve})
}

func (s *saga) withdrawEarnings() {
	s.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: s.id(), Operator: "op", Amount: s.operator("op").Balance})
	s.advance(s.rules.UnlockRounds)
}

func (s *saga) createChannel(name, streamKey string) {
	s.must(as("acme"), &pb.Channel{Name: name, Account: "acme", StreamKeyHash: key(streamKey)})
}

func (s *saga) rotate(streamKey string) {
	s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", StreamKeyHash: key(streamKey)})
}

// lose leaves a hole in every archive.
func (s *saga) lose() (before string) { return s.hole(func() { s.advance(1) }) }

func TestAWholeArchiveHoldsOnlyMoneyThatLeavesForGood(t *testing.T) {
	inSaga(t, func(s *saga) {
		book := s.buy("g0", s.order("acme", 900, 900))
		s.registerTickets(stub(book, "w0", 0, 900))
		s.withdraw("waiting", 1000, 0)
		s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w1")})
		out := s.restore("")
		require.True(t, out.Whole)
		require.EqualValues(t, 900, s.worker("w0").Won, "an unpaid ticket survives")
		s.createChannel("news", "first")
		s.pay("acme", "w0", 7)
		s.must(as("op"), s.join("op", "w2", 0))
		held := s.convict("w2")

		s.refused(money.Unmet, as("acme"), &pb.WithdrawFundsRequest{RequestId: "new", Account: "acme", Deposit: 1})
		s.advance(2 * s.rules.HoldRounds)
		require.Equal(t, []uint64{0, bond, bond}, []uint64{s.account("acme").Withdrawn, s.worker("w1").Bond, s.m.Conviction(held.Id).Held})
		s.release()
		s.advance(1)
		require.Equal(t, []uint64{1000, bond}, []uint64{s.account("acme").Withdrawn, s.m.Conviction(held.Id).Burnt})
		s.cashOut()
	})
}

func TestABackupAloneSellsNoBookBeforeTheRelease(t *testing.T) {
	inSaga(t, func(s *saga) {
		book := s.buy("g0", s.order("acme", 900, 900))
		s.registerTickets(stub(book, "w0", 0, 900))
		s.load(s.backup())
		require.True(t, s.sync(0).Paused)
		s.refused(money.Early, gateway("g0"), &pb.BuyBooksRequest{Run: key("g0"), Orders: []*pb.BuyBooksRequest_Order{s.order("acme", 1, 1)}})
		require.False(t, s.restore("").Whole, "a second restore does not end the pause")
		s.release()
		s.pay("acme", "w0", 7)
		require.EqualValues(t, 907, s.worker("w0").Won)
	})
}

func TestNoBookIsSoldForARoundWhoseSeedWasDrawnInLostEntries(t *testing.T) {
	inSaga(t, func(s *saga) {
		order := s.order("acme", 900, 900)
		order.Draw += 5
		s.registerTickets(stub(s.buy("g0", order), "w0", 0, 900))
		before := s.hole(func() { s.advance(6) })
		s.advance(1)
		s.restore(before)
		s.release()
		require.GreaterOrEqual(t, s.round(), order.Draw)
		require.EqualValues(t, 900, s.worker("w0").Won)
	})
}

func TestABondThatWasPaidOutIsNotPaidAgainAfterARestore(t *testing.T) {
	for _, holed := range []bool{false, true} {
		inSaga(t, func(s *saga) {
			var to string
			if holed {
				to = s.lose()
			}
			s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w0")})
			s.advance(s.rules.UnlockRounds)
			s.withdrawEarnings()
			s.restore(to)
			s.release()
			if holed {
				require.EqualValues(t, 9*bond, s.operator("op").Frozen)
				s.refused(money.Unmet, as("op"), &pb.WithdrawEarningsRequest{RequestId: s.id(), Operator: "op", Amount: 1})
				s.refused(money.Unmet, as("op"), s.join("op", "w2", 0))
			}
			s.cashOut()
		})
	}
}

func TestWhatAWithdrawalLacksFreezesItsFundsUntilItIsCovered(t *testing.T) {
	inSaga(t, func(s *saga) {
		before := s.hole(func() { s.fund(0, 1_000_000) })
		s.withdraw("payout", 0, 1_000_000)
		s.advance(s.rules.UnlockRounds)
		want := s.account("acme")
		s.stopped("hole")
		out := s.restore(before)
		require.Len(t, out.Waiting, 1)
		require.Len(t, out.Warnings, 1, "the hole")
		s.release()
		s.run(twinOf(t, s.m))
		require.EqualValues(t, 1_000_000, s.account("acme").Frozen)
		require.Nil(t, s.buy("g0", s.order("acme", 1, 1)))
		s.refused(money.Unmet, as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Deposit: 1})

		s.fund(0, 1_000_000)
		s.withdraw("payout", 0, 1_000_000) // Its owner may well send it again.
		s.advance(s.rules.UnlockRounds)
		require.True(t, proto.Equal(want, s.account("acme")), "%v", s.account("acme"))
		s.cashOut()
	})
}

func TestAFullerLogLeavesDepositAndReserveAsTheyWere(t *testing.T) {
	inSaga(t, func(s *saga) {
		before := s.hole(func() { s.fund(0, 1_000_000) }, 0)
		s.withdraw("payout", 0, 1_000_000)
		funds := func() []uint64 {
			return []uint64{s.account("acme").Deposit, s.account("acme").Reserve, s.account("acme").Unlocking}
		}
		want, end := funds(), s.hash()
		s.restore(before, s.folders[0])
		s.stopped("left out without seeing")
		s.restore(end)
		s.release()
		require.Equal(t, want, funds(), "money moved between the funds")
	})
}

func TestAFullerLogBringsBackAnOverturnedConviction(t *testing.T) {
	for _, fuller := range []bool{false, true} {
		inSaga(t, func(s *saga) {
			before := s.hole(func() {
				s.must(nil, &pb.Conviction{Id: key("first"), Worker: key("w0")})
				s.must(admin, &pb.OverturnRequest{Id: key("first")})
			}, 0)
			s.must(nil, &pb.Conviction{Id: key("second"), Worker: key("w0")})
			end := s.hash()
			if fuller {
				s.restore(before, s.folders[0])
				require.Len(t, s.inspect().Convictions, 1)
				s.restore(end)
			} else {
				s.restore("")
			}
			require.Len(t, s.inspect().Convictions, 2, "a conviction is gone")
			require.Equal(t, pb.Worker_STANDING_BANNED, s.worker("w0").Standing)
		})
	}
}

func TestNoBanIsLiftedByAHole(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "leaked")
		s.createChannel("sport", "first")
		before := s.lose()
		s.must(as("op"), s.join("op", "late", 0))
		for _, worker := range []string{"w0", "late"} {
			s.convict(worker)
		}
		s.must(admin, &pb.OverturnRequest{Id: s.convict("w1").Id})
		s.must(admin, &pb.Holder{Role: "admin", Name: "thief"})
		s.rotate("second")
		s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "sport", Suspended: new(true)})
		s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "beta", Suspended: new(true)})

		out := s.restore(before)
		require.False(t, out.Whole)
		require.Empty(t, out.EnterAgain)
		s.refused(money.Unmet, as("op"), s.join("op", "late", 0))
		for worker, want := range map[string]pb.Worker_Standing{"w0": pb.Worker_STANDING_BANNED, "late": pb.Worker_STANDING_BANNED, "w1": pb.Worker_STANDING_ACTIVE} {
			require.Equal(t, want, s.worker(worker).Standing, worker)
		}
		require.True(t, s.m.Revoked(proof.RoleAdmin, "thief"))
		require.Equal(t, key("second"), s.channel("news").StreamKeyHash)
		require.True(t, s.channel("sport").Suspended && s.account("beta").Suspended)
	})
}

func TestAChangeOfOwnerIsCarriedOverWithTheNewOwnersWithdrawal(t *testing.T) {
	inSaga(t, func(s *saga) {
		before := s.lose()
		s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", NewOwner: key("heir"), Reason: "the key was stolen"})
		s.must(as("heir"), &pb.WithdrawFundsRequest{RequestId: "payout", Account: "acme", Deposit: 1000})
		require.Empty(t, s.restore(before).EnterAgain)
		require.Equal(t, []any{key("heir"), uint64(1000)}, []any{s.account("acme").Owner, s.account("acme").Unlocking})
	})
}

func TestALeftOutEntryNeverUndoesALaterChange(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		backup := s.backup()
		s.rotate("second")
		s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Suspended: new(false)})
		s.unixMs -= time.Hour.Milliseconds() // Whatever the clock says.
		s.load(backup)
		s.rotate("third")
		s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Suspended: new(true)})
		for _, to := range []string{s.hash(), ""} {
			s.restore(to)
			require.Equal(t, key("third"), s.channel("news").StreamKeyHash)
			require.True(t, s.account("acme").Suspended)
		}
	})
}

// paidByTwoLives pays a withdrawal of 1,000, and again after a backup was loaded without the archives. It returns the end of the first life.
func (s *saga) paidByTwoLives(between func()) (backup []byte, first string) {
	s.withdraw("payout", 1000, 0)
	backup = s.backup()
	between()
	s.advance(s.rules.UnlockRounds)
	require.EqualValues(s, 1000, s.account("acme").Withdrawn)
	s.settle()
	first = s.hash()
	s.load(backup)
	s.release()
	s.advance(s.rules.UnlockRounds)
	require.EqualValues(s, 1000, s.account("acme").Withdrawn)
	return backup, first
}

func (s *saga) requireTakenOnce() {
	s.release()
	s.advance(s.rules.UnlockRounds)
	require.Equal(s, []uint64{1000, 3_000_000 - 1000}, []uint64{s.account("acme").Withdrawn, s.account("acme").Deposit}, "the withdrawal was taken twice")
	require.Len(s, s.paid, 1, "it has one id")
}

func TestAWithdrawalThatTwoLivesPaidIsTakenOnceThoughTheLogsHaveAHole(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.paidByTwoLives(func() { s.hole(func() { s.fund(0, 777) }) })
		s.stopped("hole")
		s.restore(s.hash())
		s.requireTakenOnce()
	})
}

func TestAWithdrawalThatTwoLivesPaidIsTakenOnceThoughALaterReleaseIsRedoneFirst(t *testing.T) {
	for choice := range 3 {
		inSaga(t, func(s *saga) {
			backup, first := s.paidByTwoLives(func() { s.fund(0, 777) })
			ends := []string{first, s.hash()}
			s.load(backup)
			s.release()
			ends = append(ends, s.hash())
			require.Len(t, s.stopped("forks"), 3)
			s.restore(ends[choice])
			s.requireTakenOnce()
			s.restore(ends[(choice+1)%3]) // Staff change their minds.
			s.requireTakenOnce()
		})
	}
}

func TestOneIDForTwoWithdrawalsTakesBoth(t *testing.T) {
	inSaga(t, func(s *saga) {
		backup := s.backup()
		s.withdraw("payout", 1000, 0)
		s.advance(s.rules.UnlockRounds)
		s.load(backup)
		s.release()
		s.withdraw("payout", 30, 0)
		s.restore(s.hash())
		require.EqualValues(t, 3_000_000-1030, s.account("acme").Deposit)
	})
}

func TestANamesakeGetsNothingOfALeftOutAccount(t *testing.T) {
	inSaga(t, func(s *saga) {
		backup := s.backup()
		signUp := func(owner, invoice string, deposit uint64) {
			s.must(admin, &pb.CreateAccountRequest{Name: "sport", Owner: key(owner)})
			s.must(admin, &pb.FundAccountRequest{RequestId: invoice, Account: "sport", Deposit: deposit})
			s.must(as(owner), &pb.Channel{Name: "match", Account: "sport", StreamKeyHash: key(owner)})
		}
		signUp("first", "invoice-1", 100)
		s.must(as("first"), &pb.WithdrawFundsRequest{RequestId: "payout", Account: "sport", Deposit: 40})
		s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "match", StreamKeyHash: key("known to the first")})
		s.load(backup)
		s.release()
		signUp("second", "invoice-2", 5000)
		want := s.account("sport")
		out := s.restore(s.hash())
		require.True(t, proto.Equal(want, s.account("sport")), "%v", s.account("sport"))
		require.Equal(t, key("second"), s.channel("match").StreamKeyHash)
		require.Len(t, out.Namesakes, 5, "the account, its funding, its withdrawal, the channel and its key")
		require.Empty(t, out.Carried)
	})
}

// The lost ledger's last archive is not at hand for the first restore, and is for the second.
func TestARestoreIsNotTakenForUndoneThoughTheLostLedgersClockWasAhead(t *testing.T) {
	for _, ahead := range []time.Duration{0, time.Hour} {
		inSaga(t, func(s *saga) {
			backup, old := s.backup(), s.folders
			s.unixMs += ahead.Milliseconds()
			s.must(admin, &pb.CreateOperatorRequest{Name: "lost", Key: key("lost")})
			s.advance(1)
			s.unixMs -= ahead.Milliseconds()
			s.newDisks()
			s.load(backup)
			s.release()
			s.fund(700, 0)
			confirmed := func() string {
				all := s.inspect()
				return prototext.Format(&pb.InspectResponse{
					Accounts: all.Accounts, Operators: all.Operators, Workers: all.Workers, Channels: all.Channels, Funded: all.Funded,
				})
			}
			want, all := confirmed(), slices.Concat(old, s.folders)
			require.Len(t, s.stopped("forks", all...), 2, "no date chooses")
			require.Len(t, s.restore(s.hash(), all...).EnterAgain, 1, "the operator")
			require.EqualValues(t, 3_000_700, s.account("acme").Deposit, "the restore passed over what the restored ledger had confirmed")
			require.Equal(t, want, confirmed())
			require.Empty(t, s.restore("", all...).EnterAgain, "staff are asked once")
		})
	}
}

// afterAFastClock restores the ledger by a clock that is 8 hours ahead. It returns that life's name, and a backup from before it.
func (s *saga) afterAFastClock() (life int64, backup []byte) {
	const ahead = 8 * 3_600_000
	backup = s.backup()
	s.unixMs += ahead
	s.restore("")
	s.release()
	s.unixMs -= ahead
	return s.inspect().RestoredUnixMs, backup
}

// Gateways number broadcasts from a restore's date.
func TestARestoreIsDatedAfterOneByAFastClock(t *testing.T) {
	inSaga(t, func(s *saga) {
		fast, backup := s.afterAFastClock()
		s.load(backup)
		for _, to := range []string{s.hash(), ""} {
			s.restore(to)
			require.Greater(t, s.inspect().RestoredUnixMs, fast, "broadcast numbers go back")
			fast = s.inspect().RestoredUnixMs
		}
	})
}

func TestWhatWasDoneInAPauseWithNoRedoOutlivesAFastClock(t *testing.T) {
	inSaga(t, func(s *saga) {
		_, backup := s.afterAFastClock()
		s.load(backup)
		s.fund(777, 0)
		s.stopped("forks")
		s.restore(s.hash())
		require.EqualValues(t, 3_000_777, s.account("acme").Deposit, "the funding was dropped")
	})
}

func TestTwoRestoresOfABackupDifferWhenTheClockIsBehind(t *testing.T) {
	inSaga(t, func(s *saga) {
		backup, lives := s.backup(), map[int64]bool{}
		for range 20 {
			s.unixMs = 0
			s.load(backup)
			require.NotContains(t, lives, s.inspect().RestoredUnixMs)
			lives[s.inspect().RestoredUnixMs] = true
		}
	})
}

// Each of these looks like a ledger that simply ended there.
func TestARestoreThatMayLackTheNewestEntriesSaysSoAndPauses(t *testing.T) {
	for warning, spoil := range map[string]func(*saga, []string){
		"no entries of node-1, node-2": func(s *saga, _ []string) { s.folders = s.folders[:1] },
		"was not read":                 func(s *saga, entries []string) { require.NoError(t, s.fs.Rename(entries[0], entries[0]+".gz")) },
		"the end is a backup": func(s *saga, entries []string) {
			for _, path := range entries {
				require.NoError(t, s.fs.Remove(path))
			}
		},
	} {
		inSaga(t, func(s *saga) {
			s.settle()
			s.stop()
			spoil(s, s.files(".entries"))
			out, err := s.replay("")
			require.NoError(s, err)
			require.False(s, out.Whole)
			require.Contains(s, out.Warnings[0], warning)
		})
	}
}

func TestABranchThatBeganWithARestoreIsLeftOutWithNoWordOfAHole(t *testing.T) {
	inSaga(t, func(s *saga) {
		original := twinOf(t, s.m)
		s.restore("")
		s.run(original)
		s.advance(1)
		require.Empty(t, s.restore(s.hash()).Warnings)
	})
}

func TestAHoleBeforeABackupIsNoHole(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.rotate("second")
		s.lose()
		s.noBackups.Store(false)
		s.rotate("third")
		out := s.restore("")
		require.True(t, out.Whole)
		require.Equal(t, key("third"), s.channel("news").StreamKeyHash)
	})
}

func TestAWithdrawalUnlocksOnlyOnceTheArchiveHasItsRequest(t *testing.T) {
	w := newWorld(t, shortRules())
	w.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: "payout", Account: "acme", Deposit: 1000})
	request := w.m.History().Mark.Count
	draw := func(unarchivedFrom uint64) uint64 {
		cmd := command(nil, &pb.Draw{Round: w.round() + 1, Seed: key("seed")})
		cmd.UnarchivedFrom = unarchivedFrom
		require.NoError(t, w.m.Apply(money.Encode(cmd)).(money.Result).Err)
		return w.account("acme").Withdrawn
	}
	for range 2 * w.rules.UnlockRounds {
		require.Zero(t, draw(request))
	}
	require.EqualValues(t, 1000, draw(request+1))
}

func TestAnAccountThatIsEmptyOnlyInTheBackupIsNotDeleted(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.must(admin, &pb.CreateAccountRequest{Name: "late", Owner: key("late")})
		before := s.lose()
		s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "late", Deposit: 700})
		require.Len(t, s.restore(before).EnterAgain, 1)
		s.refused(money.Unmet, admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "late", Delete: true})
	})
}

// The disputes may have been lost with the disks.
func TestAPauseDoesNotUseUpTheTimeToConvictARetiredWorker(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w0")})
		s.restore("")
		s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w1")})
		s.advance(2 * s.rules.UnlockRounds)
		s.release()
		s.advance(s.rules.UnlockRounds - 1)
		require.EqualValues(t, bond, s.convict("w0").Held)
		require.EqualValues(t, bond, s.worker("w1").Bond)
		s.advance(1)
		require.Zero(t, s.worker("w1").Bond)
	})
}

func TestNoHoldEndsBeforeTheRelease(t *testing.T) {
	inSaga(t, func(s *saga) {
		overturned, stands := s.convict("w0"), s.convict("w1")
		book := s.buy("g0", s.order("acme", 900, 900))
		s.registerTickets(stub(book, "w0", 0, 900))
		s.advance(s.rules.HoldRounds - 2)
		s.load(s.backup())
		s.advance(10)
		s.must(admin, &pb.OverturnRequest{Id: overturned.Id})
		require.Equal(t, []uint64{bond, 900}, []uint64{s.worker("w0").Bond, s.worker("w0").Won})
		require.NotZero(t, s.m.Conviction(stands.Id).HeldUntil)
		s.release()
		s.advance(1)
		require.EqualValues(t, bond, s.m.Conviction(stands.Id).Burnt)
	})
}

func TestAnOwnerCannotEscapeACapThatStaffHaveYetToEnterAgain(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.createChannel("news", "first")
		s.load(s.backup())
		s.refused(money.Unmet, as("acme"), &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", Settings: &pb.ChannelSettings{MaxKbps: new(uint32(9000))}})
		s.refused(money.Unmet, as("acme"), &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", Settings: &pb.ChannelSettings{Priority: new(int32(0))}})
		s.refused(money.Unmet, as("acme"), &pb.Channel{Name: "sport", Account: "acme", StreamKeyHash: key("k")})
		s.must(as("acme"), &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", StreamKeyHash: key("second")})
	})
}

// A referee drops a verdict that is refused for good.
func TestAVerdictWaitsForItsWorkerAndItsEngineToBeEnteredAgain(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.load(s.backup())
		s.refused(money.Early, nil, &pb.Conviction{Id: key("evidence"), Worker: key("w2")})
		var refusal *money.Refusal
		require.ErrorAs(t, s.m.CheckApproved("new"), &refusal)
		require.Equal(t, money.Early, refusal.Reason)
		s.release()
		s.refused(money.Unknown, nil, &pb.Conviction{Id: key("evidence"), Worker: key("w2")})
		require.ErrorAs(t, s.m.CheckApproved("new"), &refusal)
		require.Equal(t, money.Unmet, refusal.Reason)
	})
}

// asVersion3 returns a snapshot as 586289e would have written it.
func (w *world) asVersion3() []byte {
	now := &moneyv1.Snapshot{}
	require.NoError(w, proto.Unmarshal(w.m.Snapshot(), now))
	for _, r := range now.Records {
		if a := r.GetAccount(); a != nil {
			a.Limits = nil
		} else if c := r.GetChannel(); c != nil {
			c.Limits = nil
		}
	}
	old, err := proto.Marshal(&moneyv1.Snapshot{Version: 3, Rules: now.Rules, Funded: now.Funded, Records: now.Records, Operators: now.Operators, Runs: now.Runs})
	require.NoError(w, err)
	return old
}

func TestCapsFromBeforeAnUpgradeBindAnAccountsNewChannels(t *testing.T) {
	w := newWorld(t, shortRules())
	w.addAccount("beta", 1, 0)
	w.must(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("first")})
	w.must(admin, &pb.UpdateChannelRequest{RequestId: w.id(), Name: "news", Settings: &pb.ChannelSettings{
		MaxKbps: new(uint32(3000)), MaxFrameRate: new(uint32(30)), Priority: new(int32(-2)),
	}})
	old := w.asVersion3()
	for name, c := range map[string]struct {
		arrive func()
		kbps   uint32
	}{
		"in place": {func() {}, 3000},
		"from a backup": {func() {
			w.m.Apply(money.RestoreCommand(old))
			w.advance(1)
			w.must(admin, &pb.ReleaseWithdrawalsRequest{})
		}, 3000},
		"through version 4, where staff set another": {func() {
			cmd := command(admin, &pb.UpdateAccountRequest{RequestId: w.id(), Account: "acme", Limits: &pb.ChannelSettings{MaxKbps: new(uint32(5000))}})
			cmd.Version = 4
			entry, err := proto.Marshal(cmd)
			require.NoError(t, err)
			require.NoError(t, w.m.Apply(entry).(money.Result).Err)
		}, 5000},
	} {
		w.m = money.New()
		require.NoError(t, w.m.Restore(old))
		c.arrive()
		w.refused(money.Denied, as("acme"), &pb.Channel{Name: "other", Account: "acme", StreamKeyHash: key("k"), Settings: &pb.ChannelSettings{MaxKbps: new(c.kbps + 1)}})
		got := w.must(as("acme"), &pb.Channel{Name: "other", Account: "acme", StreamKeyHash: key("first")}).(*pb.Channel).Settings
		require.Equal(t, []any{c.kbps, uint32(30), int32(-2)}, []any{got.GetMaxKbps(), got.GetMaxFrameRate(), got.GetPriority()}, name)
		require.Nil(t, w.account("beta").Limits)
	}
}
