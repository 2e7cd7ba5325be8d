package ingest

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputThatIsReadOnWakingBeatsTheIdleTimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := new(Server), time.Now()
		s.Slept = func() (total, lately time.Duration) { return min(time.Since(began), IdleTimeout), 0 }
		var expired atomic.Bool
		// The order of a timer and a reader that wake together is random.
		for range 100 {
			idle := s.newIdleTimer(func() { expired.Store(true) })
			time.AfterFunc(IdleTimeout, func() { idle.restart(IdleTimeout) })
		}
		time.Sleep(2*IdleTimeout - time.Second)
		require.False(t, expired.Load())
		time.Sleep(2 * time.Second)
		require.True(t, expired.Load())
	})
}
