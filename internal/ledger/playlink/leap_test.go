package playlink

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

func TestASenderThatIsFarAheadGoesOnUnlessARestoreMadeItSo(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		_, a, b := twoGateways(t)
		a.start("c", 1)
		require.True(t, a.list(source("c", 1, 0), time.Now()))
		b.playlist(nil)

		a.LeastBroadcast = 2
		_, err := a.Open(a.ctx(), source("c", 1, 1000), time.Now())
		require.ErrorIs(t, err, playview.ErrTooFarAhead)

		a.LeastBroadcast = 0
		require.True(t, a.list(source("c", 1, 1000), time.Now()))
		require.NoError(t, a.ReportGap(a.ctx(), new(source("c", 1, 999).Header()), nil, time.Now().Add(-deadlines.Gap)))
		view, err := b.Read(b.ctx(), "c", nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, view.Broadcast)
		require.EqualValues(t, 1001, view.Next())
	})
}

// gapEvents takes channel c's events, and returns the positions of its gaps.
func (g *gateway) gapEvents() (gaps []proof.Position) {
	for round := (outbox.Round{}); ; {
		collected, err := g.Outbox(g.Group("c")).Collect(g.ctx(), round)
		require.NoError(g.cluster.t, err)
		if round.Answers = nil; len(collected.Notices) == 0 {
			slices.Sort(gaps)
			return gaps
		}
		for _, n := range collected.Notices {
			if round.Answers = append(round.Answers, outbox.Answer{Number: n.Number, Taken: true}); n.Turn == outbox.Gapped {
				gaps = append(gaps, n.Position)
			}
		}
	}
}

func fromOneTo(last proof.Position) (all []proof.Position) {
	for p := range last {
		all = append(all, p+1)
	}
	return all
}

func onAirWithEvents(t *testing.T) (c *cluster, a *gateway) {
	c = newCluster(t, 1, 1)
	a = c.gateway("a")
	a.Announce = playlist.AnnounceAll
	a.start("c", 1)
	require.True(t, a.list(source("c", 1, 0), time.Now()))
	return c, a
}

func TestEverySegmentOfABroadcastThatEndsInALongOutageIsAGap(t *testing.T) {
	for name, c := range map[string]struct {
		lost, gaps     proof.Position
		leastBroadcast uint64
	}{
		"as many as fit":  {lost: playview.MaxAhead, gaps: playview.MaxAhead},
		"one more":        {lost: playview.MaxAhead + 1, gaps: playview.MaxAhead + 1},
		"twice as many":   {lost: 2 * playview.MaxAhead, gaps: 2 * playview.MaxAhead},
		"after a restore": {lost: 2 * playview.MaxAhead, gaps: playview.MaxAhead, leastBroadcast: 2},
		"beyond belief":   {lost: 2 * playlist.MaxLeap, gaps: playview.MaxAhead},
	} {
		simnet.Run(t, name, func(t *testing.T) {
			_, a := onAirWithEvents(t)
			a.LeastBroadcast = c.leastBroadcast
			require.NoError(t, a.End(a.ctx(), "c", 1, 1+c.lost))
			require.Contains(t, a.playlist(new(1+c.lost)), "END")
			require.Equal(t, fromOneTo(c.gaps), a.gapEvents())
		})
	}
}

// keepReportingGap reports a position of channel c whose segment ended a minute ago, and closes its result when that is over.
func (g *gateway) keepReportingGap(p proof.Position) <-chan struct{} {
	over := make(chan struct{})
	go func() {
		defer close(over)
		g.reportGapThroughOutage(p, time.Now().Add(-playview.Silence))
	}()
	return over
}

func TestABroadcastThatEndsLongBeforeAnOutageDoesGetsItsGaps(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		const last = 2 * playview.MaxAhead
		c, a := onAirWithEvents(t)
		for _, h := range c.hosts {
			h.stop()
		}
		gapReported := a.keepReportingGap(last)
		time.Sleep(2 * timeout)
		for _, h := range c.hosts {
			h.start()
		}
		<-gapReported
		require.Equal(t, fromOneTo(last), a.gapEvents())
	})
}

func TestAGatewayThatWasCutOffForLongReopensNoPlaylist(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c, a := onAirWithEvents(t)
		a.freeze(true, c.hosts...)
		gapReported := a.keepReportingGap(3)
		time.Sleep(playview.Silence + time.Second)
		a.freeze(false, c.hosts...)
		<-gapReported
		require.Equal(t, "END", a.playlist(nil))
	})
}
