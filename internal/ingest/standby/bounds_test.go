package standby_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// Some switches must lose or repeat video, because no node can tell them from others that need the opposite.
// These tests hold them to the bounds in docs/reference/limits.md. See journal/decisions/ingest/what-a-failover-must-lose.md.

// failAtEachPhase has a primary fail just before it would have sent again, wherever in its own segment or burst the backup then is.
func failAtEachPhase(t *testing.T, first, second kind, fail func(*encoder), check func(*story)) {
	t.Run(fmt.Sprint(first.label, "+", first.latency, ",", second.label, "+", second.latency), func(t *testing.T) {
		period := max(second.burst, segmentLength)
		for phase := 30 * time.Millisecond; phase < period; phase += period * 17 / 100 {
			simulate(t, func(_ *testing.T, n *network) {
				s := &story{network: n, primary: n.connectAs(first, "primary", primary)}
				failsAfter := 6 * max(first.burst, 2*segmentLength)
				time.AfterFunc(failsAfter-10*time.Millisecond, func() { fail(s.primary) })
				time.Sleep(first.burst + 2*segmentLength + phase)
				s.backup = n.connectAs(second, "backup", backup)
				time.Sleep(failsAfter + 30*time.Second)
				s.requireStarts("primary", "backup")
				check(s)
			})
		}
	})
}

func delayedBy(k kind, latency time.Duration) kind {
	k.latency = latency
	return k
}

func TestAFailoverFromADeadUploaderOfLongFilesLosesAtMostAFileAndFiveSeconds(t *testing.T) {
	for _, file := range []time.Duration{6 * time.Second, 8 * time.Second, 12 * time.Second} {
		failAtEachPhase(t, uploader(file), stream, crash, func(s *story) {
			s.requireTimely()
			require.LessOrEqual(s.t, s.lostVideo(), file+5*time.Second)
		})
	}
}

func TestAFailoverFromADeadUploaderOfFiveSecondFilesLosesNoVideo(t *testing.T) {
	if !knownbug.Fails(t, videoWasLost) {
		failAtEachPhase(t, uploader(5*time.Second), stream, crash, func(s *story) { require.Zero(s.t, s.lostVideo(), videoWasLost) })
	}
}

func TestASwitchLosesOrRepeatsNoMoreThanTheEncodersDelaysDifferBy(t *testing.T) {
	for _, lag := range []time.Duration{2 * time.Second, 4 * time.Second} {
		for k, forgiven := range map[kind]time.Duration{stream: time.Second, relay(segmentLength): 1750 * time.Millisecond} {
			failAtEachPhase(t, delayedBy(k, lag), stream, fallSilent, func(s *story) {
				require.LessOrEqual(s.t, s.lostVideo(), lag-forgiven)
				require.Zero(s.t, s.repeatedVideo())
			})
			failAtEachPhase(t, stream, delayedBy(k, lag), fallSilent, func(s *story) {
				require.Zero(s.t, s.lostVideo(), videoWasLost)
				require.LessOrEqual(s.t, s.repeatedVideo(), lag+1250*time.Millisecond)
			})
		}
	}
}

func TestAFailoverBetweenRelaysWithLongBurstsLosesAtMostOneBurst(t *testing.T) {
	bursts := []time.Duration{6 * time.Second, 10 * time.Second}
	for _, first := range bursts {
		for _, second := range bursts {
			failAtEachPhase(t, relay(first), relay(second), fallSilent, func(s *story) {
				s.requireTimely()
				require.LessOrEqual(s.t, s.lostVideo(), max(first, second))
			})
		}
	}
}

// Until the next burst is due, this is TestAReturnEarlyInARelaysLongBreakLosesNoVideo, where the primary must wait.
func TestAPrimaryThatComesJustAfterADeadRelaysBurstLosesAtMostWhatThatBurstHasOverSixSeconds(t *testing.T) {
	for _, burst := range []time.Duration{6 * time.Second, 8 * time.Second, 10 * time.Second} {
		for after := 100 * time.Millisecond; after < 3*time.Second; after += 400 * time.Millisecond {
			require.LessOrEqual(t, lostStart(t, burst, after), burst-6*time.Second, "bursts of %s, and it came after %s", burst, after)
		}
	}
}

// lostStart has a primary connect so long after the last burst of a backup, and returns how much of its video comes before its first listed frame.
func lostStart(t *testing.T, burst, after time.Duration) (lost time.Duration) {
	simulate(t, func(t *testing.T, n *network) {
		relayed := n.connectAs(relay(burst), "backup", backup)
		time.Sleep(3*burst + after)
		relayed.silent.Store(true)
		n.connectAs(stream, "primary", primary)
		time.Sleep(20 * time.Second)
		listed, _ := n.history()
		listed = slices.DeleteFunc(listed, func(l listing) bool { return l.encoder != "primary" })
		require.NotEmpty(t, listed, "the primary never went on air")
		lost = slices.MinFunc(listed, func(a, b listing) int { return cmp.Compare(a.from, b.from) }).from
	})
	return lost
}
