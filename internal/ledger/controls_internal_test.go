package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

func TestAForwarderThatHasCaughtUpCopiesNothing(t *testing.T) {
	forwarder := &controlForwarder{control: func(string, playlist.ChannelControl) bool { return true }}
	for i := range 10_000 {
		forwarder.add(fmt.Sprint(i), 1, false)
	}
	require.NoError(t, forwarder.await(t.Context(), ""))
	require.Zero(t, testing.AllocsPerRun(10, func() { forwarder.waiting() }))
}
