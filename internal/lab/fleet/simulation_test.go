package fleet

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// A sink notes when a simulation passes on each chunk.
type sink struct {
	*stopwatch
	name string
}

func (s sink) Write(p segment.Prefix)      { s.note(fmt.Sprint(s.name, p.Ms))() }
func (s sink) Close(*validate.Expectation) { s.note(s.name + "end")() }
func (sink) Used() time.Duration           { return 0 }

func lasting(ms uint32) *validate.Expectation {
	return &validate.Expectation{Source: proof.Source{DurationMs: ms}}
}

func TestEachChunkCostsItsShareOfTheSlowestRendition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch := newStopwatch()
		jobs := []job{{t.Context(), burst{cpu: 200 * milli}}, {t.Context(), burst{cpu: 100 * milli, slowdown: 4}}}
		s := simulate(newCPU(2), 2000, jobs, sink{watch, ""})
		s.Write(segment.Prefix{Ms: 500})
		time.Sleep(time.Second)
		s.Write(segment.Prefix{Ms: 1500})
		s.Close(lasting(2250))
		require.Equal(t, map[string]time.Duration{"500": 100 * milli, "1500": 1200 * milli, "end": 1350 * milli}, watch.read())
		require.Equal(t, 300*milli*2250/2000, s.Used())
	})
}

func TestWorkGoesOnUntilNoRenditionIsWanted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, watch := newCPU(1), newStopwatch()
		brief, cancel := context.WithTimeout(t.Context(), 150*milli)
		defer cancel()
		simulate(c, 2000, []job{{brief, burst{cpu: time.Second}}, {t.Context(), burst{cpu: 100 * milli}}}, sink{watch, "kept "}).Close(lasting(2000))
		simulate(c, 2000, []job{{brief, burst{cpu: time.Second}}}, sink{watch, "abandoned "}).Close(lasting(2000))
		require.Equal(t, map[string]time.Duration{"kept end": 1150 * milli}, watch.read())
	})
}

func TestASegmentThatEndsGoesBeforeOneThatHasJustBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, watch := newCPU(1), newStopwatch()
		start := func(name string) *simulation {
			return simulate(c, 2000, []job{{t.Context(), burst{cpu: time.Second}}}, sink{watch, name})
		}
		ending := start("ending ")
		ending.Write(segment.Prefix{Ms: 1800})
		time.Sleep(time.Second)
		start("begun ").Write(segment.Prefix{Ms: 400})
		ending.Close(lasting(2000))
		time.Sleep(time.Second)
		// One that is further on is held back for only 30 ms.
		start("behind ").Write(segment.Prefix{Ms: 800})
		start("short ").Close(lasting(200))
		require.Equal(t, map[string]time.Duration{
			"ending 1800": 900 * milli, "ending end": 1100 * milli, "begun 400": 1300 * milli, "short end": 2170 * milli, "behind 800": 2500 * milli,
		}, watch.read())
	})
}
