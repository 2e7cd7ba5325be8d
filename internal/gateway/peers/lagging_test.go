package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
)

const channels = 600

func waiting(wait time.Duration, headroom int) *vitals.Readiness {
	return &vitals.Readiness{Money: true, Copy: true, Workers: true, Headroom: headroom, WaitMs: wait.Milliseconds()}
}

func TestASlowGatewayMovesItsChannelsToAQuickOneThatHasRoom(t *testing.T) {
	s, now := newSurvey(), time.Now()
	s.note(now, "quick", waiting(0, 1))
	s.note(now, "full", waiting(0, 0))
	s.note(now, "slow", waiting(slowWait, 100))
	after := func(d time.Duration) time.Time { now = now.Add(d); return now }

	require.Empty(t, s.quicker(after(time.Second), "a", slowWait, channels), "at once")
	s.note(after(askEvery), "quick", nil) // Its own link loses the question.
	require.Equal(t, "quick", s.quicker(after(slowFor), "a", slowWait, channels))
	require.Empty(t, s.quicker(now, "b", slowWait, channels), "two at once")
	require.Equal(t, "quick", s.quicker(after(betweenMoves(channels)), "b", slowWait, channels))
	require.Empty(t, s.quicker(after(betweenMoves(channels)), "a", slowWait, channels), "a sender that has nowhere else to go")
	require.Equal(t, "quick", s.quicker(after(deadlines.SegmentLength), "a", slowWait, channels), "its next segment")
	require.Empty(t, s.quicker(after(betweenMoves(channels)), "c", slowWait/2, channels), "once it is quick again")
}

func TestNoChannelMovesWhileAllGatewaysAreSlow(t *testing.T) {
	s, now := newSurvey(), time.Now()
	s.note(now, "quick before the trouble", waiting(0, 100))
	now = now.Add(time.Second)
	require.Empty(t, s.quicker(now, "a", slowWait, channels))
	s.note(now.Add(askEvery), "asked since", waiting(slowWait, 100))
	require.Empty(t, s.quicker(now.Add(slowFor), "a", 2*slowWait, channels))
}
