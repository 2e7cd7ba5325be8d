package money_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/changelog"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/proof"
)

func (s *saga) withdrawEarnings() {
	s.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: s.id(), Operator: "op", Amount: s.operator("op").Balance})
	s.advance(s.rules.UnlockRounds)
}

func (s *saga) channel(name string) *pb.Channel {
	for _, c := range s.inspect().Channels {
		if c.Name == name {
			return c
		}
	}
	return nil
}

func (s *saga) createChannel(name, streamKey string) {
	s.must(as("acme"), &pb.Channel{Name: name, Account: "acme", StreamKeyHash: key(streamKey)})
}

func TestABondThatWasPaidOutIsNotPaidAgainAfterARestore(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w0")})
	s.advance(s.rules.UnlockRounds)
	s.withdrawEarnings()
	s.recover(backup)
	require.Equal(t, pb.Worker_STANDING_RETIRED, s.worker("w0").Standing)
	s.cashOut()
}

func TestABookThatWasOpenInABackupIsSettledOnce(t *testing.T) {
	s := newSaga(t)
	won, void := s.buy("g0", s.order("acme", 900, 900)), s.buy("g0", s.order("acme", 50, 50))
	s.lodge(stub(won, "w0", 0, 900), stub(void, "w1", 0, 50))
	backup := s.m.Snapshot()
	s.must(gateway("g0"), voids(void, 0, 50))
	s.advance(1)
	s.pay("acme", "w0", 7) // The backup lacks this book.
	s.withdrawEarnings()

	s.restore(backup)
	s.advance(100) // Past the draws, and past the memory of their seeds.
	s.refused(money.Early, nil, claim(won, "w0", 0, 900))
	require.Empty(t, s.redo(s.files...))
	s.release()
	require.EqualValues(t, []uint64{907, 907, 0}, []uint64{s.account("acme").Paid, s.worker("w0").Won, s.worker("w1").Won})
	s.cashOut()
}

func TestAWinThatNoLogHasIsPaidAtTheRelease(t *testing.T) {
	s := newSaga(t)
	book := s.buy("g0", s.order("acme", 900, 900))
	s.lodge(stub(book, "w0", 0, 900))
	s.restore(s.m.Snapshot())
	s.advance(100)
	require.Zero(t, s.worker("w0").Won)
	s.release()
	for range s.rules.ReceiptRounds {
		require.EqualValues(t, 900, s.must(nil, claim(book, "w0", 0, 900)).(*pb.Payment).Amount)
		s.advance(1)
	}
	require.EqualValues(t, 900, s.worker("w0").Won)
}

func TestWhatAWithdrawalLacksIsOwed(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.pay("acme", "w0", 900)
	s.withdrawEarnings()
	s.restore(backup)
	changes := s.plan(s.files...).Changes
	require.NotNil(t, changes[0].GetPrize())
	for range 2 { // A repeat says the same.
		require.Equal(t, map[string]uint64{"operator op": 900}, s.redoSome(changes[1:]...).Debts)
	}
	s.release()
	s.m = twinOf(t, s.m)
	s.pay("acme", "w0", 1000)
	require.Equal(t, []uint64{100, 0}, []uint64{s.operator("op").Balance, s.operator("op").Debt})
}

func TestARedoNeverUndoesALaterChange(t *testing.T) {
	s := newSaga(t)
	rotate := func(streamKey string) {
		s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", StreamKeyHash: key(streamKey)})
	}
	s.createChannel("news", "first")
	backup := s.m.Snapshot()
	rotate("second")
	s.createChannel("sport", "first")
	s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "sport", Delete: true})
	check := func() {
		require.Empty(t, s.redo(s.files...))
		require.Equal(t, key("third"), s.channel("news").StreamKeyHash)
		require.Equal(t, key("again"), s.channel("sport").StreamKeyHash)
		require.False(t, s.channel("sport").Deleted)
	}

	s.unixMs -= 3_600_000 // Whatever the clock says.
	s.restore(backup)
	rotate("third")
	s.must(admin, &pb.Channel{Name: "sport", Account: "acme", StreamKeyHash: key("again")})
	check()
	check()
	s.release()
	for _, backup := range [][]byte{s.m.Snapshot(), backup} {
		s.restore(backup)
		check()
		s.release()
	}
}

