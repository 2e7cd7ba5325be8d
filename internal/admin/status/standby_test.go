package status

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// onStandby is a network whose gateways have had no money group for so long. Its channel costs 270 a second.
func onStandby(silentMs int64) *answers {
	a := healthy()
	a.err, a.cell = errNoQuorum, &tombolav1.InspectCellResponse{Standby: map[string]uint64{"z": 270_000}, Verdicts: 2, QueuedBytes: 3 << 10}
	for i := range a.ledgers {
		a.ledgers[i].Problem = "recovering, or without a leader"
	}
	for _, report := range a.reports {
		report.MoneySilentMs, report.Leased = silentMs, true
	}
	a.reports["g0"].Feeds = map[string]vitals.FeedSummary{"news": {Price: 500, Ms: 2000}}
	return a
}

func textOf(s *Summary) string {
	var text strings.Builder
	s.WriteText(&text, 10)
	return text.String()
}

func TestANetworkOnStandbyMoneyIsAtRiskAndSaysHowLongItHas(t *testing.T) {
	a := onStandby(30_000)
	a.reports["g1"].MoneySilentMs = 100_000
	s := a.summary()
	require.Equal(t, AtRisk, s.State)
	require.Len(t, s.Alerts, 1)
	require.Contains(t, s.Alerts[0].What, "g0, g1 and g2 are working on the cell's standby money")
	require.Contains(t, s.Alerts[0].Effect, "for 230 s more")
	require.Contains(t, textOf(s), "2 verdicts, 0 orders of staff's, and 3 KiB of tickets")
	require.Regexp(t, `\nz .* 270000, for 16 min `, textOf(s))
}

func TestOtherTroublesAreStillReportedOnStandbyMoney(t *testing.T) {
	a := onStandby(30_000)
	a.cell.Standby["z"] = 27_000
	a.cell.Orders = []*tombolav1.CellOrder{{Request: &tombolav1.UpdateChannelRequest{Name: "news"}, Suspended: true}}
	delete(a.reports, "g2")
	s := a.summary()
	require.Contains(t, textOf(s), "g2 is not serving")
	require.Contains(t, textOf(s), "The account z runs out of standby money before then")
	require.True(t, s.Channels[0].Suspended)
}

func TestGatewaysThatAreCutOffFromALivingMoneyGroupAreNamed(t *testing.T) {
	a := healthy()
	a.reports["g1"].MoneySilentMs, a.reports["g1"].Leased = 10_000, true
	s := a.summary()
	require.Equal(t, []string{"g1"}, s.Standby.Gateways)
	require.Contains(t, s.Alerts[0].Action, "It answers staff")
}

func TestANetworkIsDownOnceTheOutageHasReachedItsLimit(t *testing.T) {
	a := onStandby(340_000)
	for _, report := range a.reports {
		report.Leased = false
	}
	s := a.summary()
	require.Equal(t, Down, s.State)
	require.Contains(t, s.Alerts[0].What, "for over 330 s")
}

func TestAnElectionIsNoOutage(t *testing.T) {
	a := healthy()
	a.reports["g1"].MoneySilentMs, a.reports["g1"].Leased = 2000, true
	require.Equal(t, Healthy, a.summary().State)
	require.Nil(t, a.summary().Standby)
}
