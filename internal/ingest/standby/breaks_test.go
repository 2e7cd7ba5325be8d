package standby_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/standby"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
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

const longBurst, startWasLost = 8 * time.Second, "the primary's first frame was not listed"

// comeAsARelayFallsSilent has a primary connect so long after the last burst of a backup.
func comeAsARelayFallsSilent(t *testing.T, after time.Duration) {
	simulate(t, func(t *testing.T, n *network) {
		relayed := n.connectAs(relay(longBurst), "backup", backup)
		time.Sleep(3*longBurst + after)
		relayed.silent.Store(true)
		n.connectAs(stream, "primary", primary)
		time.Sleep(20 * time.Second)
		listed, _ := n.history()
		require.True(t, slices.ContainsFunc(listed, func(l listing) bool { return l.encoder == "primary" && l.from == 0 }), startWasLost)
	})
}

func TestAPrimaryThatComesAsARelayFallsSilentIsListedFromItsFirstFrame(t *testing.T) {
	for after := 1300 * time.Millisecond; after < longBurst; after += time.Second {
		t.Run(fmt.Sprint(after), func(t *testing.T) { comeAsARelayFallsSilent(t, after) })
	}
}

// Until the next burst is due, this is TestAReturnEarlyInARelaysLongBreakLosesNoVideo, where the primary must wait.
func TestAPrimaryThatComesJustAfterADeadRelaysLongBurstIsListedFromItsFirstFrame(t *testing.T) {
	if !knownbug.Fails(t, startWasLost) {
		comeAsARelayFallsSilent(t, 300*time.Millisecond)
	}
}