func TestAReleaseClosesWhatWasNotRedone(t *testing.T) {
	s := newSaga(t)
	s.createChannel("news", "first")
	backup := s.m.Snapshot()
	s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", Delete: true})
	s.restore(backup)
	s.release()
	s.recover(s.m.Snapshot())
	require.False(t, s.channel("news").Deleted)
	s.recover(backup)
	require.False(t, s.channel("news").Deleted, "a backup from before that release")
}

// After a restore and its release, the nodes are started on their old folders again.
func TestARedoFollowsTheLedgerThatRanLast(t *testing.T) {
	for _, restoredRunsLast := range []bool{false, true} {
		s := newSaga(t)
		fund := func(m *money.Machine, amount uint64) {
			s.m, s.unixMs = m, s.unixMs+5000
			s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "acme", Deposit: amount})
		}
		original, backups := s.m, [][]byte{s.m.Snapshot()}
		s.recover(backups[0])
		restored := s.m
		fund(restored, 1)
		fund(original, 10)
		if restoredRunsLast {
			fund(restored, 100)
		}
		backups = append(backups, s.m.Snapshot())
		fund(s.m, 1000)
		want, funded := confirmed(t, s.m, true), uint64(1111)
		if !restoredRunsLast {
			funded -= 100
		}
		for i, backup := range backups {
			s.restore(backup)
			for range 2 {
				plan := s.plan(s.files...)
				require.Empty(t, plan.Missing)
				require.Len(t, plan.Forked, 1, "the other ledger's funding")
				require.Empty(t, s.redoSome(plan.Changes...).Refusals)
				require.Equal(t, want, confirmed(t, s.m, true))
			}
			if i == 0 {
				plan, err := changelog.Reopen(proof.Key{}, s.redoSome(), s.files...)
				require.NoError(t, err)
				twin := twinOf(t, s.m)
				twin.Apply(money.Encode(command(admin, &pb.RedoRequest{Changes: plan.Changes})))
				s.m = twin
				require.Equal(t, 3_000_000+funded, s.account("acme").Deposit, "staff can ask for both")
			}
		}
	}
}

func TestARestoredLedgerWhoseClockIsBehindIsNotTakenForUndone(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.createChannel("lost", "first")
	s.unixMs -= 3_600_000
	s.restore(backup)
	s.release()
	s.createChannel("news", "first")
	want := confirmed(t, s.m, true)
	s.recover(backup)
	require.Equal(t, want, confirmed(t, s.m, true))
}

// The lost ledger's last log is not at hand for the first restore, and is for the second.
func TestARestoreIsNotTakenForUndoneThoughTheLostLedgersClockWasAhead(t *testing.T) {
	const symptom = "the redo passed over what the restored ledger had confirmed"
	if knownbug.Fails(t, symptom) {
		return
	}
	recovers := func(ahead time.Duration, withOldLogs bool) bool {
		s := newSaga(t)
		backup, old := s.m.Snapshot(), s.files
		s.unixMs += ahead.Milliseconds()
		s.createChannel("lost", "first")
		s.unixMs -= ahead.Milliseconds()
		s.newDisks(t)
		s.recover(backup)
		s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "acme", Deposit: 700})
		want := confirmed(t, s.m, true)
		s.restore(backup)
		if !withOldLogs {
			old = nil
		}
		require.Empty(t, s.redoSome(s.plan(slices.Concat(old, s.files)...).Changes...).Refusals)
		return confirmed(t, s.m, true) == want
	}
	require.True(t, recovers(0, true))
	require.True(t, recovers(time.Hour, false))
	require.True(t, recovers(time.Hour, true), symptom)
}

func TestAnAccountThatIsEmptyOnlyInTheBackupIsNotDeleted(t *testing.T) {
	s := newSaga(t)
	s.must(admin, &pb.CreateAccountRequest{Name: "late", Owner: key("late")})
	backup := s.m.Snapshot()
	s.must(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "late", Deposit: 700})
	s.restore(backup)
	s.do(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "late", Delete: true})
	require.Empty(t, s.redo(s.files...))
	require.Equal(t, []any{uint64(700), false}, []any{s.account("late").Deposit, s.account("late").Deleted})
}

// No verdict is taken while the ledger is paused, and the disputes may have been lost with the disks.
func TestAPauseDoesNotUseUpTheTimeToConvictARetiredWorker(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w0")})
	s.restore(backup)
	require.Empty(t, s.redo(s.files...))
	s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w1")})
	s.advance(2 * s.rules.UnlockRounds)
	s.release()
	s.advance(s.rules.UnlockRounds - 1)
	require.EqualValues(t, bond, s.must(nil, &pb.Conviction{Id: key(s.id()), Worker: key("w0")}).(*pb.Conviction).Held)
	require.EqualValues(t, bond, s.worker("w1").Bond)
	s.advance(1)
	require.Zero(t, s.worker("w1").Bond)
}

