package playlink

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// Each end of an outage has a gateway send all its gap reports and watches again. See journal/decisions/ledger/recovery-from-overload.md.
func TestOnlyAnAnswerEndsAnOutage(t *testing.T) {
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

func TestACopyOutlastsAShortOutageIfTheLedgerIsKnownToBeTheSame(t *testing.T) {
	for name, known := range map[string]bool{"known": true, "unknown": false} {
		simnet.Run(t, name, func(t *testing.T) {
			c, a := onAirWithEvents(t)
			before, g := a.playlist(nil), a.group("c")
			a.freeze(true, c.hosts...)
			time.Sleep(2 * linkTimeout)
			synctest.Wait()
			require.True(t, a.Down("c"))
			a.Conns()[0].Close() // By the same link, it could only be the same ledger.
			a.joined.known = known
			a.freeze(false, c.hosts...)
			c.until("the group is back", a.Ready)
			g.mu.Lock()
			_, kept := g.watches["c"]
			g.mu.Unlock()
			require.Equal(t, known, kept)
			require.Equal(t, before, a.playlist(nil))
		})
	}
}

func TestAnOfferIsGivenLongerOnlyWhileTheLedgerIsSlow(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a := onAirWithEvents(t)
		a.mute.Store(true)
		time.AfterFunc(time.Second, func() { a.mute.Store(false) })
		require.True(t, a.list(source("c", 1, 1), time.Now()))
		require.GreaterOrEqual(t, a.TimeToTakeUp("c"), 2*time.Second)
		a.open(source("c", 1, 2), time.Now())
		require.Equal(t, leastToTakeUp, a.TimeToTakeUp("c"))
	})
}
