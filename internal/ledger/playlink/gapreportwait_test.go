package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// waitAtALeaderThatTakes returns how long reads wait after an outage, up to a limit.
func waitAtALeaderThatTakes(answerTakes, limit time.Duration, firstStart bool) time.Duration {
	var w gapReportWait
	back := time.Now()
	if !firstStart {
		w.hearLeader(back.Add(-time.Minute))
	}
	w.hearLeader(back)
	for since := answerTakes; since < limit; since += answerTakes {
		now := back.Add(since)
		w.hearLeader(now)
		if w.hearAnswer(now, now.Add(-answerTakes)); !now.Before(w.until) {
			return w.until.Sub(back)
		}
	}
	return limit
}

// A leader that needs 2 s for each answer has not taken the gap reports that were sent meanwhile.
func TestReadsWaitForGapReportsAtALeaderThatStaysBehind(t *testing.T) {
	for _, firstStart := range []bool{false, true} {
		require.Equal(t, time.Hour, waitAtALeaderThatTakes(2*time.Second, time.Hour, firstStart), "reads no longer wait for gap reports")
	}
}

func TestReadsGoOnAtALeaderThatIsOnlyFarAway(t *testing.T) {
	require.Equal(t, gapReportsTake, waitAtALeaderThatTakes(slowAnswer, time.Hour, false))
	require.InDelta(t, 9, waitAtALeaderThatTakes(500*time.Millisecond, time.Hour, false).Seconds(), 0.5)
}

func TestTheFirstViewerWaitsThoughNobodyReadWhileTheLeaderWasSlow(t *testing.T) {
	simnet.Run(t, "slow", func(t *testing.T) {
		c, _ := onAirWithEvents(t)
		g := c.gateway("newcomer")
		c.until("the group answers", func() bool { return g.Ready() })
		g.freeze(true, c.hosts...)
		time.Sleep(2 * time.Second)
		g.freeze(false, c.hosts...)
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		_, err := NewRelays(g.Client, nil).Read(g.ctx(), "c", nil)
		require.NoError(t, err)
		require.Greater(t, time.Since(began), gapReportsTake)
	})
}