func TestALogFromBeforeAReleaseRevivesNothingWhenItIsRedoneAlone(t *testing.T) {
	s := newSaga(t)
	s.createChannel("news", "first")
	backup := s.m.Snapshot()
	s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", Delete: true})
	late, old := s.m.Snapshot(), s.files
	s.newDisks(t)
	s.recover(backup)

	s.restore(backup)
	require.Empty(t, s.redo(s.files...))
	s.m = twinOf(t, s.m)
	require.Empty(t, s.redo(old...))
	require.False(t, s.channel("news").Deleted)
	require.Equal(t, 1, s.plan(old...).Closed)

	s.restore(late)
	require.Len(t, s.plan(s.files...).Forked, 1, "this backup has the deletion, which no redo can take out")
}

func TestARedoMissesTheLifeThatALaterOneFollowed(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.behind = 0
	s.withdrawEarnings()
	s.behind = -1
	s.restore(backup)
	s.behind = 0
	require.Empty(t, s.redo(s.files...))
	s.behind = -1
	s.release()
	s.restore(backup)
	require.Len(t, s.plan(s.files[0]).Missing, 1)
}

// asVersion3 returns a snapshot as 586289e would have written it.
func (s *saga) asVersion3() []byte {
	released := &moneyv1.Snapshot{}
	require.NoError(s, proto.Unmarshal(s.m.Snapshot(), released))
	released.Version, released.Upgraded, released.Lineage = 3, false, nil
	for _, r := range released.Records {
		if a := r.GetAccount(); a != nil {
			a.Limits = nil
		} else if c := r.GetChannel(); c != nil {
			c.Limits = nil
		}
	}
	released.Requests = slices.DeleteFunc(released.Requests, func(r *moneyv1.Requests) bool { return bytes.HasPrefix(r.Scope, []byte("creations")) })
	old, err := proto.Marshal(released)
	require.NoError(s, err)
	return old
}

func (s *saga) upgrade(from []byte) {
	s.m, s.unixMs = s.machine(), s.unixMs+1000
	require.NoError(s, s.m.Restore(from))
	s.advance(1)
}

func TestAnUpgradeThatIsTriedAgainLogsItsOwnChanges(t *testing.T) {
	s := newSaga(t)
	old := s.asVersion3()
	try := func(thief string) (backup []byte) {
		s.upgrade(old)
		backup = s.m.Snapshot()
		s.must(admin, &pb.Holder{Role: "admin", Name: thief})
		return backup
	}
	try("first")
	s.recover(try("second"))
	revoked := s.inspect().Revoked
	require.Len(t, revoked, 1)
	require.Equal(t, "second", revoked[0].Name)
}

func TestTwoRestoresOfABackupDifferWhenTheClockIsBehind(t *testing.T) {
	s := newSaga(t)
	s.recover(s.m.Snapshot())
	backup := s.m.Snapshot()
	for range 20 {
		s.unixMs = 0
		s.restore(backup)
	}
}

func TestNoHoldEndsBeforeTheRelease(t *testing.T) {
	s := newSaga(t)
	overturned, stands := s.convict("w0"), s.convict("w1")
	book := s.buy("g0", s.order("acme", 900, 900))
	s.lodge(stub(book, "w0", 0, 900))
	s.advance(s.rules.HoldRounds - 2)
	backup := s.m.Snapshot()
	s.must(admin, &pb.OverturnRequest{Id: overturned.Id})

	s.restore(backup)
	s.advance(10)
	require.Empty(t, s.redo(s.files...))
	require.Equal(t, []uint64{bond, 900}, []uint64{s.worker("w0").Bond, s.worker("w0").Won})
	require.NotZero(t, s.m.Conviction(stands.Id).HeldUntil)
	s.release()
	require.EqualValues(t, bond, s.m.Conviction(stands.Id).Burnt)
}

