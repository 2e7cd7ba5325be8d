package fleet

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const milli = time.Millisecond

// A stopwatch notes when named things happen.
type stopwatch struct {
	began time.Time
	mu    sync.Mutex
	at    map[string]time.Duration
}

func newStopwatch() *stopwatch { return &stopwatch{began: time.Now(), at: map[string]time.Duration{}} }

func (s *stopwatch) note(name string) func() {
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.at[name] = time.Since(s.began).Round(milli)
	}
}

// read waits until all is over.
func (s *stopwatch) read() map[string]time.Duration {
	time.Sleep(time.Minute)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.at
}

func TestThreadsShareCoresAndNoneGetsMoreThanOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := newCPU(2), newStopwatch()
		for name, work := range map[string]time.Duration{"a": 100 * milli, "b": 200 * milli, "c": 200 * milli, "d": 600 * milli} {
			c.newThread().submit(burst{cpu: work, done: s.note(name)})
		}
		require.Equal(t, map[string]time.Duration{"a": 200 * milli, "b": 350 * milli, "c": 350 * milli, "d": 750 * milli}, s.read())
	})
}

func TestAThreadTakesWorkAsItComesAndACancelFreesItsCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := newCPU(1), newStopwatch()
		stream, other := c.newThread(), c.newThread()
		stream.submit(burst{cpu: 100 * milli, done: s.note("first")})
		stream.submit(burst{done: s.note("empty")})
		stream.submit(burst{cpu: 100 * milli, done: s.note("second")})
		other.submit(burst{cpu: time.Second, done: s.note("cancelled")})
		time.Sleep(300 * milli)
		other.cancel()
		time.Sleep(200 * milli)
		stream.submit(burst{cpu: 10 * milli, slowdown: 5, done: s.note("starved")})
		require.Equal(t, map[string]time.Duration{"first": 200 * milli, "empty": 200 * milli, "second": 350 * milli, "starved": 550 * milli}, s.read())
		require.Equal(t, []time.Duration{210 * milli, 150 * milli}, []time.Duration{stream.used(), other.used()})
	})
}
