package standby_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/standby"
)

// These tests keep a sender that is even, but new or held up, from being taken for a relay.

func TestASecondStallThatBothShareIsNoFailure(t *testing.T) {
	for seed := range *seeds {
		withPair(t, stream, stream, seed, func(s *story) {
			lasting(2*time.Second, s.backup.silent.Store)
			time.Sleep(4 * time.Second)
			for range 2 {
				lasting(4*time.Second, func(on bool) { s.primary.silent.Store(on); s.backup.silent.Store(on) })
				time.Sleep(3*time.Second + s.upTo(5*time.Second))
			}
			s.requireStarts("primary")
		})
	}
}

func TestABreakHasOneLengthHoweverTheTicksFall(t *testing.T) {
	for _, counted := range []time.Duration{9500 * time.Millisecond, 9750 * time.Millisecond, 10 * time.Second} {
		flow := standby.Flow{Silent: counted, TimedBreak: 10 * time.Second}
		flow.Tick(true, false, false)
		require.Equal(t, 9750*time.Millisecond, flow.Burst)
	}
}

func TestAPrimaryThatComesAsARelayFallsSilentIsListedFromItsFirstFrame(t *testing.T) {
	const burst = 8 * time.Second
	for after := 1300 * time.Millisecond; after < burst; after += time.Second {
		require.Zero(t, lostStart(t, burst, after), "it came %s after the last burst", after)
	}
}
