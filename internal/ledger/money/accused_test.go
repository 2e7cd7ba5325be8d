package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func TestABondIsUnlockedOnlyOnceItsWorkerIsNoLongerAccused(t *testing.T) {
	w := newWorld(t, shortRules())
	for _, name := range []string{"w0", "w1"} {
		w.must(as("op"), &pb.RetireWorkerRequest{RequestId: w.id(), Worker: key(name)})
	}
	for range 3 * w.rules.UnlockRounds {
		accused := w.m.Retiring(func(k proof.Key, _ uint32) bool { return k == proof.Key(key("w0")) })
		w.must(nil, &pb.Draw{Round: w.round() + 1, Seed: key(w.id()), Accused: accused})
	}
	require.Equal(t, []uint64{bond, 0}, []uint64{w.worker("w0").Bond, w.worker("w1").Bond})
	w.advance(w.rules.UnlockRounds)
	require.Zero(t, w.worker("w0").Bond)
}
