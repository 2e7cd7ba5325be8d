package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepeatKeepsItsGapAndEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5500*time.Millisecond)
		defer cancel()
		start := time.Now()
		var calls []time.Duration
		Repeat(ctx, time.Second, func() {
			calls = append(calls, time.Since(start))
			time.Sleep(1500 * time.Millisecond)
		})
		require.Equal(t, []time.Duration{time.Second, 3500 * time.Millisecond}, calls)
		require.Equal(t, 5500*time.Millisecond, time.Since(start))
	})
}

func TestLoopsThatBeginApartTakeTheirTurnsTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		for _, gap := range []time.Duration{Beat, 2 * Beat, 5 * Beat} {
			time.Sleep(7 * time.Millisecond)
			var last time.Time
			go Repeat(ctx, gap, func() {
				assert.Zero(t, time.Since(start)%Beat)
				assert.True(t, last.IsZero() || time.Since(last) == gap)
				last = time.Now()
			})
		}
		<-ctx.Done()
	})
}

func TestRepeatNeverSpinsThoughItsGapIsUnderHalfABeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		began, turns := time.Now(), 0
		Repeat(ctx, Beat/4, func() {
			if turns++; turns == 10 {
				stop()
			}
		})
		require.Equal(t, 10*Beat, time.Since(began))
	})
}
