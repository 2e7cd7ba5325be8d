package transport

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACrowdOfHandshakesTakesHalfOfTheTimeAndHoldsUpNoOtherProtocol(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cost = 10 * time.Millisecond
		turns, cores := newHandshakeTurns([]string{"replica", "h2"}), runtime.GOMAXPROCS(0)
		var served, refused atomic.Int64
		var crowd sync.WaitGroup
		for range 200 * cores {
			crowd.Go(func() {
				end, err := turns.take([]string{"unknown", "h2"})
				if err != nil {
					refused.Add(1)
					return
				}
				time.Sleep(cost)
				end()
				end()
				served.Add(1)
			})
		}
		time.Sleep(handshakeWait / 2)
		began := time.Now()
		_, err := turns.take([]string{"replica"})
		require.NoError(t, err)
		require.Zero(t, time.Since(began))

		crowd.Wait()
		require.InDelta(t, cores*int(handshakeWait/cost/2), served.Load(), float64(cores))
		require.Positive(t, refused.Load())
		time.Sleep(cost)
		synctest.Wait() // The last rest ends at this very instant.
		require.Empty(t, turns["h2"])
	})
}