// A new command fails this test until it is given an example here, or a reason why a restore may forget it.
func TestEveryCommandIsRedoneOrExempt(t *testing.T) {
	exempt := map[protoreflect.Name]string{
		"found":               "every backup has it",
		"draw":                "what falls due in a round is logged",
		"start_run":           "a gateway starts a new run",
		"buy_books":           "a book is logged when it is settled or held",
		"lodge":               "it would tell the winners in advance",
		"report":              "voids are logged if a backup may have their book, and tallies once a minute",
		"backup":              "it is in the backup that follows it",
		"restore":             "it begins a life",
		"forget":              "the channels are forgotten again while there are too many",
		"redo":                "its changes are in their own life's log",
		"release_withdrawals": "it ends a restore",
	}
	s := newSaga(t)
	book := s.buy("g0", s.order("acme", 900, 900))
	s.advance(1)
	s.must(admin, &pb.ApproveEngineRequest{RequestId: s.id(), Id: "old"})
	capped := &pb.ChannelSettings{CheckPercent: new(uint32(100)), MaxKbps: new(uint32(3000))}
	for _, cmd := range []*moneyv1.Command{
		command(admin, &pb.CreateAccountRequest{Name: "late", Owner: key("late")}),
		command(admin, &pb.FundAccountRequest{RequestId: s.id(), Account: "late", Deposit: 5}),
		command(as("acme"), &pb.SetRateCapRequest{RequestId: s.id(), Account: "acme", RateCap: 7}),
		command(as("acme"), &pb.WithdrawFundsRequest{RequestId: s.id(), Account: "acme", Deposit: 5}),
		command(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "late", Limits: &pb.ChannelSettings{MaxKbps: new(uint32(900))}}),
		command(as("acme"), &pb.Channel{Name: "news", Account: "acme", StreamKeyHash: key("news")}),
		command(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", Settings: capped}),
		command(admin, &pb.CreateOperatorRequest{Name: "late", Key: key("late")}),
		command(admin, &pb.FundOperatorRequest{RequestId: s.id(), Operator: "late", Amount: 2 * bond}),
		command(as("late"), &pb.WithdrawEarningsRequest{RequestId: s.id(), Operator: "late", Amount: 5}),
		command(as("late"), s.join("late", "w2", 0)),
		command(as("late"), &pb.RetireWorkerRequest{Worker: key("w2")}),
		command(nil, claim(book, "w0", 0, 900)),
		command(nil, &pb.Conviction{Id: key("evidence"), Worker: key("w1")}),
		command(admin, &pb.OverturnRequest{Id: key("evidence")}),
		command(admin, &pb.ApproveEngineRequest{RequestId: s.id(), Id: "new"}),
		command(admin, &pb.RetireEngineRequest{RequestId: s.id(), Id: "old"}),
		command(admin, &pb.Holder{Role: "admin", Name: "thief"}),
	} {
		name := cmd.ProtoReflect().WhichOneof(cmd.ProtoReflect().Descriptor().Oneofs().ByName("change")).Name()
		backup, before := s.m.Snapshot(), confirmed(t, s.m, true)
		cmd.UnixMs = s.unixMs
		require.NoError(t, s.m.Apply(money.Encode(cmd)).(money.Result).Err, name)
		want := confirmed(t, s.m, true)
		require.NotEqual(t, before, want, name)
		s.recover(backup)
		require.Equal(t, want, confirmed(t, s.m, true), name)
		exempt[name] = "it is redone"
	}
	commands := new(moneyv1.Command).ProtoReflect().Descriptor().Oneofs().ByName("change").Fields()
	for i := range commands.Len() {
		require.Contains(t, exempt, commands.Get(i).Name())
	}
}

func TestAnOwnerCannotEscapeACapThatIsYetToBeRedone(t *testing.T) {
	update := func(s *saga, settings *pb.ChannelSettings) *pb.UpdateChannelRequest {
		return &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", Settings: settings}
	}
	for name, escape := range map[string]func(*saga) proto.Message{
		"a cap":         func(s *saga) proto.Message { return update(s, &pb.ChannelSettings{MaxKbps: new(uint32(9000))}) },
		"a priority":    func(s *saga) proto.Message { return update(s, &pb.ChannelSettings{Priority: new(int32(0))}) },
		"a new channel": func(*saga) proto.Message { return &pb.Channel{Name: "sport", Account: "acme", StreamKeyHash: key("k")} },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSaga(t)
			s.createChannel("news", "first")
			backup := s.m.Snapshot()
			s.must(admin, update(s, &pb.ChannelSettings{MaxKbps: new(uint32(3000)), Priority: new(int32(-1))}))
			check := func() {
				for _, c := range s.inspect().Channels {
					require.EqualValues(t, 3000, c.Settings.GetMaxKbps())
					require.EqualValues(t, -1, c.Settings.GetPriority())
				}
			}
			s.restore(backup)
			s.do(as("acme"), escape(s))
			s.must(as("acme"), &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", StreamKeyHash: key("second")})
			require.Empty(t, s.redo(s.files...))
			check()
			s.release()
			s.recover(backup)
			check()
			require.Equal(t, key("second"), s.channel("news").StreamKeyHash, "a key that has leaked can be changed at any time")
		})
	}
}

