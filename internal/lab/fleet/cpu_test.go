package fleet

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/worker/engine"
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

func (s *stopwatch) after(wait time.Duration) map[string]time.Duration {
	time.Sleep(wait)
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
		require.Equal(t, map[string]time.Duration{"a": 200 * milli, "b": 350 * milli, "c": 350 * milli, "d": 750 * milli}, s.after(time.Minute))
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
		require.Equal(t, map[string]time.Duration{"first": 200 * milli, "empty": 200 * milli, "second": 350 * milli, "starved": 550 * milli}, s.after(time.Minute))
		require.Equal(t, []time.Duration{210 * milli, 150 * milli}, []time.Duration{stream.used(), other.used()})
	})
}

func produceNothing(engine.Rendition) ([]byte, error) { return nil, nil }

func timedJob(ctx context.Context, work time.Duration, done func()) job {
	return job{engine.Rendition{Ctx: ctx, Done: func([]byte, error) { done() }}, burst{cpu: work}}
}

func TestAProcessRunsWholeUntilNoRenditionIsWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := newCPU(1), newStopwatch()
		brief, cancel := context.WithTimeout(t.Context(), 100*milli)
		defer cancel()
		go runProcess(c, []job{timedJob(brief, 400*milli, s.note("dropped")), timedJob(t.Context(), 100*milli, s.note("kept"))}, false, produceNothing)
		go runProcess(c, []job{timedJob(brief, time.Second, s.note("abandoned"))}, false, produceNothing)
		require.Equal(t, map[string]time.Duration{"kept": 550 * milli}, s.after(time.Minute))
	})
}

func TestAProcessWithUnderHalfACoreSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reports := newCPU(1), make(chan engine.Starvation, 10)
		for range 3 {
			c.newThread().submit(burst{cpu: 40 * milli})
		}
		j := timedJob(t.Context(), 300*milli, func() {})
		j.Starved = func(s engine.Starvation) { reports <- s }
		runProcess(c, []job{j}, true, produceNothing)
		require.Len(t, reports, 1)
		require.Equal(t, engine.Starvation{Worked: 25 * milli, Share: 0.25}, <-reports)
	})
}
