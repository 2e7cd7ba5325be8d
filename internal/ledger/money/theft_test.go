package money_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func (w *world) setOperatorKey(operator, owner string) {
	w.must(admin, &pb.SetOperatorKeyRequest{Operator: operator, Key: key(owner), Reason: "the key was stolen"})
}

func TestAnOperatorsReplacedKeyCanDoNothing(t *testing.T) {
	w := newWorld(t, shortRules())
	w.refused(money.Invalid, admin, &pb.SetOperatorKeyRequest{Operator: "op", Key: key("heir")})
	w.refused(money.Invalid, admin, &pb.SetOperatorKeyRequest{Operator: "op", Key: make([]byte, 32), Reason: "weak"})
	w.refused(money.Unknown, admin, &pb.SetOperatorKeyRequest{Operator: "nobody", Key: key("heir"), Reason: "lost"})
	w.setOperatorKey("op", "heir")
	w.setOperatorKey("op", "heir")
	w.m = twinOf(t, w.m)

	w.refused(money.Denied, as("op"), &pb.WithdrawEarningsRequest{RequestId: w.id(), Operator: "op", Amount: 1})
	w.refused(money.Denied, as("op"), &pb.RetireWorkerRequest{Worker: key("w0")})
	w.refused(money.Denied, as("op"), w.join("op", "the thief's", 0))
	w.refused(money.Unmet, admin, &pb.SetOperatorKeyRequest{Operator: "op", Key: key("op"), Reason: "a late copy"})
	w.must(as("heir"), &pb.WithdrawEarningsRequest{RequestId: w.id(), Operator: "op", Amount: 1})
	w.must(as("heir"), &pb.RetireWorkerRequest{Worker: key("w0")})
	former := w.inspect().Operators[0].FormerKeys
	require.Len(t, former, 1)
	require.Equal(t, [][]byte{key("op"), admin.Key}, [][]byte{former[0].Key, former[0].ReplacedBy})
}

func TestACancelledWithdrawalGoesBackWhereItCameFrom(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.addAccount("op", 1000, 0) // An account may have an operator's name, and its ids.
		s.must(as("op"), &pb.RetireWorkerRequest{Worker: key("w1")})
		balance := s.operator("op").Balance
		theft := &pb.WithdrawFundsRequest{RequestId: "theft", Account: "acme", Deposit: 2_000_000, Reserve: 70_000}
		fromOperator := &pb.WithdrawEarningsRequest{RequestId: "theft", Operator: "op", Amount: balance}
		s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: "honest", Account: "acme", Deposit: 5})
		s.must(as("acme"), theft)
		s.must(as("op"), &pb.WithdrawFundsRequest{RequestId: "theft", Account: "op", Deposit: 1000})
		s.must(as("op"), fromOperator)
		listed, err := s.m.Withdrawals(admin, &pb.ListWithdrawalsRequest{Operator: "op"})
		require.NoError(t, err)
		require.Len(t, listed.Withdrawals, 1, "a bond is no withdrawal")
		s.load(s.backup())
		s.release()

		s.refused(money.Invalid, admin, &pb.CancelWithdrawalRequest{})
		s.refused(money.Invalid, admin, &pb.CancelWithdrawalRequest{Account: "op", Operator: "op", WithdrawalId: "theft"})
		s.refused(money.Unknown, admin, &pb.CancelWithdrawalRequest{Operator: "op"})
		s.refused(money.Unknown, admin, &pb.CancelWithdrawalRequest{Account: "beta", WithdrawalId: "theft"})
		for range 2 {
			s.must(admin, &pb.CancelWithdrawalRequest{Account: "acme", WithdrawalId: "theft"})
			s.must(admin, &pb.CancelWithdrawalRequest{Operator: "op", WithdrawalId: "theft"})
		}
		s.refused(money.Taken, as("acme"), theft)
		s.refused(money.Taken, as("op"), fromOperator)
		s.advance(2 * s.rules.UnlockRounds)

		s.refused(money.Unknown, admin, &pb.CancelWithdrawalRequest{Account: "acme", WithdrawalId: "honest"})
		acme, op := s.account("acme"), s.operator("op")
		require.Equal(t, []uint64{2_999_995, 100_000, 0, 5}, []uint64{acme.Deposit, acme.Reserve, acme.Unlocking, acme.Withdrawn})
		require.Equal(t, []uint64{balance + bond, 0, 0}, []uint64{op.Balance, op.Unlocking, op.Withdrawn})
		require.EqualValues(t, 1000, s.account("op").Withdrawn)
		s.cashOut()
	})
}

func TestCancelledWithdrawalsFreeTheirPlaces(t *testing.T) {
	w := newWorld(t, shortRules())
	for range 100 {
		id := w.id()
		w.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: id, Account: "acme", Deposit: 1})
		w.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: id, Operator: "op", Amount: 1})
		w.must(admin, &pb.CancelWithdrawalRequest{Account: "acme", WithdrawalId: id})
		w.must(admin, &pb.CancelWithdrawalRequest{Operator: "op", WithdrawalId: id})
	}
	require.EqualValues(t, funds, w.account("acme").Deposit)
}