func TestAnUpgradeThatStaffWentBackFromIsNotRedone(t *testing.T) {
	s := newSaga(t)
	s.createChannel("sport", "first")
	backup := s.asVersion3()
	s.newDisks(t)
	s.upgrade(backup)
	s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "sport", Delete: true})
	s.upgrade(backup)
	s.createChannel("news", "first")
	want := confirmed(t, s.m, true)
	s.restore(backup)
	for range 2 {
		require.Empty(t, s.redo(s.files...))
		require.Equal(t, want, confirmed(t, s.m, true))
	}
}

func TestWhatWasRedoneIsInTheNewChangeLogs(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.pay("acme", "w0", 900)
	s.withdrawEarnings()
	s.convict("w1")
	s.createChannel("news", "first")
	want := confirmed(t, s.m, true)
	for range 2 {
		fetched := s.files
		s.newDisks(t)
		s.restore(backup)
		require.Empty(t, s.redo(fetched...))
		s.release()
		require.Equal(t, want, confirmed(t, s.m, true))
	}
}

func TestAFileThatComesLateUndoesNothing(t *testing.T) {
	s := newSaga(t)
	s.createChannel("news", "first")
	backup := s.m.Snapshot()
	for _, late := range []bool{true, false} {
		if s.behind = -1; late {
			s.behind = 0
		}
		s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", StreamKeyHash: key(s.id()), Suspended: new(!late)})
		s.must(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Suspended: new(!late)})
	}
	want := confirmed(t, s.m, true)
	s.restore(backup)
	gapped := s.plan(s.files[0])
	require.Len(t, gapped.Missing, 1)
	s.redoSome(gapped.Changes...)
	require.Empty(t, s.redo(s.files...))
	require.Equal(t, want, confirmed(t, s.m, true))
}

func TestCapsFromBeforeAnUpgradeBindAnAccountsNewChannels(t *testing.T) {
	s := newSaga(t)
	s.createChannel("news", "first")
	s.must(admin, &pb.UpdateChannelRequest{RequestId: s.id(), Name: "news", Settings: &pb.ChannelSettings{
		MaxKbps: new(uint32(3000)), MaxFrameRate: new(uint32(30)), Priority: new(int32(-2)),
	}})
	old := s.asVersion3()
	for name, c := range map[string]struct {
		arrive func([]byte)
		kbps   uint32
	}{
		"in place":      {s.upgrade, 3000},
		"from a backup": {func(old []byte) { s.restore(old); s.release() }, 3000},
		"through version 4, where staff set another": {func(old []byte) {
			s.m = s.machine()
			require.NoError(t, s.m.Restore(old))
			cmd := command(admin, &pb.UpdateAccountRequest{RequestId: s.id(), Account: "acme", Limits: &pb.ChannelSettings{MaxKbps: new(uint32(5000))}})
			cmd.Version = 4
			entry, err := proto.Marshal(cmd)
			require.NoError(t, err)
			require.NoError(t, s.m.Apply(entry).(money.Result).Err)
		}, 5000},
	} {
		c.arrive(old)
		s.refused(money.Denied, as("acme"), &pb.Channel{Name: "other", Account: "acme", StreamKeyHash: key("k"), Settings: &pb.ChannelSettings{MaxKbps: new(c.kbps + 1)}})
		s.createChannel("other", "first")
		got := s.channel("other").Settings
		require.Equal(t, []any{c.kbps, uint32(30), int32(-2)}, []any{got.GetMaxKbps(), got.GetMaxFrameRate(), got.GetPriority()}, name)
		require.Nil(t, s.account("beta").Limits)
	}
}

