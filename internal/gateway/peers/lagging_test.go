package peers

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
)

const channels = 600

func header(channel string, position proof.Position) *proof.Header {
	return &proof.Header{Channel: channel, Position: position}
}

func waiting(wait time.Duration, headroom int) *vitals.Readiness {
	return &vitals.Readiness{Money: true, Copy: true, Workers: true, Headroom: headroom, WaitMs: wait.Milliseconds()}
}

func TestASlowGatewayMovesItsChannelsToAQuickOneThatHasRoom(t *testing.T) {
	s, now := newSurvey(), time.Now()
	s.note(now, "quick", waiting(0, 1))
	s.note(now, "full", waiting(0, 0))
	s.note(now, "slow", waiting(slowWait, 100))
	after := func(d time.Duration) time.Time { now = now.Add(d); return now }

	require.Empty(t, s.quicker(after(time.Second), header("a", 1), slowWait, channels), "at once")
	s.note(after(askEvery), "quick", nil) // Its own link loses the question.
	require.Equal(t, "quick", s.quicker(after(slowFor), header("a", 1), slowWait, channels))
	require.Empty(t, s.quicker(now, header("b", 1), slowWait, channels), "two at once")
	require.Equal(t, "quick", s.quicker(after(betweenMoves(channels)), header("b", 1), slowWait, channels))
	require.True(t, s.cameBack(header("a", 1)), "a sender that has nowhere else to go")
	require.True(t, s.cameBack(header("a", 2)), "its next segment")
	require.False(t, s.cameBack(header("b", 2)), "one that moved, and has returned since")
	require.Empty(t, s.quicker(after(betweenMoves(channels)), header("c", 1), slowWait/2, channels), "once it is quick again")
}

func TestASenderThatBringsARefusedSegmentBackIsNotRefusedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Watch{survey: newSurvey()}
		w.MeanWait, w.Channels = func() time.Duration { return slowWait }, func() int { return channels }
		refer := func(channel string, position proof.Position, whole bool) error {
			time.Sleep(slowFor)
			w.survey.note(time.Now(), "quick", waiting(0, 100))
			return w.ReferIfLagging(header(channel, position), whole)
		}
		require.NoError(t, refer("a", 0, false), "it has only just turned slow")
		for channel, comesBackWhole := range map[string]bool{"a": false, "b": true} {
			require.ErrorIs(t, refer(channel, 1, false), errLagging)
			require.NoError(t, refer(channel, 1, comesBackWhole))
			require.NoError(t, refer(channel, 2, false), "its next segment")
		}
		require.ErrorIs(t, refer("c", 1, false), errLagging)
		require.ErrorIs(t, refer("c", 2, false), errLagging, "one that moved, and has returned since")
	})
}

func TestNoChannelMovesWhileAllGatewaysAreSlow(t *testing.T) {
	s, now := newSurvey(), time.Now()
	s.note(now, "quick before the trouble", waiting(0, 100))
	now = now.Add(time.Second)
	require.Empty(t, s.quicker(now, header("a", 1), slowWait, channels))
	s.note(now.Add(askEvery), "asked since", waiting(slowWait, 100))
	require.Empty(t, s.quicker(now.Add(slowFor), header("a", 1), 2*slowWait, channels))
}
