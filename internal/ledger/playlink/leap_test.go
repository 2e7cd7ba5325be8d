package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestASenderThatIsFarAheadGoesOnUnlessARestoreMadeItSo(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		a.start("c", 1)
		require.True(t, a.list(source("c", 1, 0), time.Now()))
		b.playlist(nil)

		a.LeastBroadcast = 2
		_, err := a.Open(a.ctx(), source("c", 1, 1000), time.Now())
		require.ErrorIs(t, err, playlist.ErrTooFarAhead)

		a.LeastBroadcast = 0
		require.True(t, a.list(source("c", 1, 1000), time.Now()))
		require.NoError(t, a.Skip(a.ctx(), "c", 1, 1000))
		view, err := b.Read(b.ctx(), "c", nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, view.Broadcast)
		require.EqualValues(t, 1001, view.Next())
	})
}
