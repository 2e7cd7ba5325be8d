package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// Each end of an outage has a gateway send all its notes and watches again. See journal/decisions/ledger/recovery-from-overload.md.
func TestOnlyAnAnswerEndsAnOutage(t *testing.T) {
	if knownbug.Fails(t, "a heartbeat has ended the outage") {
		return
	}
	simnet.Test(t, func(t *testing.T) {
		c, a := onAirWithEvents(t)
		a.mute.Store(true) // As if the leader sent its heartbeats, and had no time to read.
		_, err := a.Open(a.ctx(), source("c", 1, 1), time.Now())
		require.ErrorIs(t, err, ErrUnavailable)
		for began := time.Now(); time.Since(began) < 3*timeout; time.Sleep(clientTick) {
			require.True(t, a.Down("c"), "a heartbeat has ended the outage")
		}

		a.mute.Store(false)
		c.until("the group is back", a.Ready)
		require.True(t, a.list(source("c", 1, 2), time.Now()))
	})
}
