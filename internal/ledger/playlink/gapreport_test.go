package playlink

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/proof"
)

// reportGapThroughOutage does for a position of channel c as a gateway's table of gap reports does.
func (g *gateway) reportGapThroughOutage(p proof.Position, end time.Time) {
	g.reportGapOf("c", p, end)
}

func (g *gateway) reportGapOf(channel string, p proof.Position, end time.Time) {
	defer g.Owe(channel, end.Add(deadlines.Gap))()
	for again := true; again; {
		again = errors.Is(g.ReportGap(g.cluster.t.Context(), new(source(channel, 1, p).Header()), nil, end), ErrUnavailable) && g.AwaitReturn(channel)
	}
}

func TestAViewersReadWaitsForOtherGatewaysGapReportsOnlyAfterALongOutage(t *testing.T) {
	for outage, next := range map[time.Duration]proof.Position{3 * time.Second: 1, 7 * time.Second: 2} {
		simnet.Run(t, outage.String(), func(t *testing.T) {
			c, slow := onAirWithEvents(t)
			quick := c.gateway("quick")
			quick.view()
			c.hosts[0].stop()
			go slow.reportGapThroughOutage(1, time.Now())
			time.Sleep(outage)

			slow.freeze(true, c.hosts...)
			c.hosts[0].start()
			c.until("the group is back", func() bool { return !quick.Down("c") })
			time.AfterFunc(700*time.Millisecond, func() { slow.freeze(false, c.hosts...) })
			began := time.Now()
			view, err := NewRelays(quick.Client, nil).Read(quick.ctx(), "c", nil)
			require.NoError(t, err)
			require.Equal(t, next, view.Next())
			require.Less(t, time.Since(began), time.Duration(next-1)*time.Second+100*time.Millisecond)
		})
	}
}

func TestAGapReportThatWaitedOutAnOutageLeavesAsSoonAsTheGroupIsBack(t *testing.T) {
	const toCommit = 30 * time.Millisecond
	for phase := time.Duration(0); phase < gapReportEvery; phase += gapReportEvery / 4 {
		simnet.Run(t, phase.String(), func(t *testing.T) {
			c, a := onAirWithEvents(t)
			c.hosts[0].stop()
			time.Sleep(2*timeout + phase)
			go a.reportGapThroughOutage(1, time.Now())
			time.Sleep(deadlines.Gap + gapReportEvery - phase)

			c.hosts[0].start()
			for a.Down("c") {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(toCommit)
			view, err := a.Read(a.ctx(), "c", nil)
			require.NoError(t, err)
			require.EqualValues(t, 2, view.Next(), "position 1 is overdue, and shows no gap")
		})
	}
}

func TestAGatewayThatStartsAsAnOutageEndsWaitsForTheOthersGapReports(t *testing.T) {
	for name, ledgerStops := range map[string]bool{"the ledger was down": true, "the gateways were cut off": false} {
		simnet.Run(t, name, func(t *testing.T) {
			c, slow := onAirWithEvents(t)
			if slow.freeze(true, c.hosts...); ledgerStops {
				c.hosts[0].stop()
			}
			go slow.reportGapThroughOutage(1, time.Now())
			if time.Sleep(7 * time.Second); ledgerStops {
				c.hosts[0].start()
			}
			newcomer := c.gateway("newcomer")
			time.AfterFunc(700*time.Millisecond, func() { slow.freeze(false, c.hosts...) })
			view, err := NewRelays(newcomer.Client, nil).Read(newcomer.ctx(), "c", nil)
			require.NoError(t, err)
			require.EqualValues(t, 2, view.Next(), "position 1 is overdue, and shows no gap")
		})
	}
}
