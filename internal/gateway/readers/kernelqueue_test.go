package readers

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/process/pace"
)

// A fakeKernel has the times at which its waiting callers came.
type fakeKernel struct {
	mu               sync.Mutex
	waiting          []time.Time
	backlog, ignored int
	lastWait         time.Duration
	accepted         atomic.Int64
}

func (k *fakeKernel) length() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.waiting)
}

func (k *fakeKernel) limit(backlog int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.backlog = min(backlog, 4096)
}

// run has so many callers dial, and up to so many accepted, in each ms of a span.
func (k *fakeKernel) run(span time.Duration, dials, accepts int) {
	for range span.Milliseconds() {
		time.Sleep(time.Millisecond)
		synctest.Wait()
		k.mu.Lock()
		for range dials {
			if len(k.waiting) < k.backlog {
				k.waiting = append(k.waiting, time.Now())
			} else {
				k.ignored++
			}
		}
		for range min(accepts, len(k.waiting)) {
			k.lastWait, k.waiting = time.Since(k.waiting[0]), k.waiting[1:]
			k.accepted.Add(1)
		}
		k.mu.Unlock()
	}
}

func withKernel(t *testing.T, test func(*testing.T, *fakeKernel)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		k := new(fakeKernel)
		go keepShort(ctx, k, &k.accepted)
		pace.Sleep(ctx, time.Second)
		test(t, k)
	})
}

func TestCallersAreFreshThoughTheyDialFasterThanTheGatewayAccepts(t *testing.T) {
	withKernel(t, func(t *testing.T, k *fakeKernel) {
		k.run(10*time.Second, 3, 1)
		assert.LessOrEqual(t, k.lastWait, kernelWait)

		k.run(3*time.Second, 0, 1)
		k.ignored = 0
		k.run(time.Millisecond, 4000, 0)
		assert.Zero(t, k.ignored, "it has room for a burst again")
	})
}

func TestNoCallerIsIgnoredInABurstOrAPause(t *testing.T) {
	withKernel(t, func(t *testing.T, k *fakeKernel) {
		k.run(100*time.Millisecond, 30, 10)
		k.run(time.Second, 1, 10)
		k.run(kernelWait, 10, 0)
		k.run(time.Second, 1, 20)
		assert.Zero(t, k.ignored)
	})
}