func TestATicketThatWasVoidedAfterABackupDoesNotWin(t *testing.T) {
	s := newSaga(t)
	book := s.buy("g0", s.order("acme", 1<<20, 1<<20))
	s.must(nil, &pb.BackupRequest{})
	backup := s.m.Snapshot()
	s.must(gateway("g0"), voids(book, 1, uint64(book.Prize)-1))
	s.recover(backup)
	s.do(nil, claim(book, "w0", 1, book.Prize-1))
	require.Zero(t, s.worker("w0").Won)

	s.advance(2 * s.rules.BookRounds)
	backup = s.m.Snapshot()
	s.must(gateway("g0"), voids(s.buy("g0", s.order("acme", 900, 900)), 0, 1))
	s.restore(backup)
	require.Empty(t, s.plan(s.files...).Changes, "no backup has that book")
}

func TestAVerdictWaitsForItsWorkerToBeRedone(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.must(as("op"), s.join("op", "w2", 0))
	s.restore(backup)
	s.refused(money.Early, nil, &pb.Conviction{Id: key("evidence"), Worker: key("w2")})
	require.Empty(t, s.redo(s.files...))
	s.release()
	s.convict("w2")
}

func TestAVerdictWaitsForItsEngineToBeRedone(t *testing.T) {
	s := newSaga(t)
	backup := s.m.Snapshot()
	s.must(admin, &pb.ApproveEngineRequest{RequestId: s.id(), Id: "new"})
	s.restore(backup)
	var refusal *money.Refusal
	require.ErrorAs(t, s.m.CheckApproved("new"), &refusal)
	require.Equal(t, money.Early, refusal.Reason)
	require.Empty(t, s.redo(s.files...))
	require.NoError(t, s.m.CheckApproved("new"))
	s.release()
	require.ErrorAs(t, s.m.CheckApproved("other"), &refusal)
	require.Equal(t, money.Unmet, refusal.Reason)
}

func TestAStatementKeepsItsWorkThroughARestore(t *testing.T) {
	s := newSaga(t)
	var sequence uint64
	work := func(tally *pb.Tally) {
		sequence++
		s.must(gateway("g0"), &pb.ReportRequest{Run: key("g0"), Sequence: sequence, Tallies: []*pb.ReportRequest_WorkerTally{{Worker: key("w0"), Tally: tally}}})
	}
	statement := func() (days []string) {
		o, err := s.m.Operator(admin, "op")
		require.NoError(t, err)
		for _, day := range o.Days {
			days = append(days, fmt.Sprint(day.Day, day.Tally))
		}
		return days
	}
	backups := [][]byte{s.m.Snapshot()}
	for _, wait := range []time.Duration{time.Minute, time.Minute, 24 * time.Hour, time.Minute} {
		work(&pb.Tally{Tickets: 3, Value: 420})
		backups = append(backups, s.m.Snapshot()) // It has work that no line has yet.
		s.unixMs += wait.Milliseconds()
		work(&pb.Tally{Voids: []*pb.Tally_Void{{Cause: pb.Tally_CAUSE_LATE, Tickets: 1, Value: 140}}})
		s.advance(1)
		want := statement()
		require.Contains(t, want[len(want)-1], "CAUSE_LATE")
		for _, backup := range slices.Backward(backups) {
			s.recover(backup)
			require.Equal(t, want, statement(), "the work since the backup is gone, or counts twice")
		}
	}
}

func TestAConvictionAfterARestoreRefundsThePrizesThatWereRedone(t *testing.T) {
	s := newSaga(t)
	pass := func(rounds uint64) {
		s.unixMs += int64(rounds) * int64(s.rules.RoundMs)
		s.advance(rounds)
	}
	backup := s.m.Snapshot()
	s.pay("beta", "w0", 50)
	pass(s.rules.ReceiptRounds + 1) // That prize is too old for a refund.
	s.pay("acme", "w0", 700)
	s.pay("acme", "w1", 30)
	s.recover(backup)
	s.m = twinOf(t, s.m)
	s.convict("w0")
	pass(s.rules.ReceiptRounds + 1)
	s.convict("w1")
	s.forfeit()
	require.EqualValues(t, 700, s.account("acme").Refunded)
	require.Zero(t, s.account("beta").Refunded)
}

func TestARedoneOverturnPardonsNoLaterVerdict(t *testing.T) {
	s := newSaga(t)
	first := s.convict("w0")
	backup := s.m.Snapshot()
	s.must(admin, &pb.OverturnRequest{Id: first.Id})
	s.restore(backup)
	second := &pb.Conviction{Id: key("second"), Worker: key("w0")}
	s.refused(money.Early, nil, second)
	require.Empty(t, s.redo(s.files...))
	s.release()
	s.must(nil, second)
	require.Equal(t, pb.Worker_STANDING_BANNED, s.worker("w0").Standing)
}
