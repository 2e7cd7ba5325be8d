package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func (w *world) drawKnowing(accused map[proof.Key]bool, cellAnswers bool) {
	draw := &pb.Draw{Round: w.round() + 1, Seed: key(w.id())}
	w.m.KeepBonds(draw, accused, map[uint32]bool{0: cellAnswers})
	w.must(nil, draw)
}

func TestABondIsUnlockedOnlyOnceItsWorkerIsNoLongerAccused(t *testing.T) {
	w := newWorld(t, shortRules())
	for _, name := range []string{"w0", "w1"} {
		w.must(as("op"), &pb.RetireWorkerRequest{RequestId: w.id(), Worker: key(name)})
	}
	for range 3 * w.rules.UnlockRounds {
		w.drawKnowing(map[proof.Key]bool{proof.Key(key("w0")): true}, true)
	}
	require.Equal(t, []uint64{bond, 0}, []uint64{w.worker("w0").Bond, w.worker("w1").Bond})
	w.advance(w.rules.UnlockRounds)
	require.Zero(t, w.worker("w0").Bond)
}

func TestABondWaitsOnlyAsLongAsItsCellIsSilentAndHoldsUpNoWithdrawal(t *testing.T) {
	w := newWorld(t, shortRules())
	for _, name := range []string{"w0", "w1"} {
		w.must(as("op"), &pb.RetireWorkerRequest{RequestId: w.id(), Worker: key(name)})
	}
	w.must(as("acme"), &pb.WithdrawFundsRequest{RequestId: w.id(), Account: "acme", Deposit: 5})
	for range w.rules.UnlockRounds + 2 {
		w.drawKnowing(nil, false)
	}
	require.Equal(t, []uint64{bond, bond, 5}, []uint64{w.worker("w0").Bond, w.worker("w1").Bond, w.account("acme").Withdrawn})
	w.reopen()
	w.drawKnowing(map[proof.Key]bool{proof.Key(key("w0")): true}, true)
	require.Equal(t, []uint64{bond, 0}, []uint64{w.worker("w0").Bond, w.worker("w1").Bond})
}
