package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

func TestALateRemovalDoesNotUndoARepeatedAddition(t *testing.T) {
	var changes memberChanges
	add, remove := &pb.Member{Name: "fresh", Address: "fresh.invalid:1"}, &pb.Member{Name: "fresh"}
	call := func(seen uint64, m *pb.Member) error {
		change, err := changes.join(1, &seen, m)
		if err == nil {
			change.calls.Done()
		}
		return err
	}
	version := func() uint64 {
		var unseen *money.Unseen
		require.ErrorAs(t, call(0, add), &unseen)
		return unseen.Version
	}
	require.NoError(t, call(version(), add))
	givenUp := version()
	require.NoError(t, call(version(), add))
	require.Error(t, call(givenUp, remove))
}