func TestARestoreKeepsAnOperatorsNewKeyAndListsItsCancellation(t *testing.T) {
	inSaga(t, func(s *saga) {
		balance := s.operator("op").Balance
		s.loseBranch(func() {
			s.must(as("op"), &pb.WithdrawEarningsRequest{RequestId: "theft", Operator: "op", Amount: balance})
			s.setOperatorKey("op", "stolen too")
			s.setOperatorKey("op", "heir")
			s.must(admin, &pb.CancelWithdrawalRequest{Operator: "op", WithdrawalId: "theft"})
			s.must(as("heir"), &pb.WithdrawEarningsRequest{RequestId: "honest", Operator: "op", Amount: 7})
		})
		s.setOperatorKey("op", "stolen too")
		out := s.restore(s.hash())
		require.Equal(t, key("heir"), s.operator("op").Key)
		require.Empty(t, out.Namesakes, "it is the same operator under each key")
		require.Contains(t, strings.Join(out.EnterAgain, "\n"), "cancel_withdrawal")

		s.enterAll(out.EnterAgain)
		s.release()
		s.advance(2 * s.rules.UnlockRounds)
		op := s.operator("op")
		require.Equal(t, []uint64{balance - 7, 7, 0}, []uint64{op.Balance, op.Withdrawn, op.Frozen})
	})
}

func TestARestoreNeverBringsBackAnOperatorsReplacedKey(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.loseBranch(func() { s.setOperatorKey("op", "stolen too") })
		s.setOperatorKey("op", "stolen too")
		s.setOperatorKey("op", "heir")
		s.restore(s.hash())
		require.Equal(t, key("heir"), s.operator("op").Key)
	})
}

func TestALeftOutKeyWaitsForItsOperator(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.loseBranch(func() { s.addOperator("late"); s.setOperatorKey("late", "heir") })
		s.enterAll(s.restore(s.hash()).EnterAgain)
		require.Equal(t, key("heir"), s.operator("late").Key)
	})
}

func TestMoneyThatComesBackPaysArrearsAndIsNewsToGateways(t *testing.T) {
	w := newWorld(t, fundRules())
	w.addAccount("dry", 1000, 0)
	w.must(as("dry"), &pb.WithdrawFundsRequest{RequestId: "theft", Account: "dry", Deposit: 1000})
	require.True(t, w.sale("g0", w.lateOrder("dry", 240)).InArrears)
	w.must(admin, &pb.CancelWithdrawalRequest{Account: "dry", WithdrawalId: "theft"})
	require.Equal(t, []uint64{760, 0}, []uint64{w.account("dry").Deposit, w.account("dry").Arrears})

	w.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: "theft", Account: "acme", Deposit: funds})
	seen := w.sync(0).Version
	w.must(admin, &pb.CancelWithdrawalRequest{Account: "acme", WithdrawalId: "theft"})
	require.Len(t, w.sync(seen).Accounts, 1)
}

func TestALeftOutConvictionFindsItsOperatorUnderANewKey(t *testing.T) {
	inSaga(t, func(s *saga) {
		s.setOperatorKey("op", "heir")
		s.loseBranch(func() { s.must(as("heir"), s.join("op", "cheat", 0)); s.convict("cheat") })
		s.restore(s.hash())
		require.Equal(t, pb.Worker_STANDING_BANNED, s.worker("cheat").Standing)
		require.EqualValues(t, bond, s.worker("cheat").Bond)
	})
}

func TestAWithdrawalFromBeforeARestoreIsCancelledOnlyByWhoeverSaysThatItIsUnpaid(t *testing.T) {
	inSaga(t, func(s *saga) {
		withdraw := func(id string, amount uint64) {
			s.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: id, Account: "acme", Deposit: amount})
		}
		mayBePaid := func(id string) bool {
			r := &pb.CancelWithdrawalRequest{Account: "acme", WithdrawalId: id}
			err := s.m.CheckUnpaid(admin, r)
			r.NotPaid = true
			require.NoError(t, s.m.CheckUnpaid(admin, r))
			listed, _ := s.m.Withdrawals(admin, &pb.ListWithdrawalsRequest{Account: "acme"})
			i := slices.IndexFunc(listed.Withdrawals, func(u *pb.ListWithdrawalsResponse_Withdrawal) bool { return u.RequestId == id })
			require.Equal(t, err != nil, listed.Withdrawals[i].MayBePaid)
			return err != nil
		}
		withdraw("in the backup", 1)
		require.False(t, mayBePaid("in the backup"))
		funding := &pb.FundAccountRequest{RequestId: "lost", Account: "acme", Deposit: 1e9}
		s.loseBranch(func() {
			withdraw("left out", 2)
			s.must(admin, funding)
			withdraw("waits for its funds", 1e9)
			s.advance(s.rules.UnlockRounds)
		})
		s.restore(s.hash())
		require.True(t, mayBePaid("in the backup") && mayBePaid("left out"))

		s.release()
		s.advance(1)
		s.must(admin, funding)
		withdraw("new", 3)
		for range 2 {
			require.True(t, mayBePaid("in the backup") && mayBePaid("left out") && mayBePaid("waits for its funds"))
			require.False(t, mayBePaid("new"))
			s.advance(1)
		}
	})
}
