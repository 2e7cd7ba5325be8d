package money_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestALateJoinDoesNotUndoARepeatedRetirement(t *testing.T) {
	w := newWorld(t, shortRules())
	retire := func() { w.must(as("op"), &pb.RetireWorkerRequest{RequestId: w.id(), Worker: key("w0")}) }
	join := func(seen uint64) error {
		caller := as("op")
		caller.Seen = &seen
		return w.do(caller, w.join("op", "w0", 0)).Err
	}
	retire()
	var unseen *money.Unseen
	require.ErrorAs(t, join(0), &unseen)
	retire()
	require.ErrorAs(t, join(unseen.Version), &unseen)
}
