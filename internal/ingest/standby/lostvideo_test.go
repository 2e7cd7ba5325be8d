package standby_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

const videoWasLost = "the backup had video that was never listed"

// atEveryPhase has a primary fail just before it would have sent again, wherever in its own segment the backup then is.
func atEveryPhase(t *testing.T, k kind, fail func(*encoder)) {
	for phase := 30 * time.Millisecond; phase < segmentLength; phase += 170 * time.Millisecond {
		simulate(t, func(_ *testing.T, n *network) {
			first := n.connectAs(k, "primary", primary)
			time.AfterFunc(max(k.burst, segmentLength)*12-10*time.Millisecond, func() { fail(first) })
			time.Sleep(k.burst + 2*segmentLength + phase)
			n.connectAs(stream, "backup", backup)
			time.Sleep(max(k.burst, segmentLength)*12 + 30*time.Second)
			s := &story{network: n}
			s.requireStarts("primary", "backup")
			s.requireTimely()
			s.requireSeamless()
		})
	}
}

func crash(e *encoder) { e.end(io.ErrUnexpectedEOF) }

func fallSilent(e *encoder) { e.silent.Store(true) }

func TestAFailoverFromADeadUploaderLosesNoVideo(t *testing.T) {
	atEveryPhase(t, uploader(segmentLength), crash)
	atEveryPhase(t, uploader(2*segmentLength), crash)
}

func TestAFailoverFromASilentPushLosesNoVideo(t *testing.T) {
	atEveryPhase(t, pushed, fallSilent)
}

func TestAFailoverFromARelayWhoseProcessDiesLosesNoVideo(t *testing.T) {
	atEveryPhase(t, relay(segmentLength), func(e *encoder) { e.cutOff.Store(true) })
}

func TestAFailoverFromAStreamThatFellBehindLosesNoVideo(t *testing.T) {
	atEveryPhase(t, stream, func(e *encoder) {
		e.halfSpeed.Store(true)
		time.Sleep(7 * time.Second)
		crash(e)
	})
}

func TestAFrozenRelaysLastBurstIsListed(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		relayed := n.connectAs(relay(segmentLength), "primary", primary)
		lasting(3*time.Second, relayed.awaitsKeyframe.Store) // Like a real one, it begins with several segments.
		time.Sleep(4 * segmentLength)
		fallSilent(relayed)
		time.Sleep(30 * time.Second)
		listed, _ := n.history()
		require.Greater(t, listed[len(listed)-1].from+listed[len(listed)-1].length, 5*segmentLength-200*time.Millisecond)
	})
}

func TestWhatAStandbyHadInAnOutageIsListedOrAGap(t *testing.T) {
	for _, fail := range []func(*encoder){crash, fallSilent} {
		withPairs(t, []kind{stream, uploader(segmentLength)}, func(s *story) {
			time.AfterFunc(time.Second, func() { fail(s.primary) })
			lasting(16*time.Second, s.down.Store)
			s.elect()
			time.Sleep(30 * time.Second)
			s.requireOnAir(s.backup)
			listed, _ := s.history()
			last := listed[len(listed)-1]
			segments := last.sender.capturedAt(last.from).Sub(s.primary.capturedAt(0)).Seconds() / segmentLength.Seconds()
			require.InDelta(s.t, segments+0.5, float64(last.position), 1.5, "each two seconds have a position, but for the uneven segments of the switch")
		})
	}
}

// That engine leaves a pre-roll out, and hls.js can stop for good at a broadcast that begins between keyframes.
func TestWithTheBuiltinEngineASwitchBeginsAtAKeyframe(t *testing.T) {
	for seed := range *seeds {
		withPair(t, stream, stream, seed, func(s *story) {
			s.builtinEngine.Store(true)
			lasting(10*time.Second, s.primary.awaitsKeyframe.Store)
			s.requireOnAir(s.backup)
			time.Sleep(30 * time.Second)
			s.requireOnAir(s.primary)
			require.Zero(s.t, s.lostVideo())
			listed, _ := s.history()
			for _, l := range listed {
				require.Zero(s.t, l.from%segmentLength)
			}
		})
	}
}

func TestWithTheBuiltinEngineASwitchRepeatsAtMostTwoSeconds(t *testing.T) {
	if !knownbug.Fails(t, "too much was shown twice") {
		atEveryPhase(t, relay(segmentLength), func(e *encoder) { e.builtinEngine.Store(true); crash(e) })
	}
}

func TestAReturnEarlyInARelaysLongBreakLosesNoVideo(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		n.connectAs(relay(10*time.Second), "backup", backup)
		time.Sleep(32 * time.Second)
		n.connectAs(stream, "primary", primary)
		time.Sleep(50 * time.Second)
		require.Zero(t, (&story{network: n}).lostVideo(), videoWasLost)
	})
}
