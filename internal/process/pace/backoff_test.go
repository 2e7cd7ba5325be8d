package pace_test

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/pace"
)

func TestOnlyAnswersThatStaySlowerThanTheyWereWidenAGap(t *testing.T) {
	const ms = time.Millisecond
	var b pace.Backoff
	var gaps []time.Duration
	for _, took := range []time.Duration{600, 200, 200, 3000, 200, 250, 250, 3000, 3000, 200} {
		gaps = append(gaps, b.Gap(time.Second, took*ms)/ms)
	}
	require.Equal(t, []time.Duration{1000, 1000, 1000, 1000, 1000, 1000, 2000, 2000, 4000, 1000}, gaps)
}

// Callers with a fixed gap slow down only once their wait is as long as that. So does everything else that the server does.
func TestPollsLeaveAServerThatLosesItsCPUQuickEnoughForUrgentCalls(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // On several threads, two simulated timers that fire at once can crash the race detector.
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		cpu, shortFrom := make(chan struct{}, 1), time.Now().Add(10*time.Second)
		call := func() (time.Duration, bool) {
			began, work := time.Now(), time.Millisecond
			if cpu <- struct{}{}; began.After(shortFrom) {
				work = 30 * time.Millisecond // The polls alone would need half as much again as there is.
			}
			time.Sleep(work)
			<-cpu
			return time.Since(began), true
		}
		for range 100 {
			go pace.RepeatCall(ctx, 2*time.Second, call)
			time.Sleep(20 * time.Millisecond)
		}
		time.Sleep(time.Until(shortFrom) + 10*time.Second)
		waits := make([]time.Duration, 50)
		for i := range waits {
			waits[i], _ = call()
			time.Sleep(500 * time.Millisecond)
		}
		slices.Sort(waits)
		require.Less(t, waits[len(waits)/2], 300*time.Millisecond)
		stop()
		time.Sleep(time.Minute)
	})
}
