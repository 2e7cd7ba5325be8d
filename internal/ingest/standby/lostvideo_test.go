package standby_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

const videoWasLost = "the backup had video that was never listed"

// lostAfter returns the video that is lost if a primary fails just before it would have sent again.
func lostAfter(t *testing.T, k kind, fail func(*encoder)) (lost time.Duration) {
	simulate(t, func(_ *testing.T, n *network) {
		first := n.connectAs(k, "primary", primary)
		time.Sleep(2*segmentLength + 200*time.Millisecond)
		n.connectAs(stream, "backup", backup)
		time.Sleep(10*segmentLength - 210*time.Millisecond)
		fail(first)
		time.Sleep(50 * time.Second)
		lost = (&story{network: n}).lostVideo()
	})
	return lost
}

func TestAFailoverFromADeadUploaderLosesNoVideo(t *testing.T) {
	if !knownbug.Fails(t, videoWasLost) {
		require.Zero(t, lostAfter(t, uploader(segmentLength), func(e *encoder) { e.end(io.ErrUnexpectedEOF) }), videoWasLost)
	}
}

func TestAFailoverFromASilentPushLosesNoVideo(t *testing.T) {
	if !knownbug.Fails(t, videoWasLost) {
		require.Zero(t, lostAfter(t, pushed, func(e *encoder) { e.silent.Store(true) }), videoWasLost)
	}
}

func TestAFailoverFromARelayWhoseProcessDiesLosesNoVideo(t *testing.T) {
	if !knownbug.Fails(t, videoWasLost) {
		require.Zero(t, lostAfter(t, relay(segmentLength), func(e *encoder) { e.cutOff.Store(true) }), videoWasLost)
	}
}

func TestAFailoverFromASilentRelayThatLagsLosesNoVideo(t *testing.T) {
	lagging := relay(segmentLength)
	lagging.latency = 4 * time.Second
	if !knownbug.Fails(t, videoWasLost) {
		require.Zero(t, lostAfter(t, lagging, func(e *encoder) { e.silent.Store(true) }), videoWasLost)
	}
}

func TestAFailoverBetweenRelaysWithLongBurstsLosesNoVideo(t *testing.T) {
	if knownbug.Fails(t, videoWasLost) {
		return
	}
	withPair(t, relay(6*time.Second), relay(6*time.Second), 0, func(s *story) {
		s.primary.silent.Store(true)
		time.Sleep(50 * time.Second)
		require.Zero(s.t, s.lostVideo(), videoWasLost)
	})
}

func TestAReturnEarlyInARelaysLongBreakLosesNoVideo(t *testing.T) {
	if knownbug.Fails(t, videoWasLost) {
		return
	}
	simulate(t, func(t *testing.T, n *network) {
		n.connectAs(relay(10*time.Second), "backup", backup)
		time.Sleep(32 * time.Second)
		n.connectAs(stream, "primary", primary)
		time.Sleep(50 * time.Second)
		require.Zero(t, (&story{network: n}).lostVideo(), videoWasLost)
	})
}

// Until its next file comes, this uploader looks just like the dead one above.
func TestNoStandbyFencesAnUploaderWhoseKeyframeIsLate(t *testing.T) {
	withPair(t, uploader(segmentLength), stream, 0, func(s *story) {
		lasting(8*time.Second, s.primary.silent.Store)
		time.Sleep(15 * time.Second)
		s.requireStarts("primary")
	})
}
