package status

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

func TestAChannelThatEndedWithItsGatewayStaysInTroubleWhileThatIsDown(t *testing.T) {
	for name, c := range map[string]struct {
		downSeconds, lostSeconds uint64
		trouble                  string
		stranded                 bool
	}{
		"a minute later":            {61, 62, "", true},
		"a day later":               {86_400, 86_900, "", true},
		"it was lost long before":   {61, 600, "", false},
		"it was lost since":         {600, 61, "", false},
		"it was ended":              {5, 0, "", false},
		"another gateway lost it":   {61, 62, "broke-off", false},
		"it had left another first": {61, 62, "gap", true},
	} {
		a := healthy()
		a.state.Rules, a.state.Round = &tombolav1.Rules{RoundMs: 1000}, 100_000
		a.state.GatewaysHeard = map[string]uint64{"g0": a.state.Round, "g1": a.state.Round, "g2": a.state.Round - c.downSeconds}
		a.playlist = playlist.Summary{Channel: "news", Next: 20, First: 20, LostMs: 1000 * c.lostSeconds}
		if c.trouble != "" {
			a.trouble(c.trouble, 70_000)
		}
		require.Equal(t, Healthy, a.summary().State, "%s, and the gateway is back", name)

		delete(a.reports, "g2")
		s := a.summary()
		require.Equal(t, c.stranded, s.Channels[0].Condition == stranded, name)
		require.Equal(t, c.stranded, s.State == Degraded, name)
		if c.stranded {
			require.Contains(t, s.Explain(s.Channels[0], nil)[0].What, "has failed: g2")
		}
	}
}

func TestAChannelWhoseLastGatewayAnswersIsNotLostWithAnother(t *testing.T) {
	for stoppedAt, want := range map[proof.Position]bool{20: false, 9: true} {
		a := healthy()
		a.state.Rules, a.state.Round = &tombolav1.Rules{RoundMs: 1000}, 100_000
		a.state.GatewaysHeard = map[string]uint64{"g0": a.state.Round, "g1": a.state.Round, "g2": a.state.Round - 3600}
		a.playlist = playlist.Summary{Channel: "news", Next: 20, First: 20, LostMs: 3_600_000}
		a.reports["g1"].Stopped = map[string]proof.Position{"news": stoppedAt}
		delete(a.reports, "g2")
		require.Equal(t, want, a.summary().Channels[0].Condition == stranded, stoppedAt)
	}
}

func TestASegmentThatAnotherGatewayTookIsNoTrouble(t *testing.T) {
	a := healthy()
	a.trouble("unavailable", 500)
	a.playlist.Next, a.reports["g1"].Feeds = 30, map[string]vitals.FeedSummary{"news": {Next: 30, AgeMs: 1500}}
	require.Equal(t, Healthy, a.summary().State)
	a.playlist.Gaps = 1
	require.Equal(t, notServed, a.summary().Channels[0].Condition)
}

func TestARestartedLedgerNodeIsSaidToNeedTheDeadOne(t *testing.T) {
	a := healthy()
	a.err = errors.New("no quorum")
	leaderless := []*tombolav1.GetNodeResponse_Group{{}}
	a.ledgers = []LedgerNode{
		ledgerNode(&tombolav1.Member{Name: "l0"}, nil),
		ledgerNode(&tombolav1.Member{Name: "l1"}, &tombolav1.GetNodeResponse{Groups: leaderless, Recovering: true}),
		ledgerNode(&tombolav1.Member{Name: "l2"}, &tombolav1.GetNodeResponse{Groups: leaderless}),
	}
	require.Contains(t, a.summary().Alerts[0].What, "needs l0: l1 has restarted")
}

func TestOnlyAnAccountThatHadMoneyRunsDry(t *testing.T) {
	a := healthy()
	a.playlist, a.state.Accounts[1].Deposit, a.state.Accounts[1].Funded = playlist.Summary{}, 0, 0
	s := a.summary()
	require.Empty(t, s.Alerts)
	require.Equal(t, []bool{false, true}, []bool{s.Accounts[1].Dry, s.Accounts[1].Unfunded})

	a.trouble("no-funds", 0)
	s = a.summary()
	require.Equal(t, Healthy, s.State)
	require.Equal(t, "The account z has never been funded.", s.Alerts[0].What)
	require.Equal(t, noFunds, s.Channels[0].Condition)

	a.state.Accounts[1].Deposit, a.state.Accounts[1].Funded = 1e6, 1e6
	s = a.summary()
	require.Empty(t, s.Alerts)
	require.Empty(t, s.Channels[0].Condition, "the refusal is a moment old, and is over")
	require.Empty(t, s.Explain(s.Channels[0], nil))
}

func TestARefusedStreamerLeavesTheNetworkHealthy(t *testing.T) {
	for _, kind := range []string{"unauthorized", "over-limit", "malformed", "too-fast", "no-keyframe", "no-funds"} {
		for _, live := range []bool{true, false} {
			a := healthy()
			a.playlist.Live, a.playlist.Gaps = live, 2
			a.trouble(kind, 0)
			require.Equal(t, Healthy, a.summary().State, kind)
		}
	}
	a := healthy()
	a.playlist.Live, a.state.Accounts[1].RateCap = false, 1
	a.trouble("no-workers", 0)
	require.Equal(t, Healthy, a.summary().State, "no worker is cheap enough")
}

func TestAWorkerThatIsNotConnectedComesFirst(t *testing.T) {
	a := healthy()
	a.addWorkers(30)
	gone := a.reports["g0"].Linked[0]
	a.reports["g0"].Linked = a.reports["g0"].Linked[1:]
	a.state.Workers[1].Standing = tombolav1.Worker_STANDING_RETIRED
	workers := a.summary().Workers
	require.Equal(t, gone, workers[0].Key)
	require.Equal(t, []string{"not connected", "connected", "retired"}, []string{workers[0].State(), workers[1].State(), workers[30].State()})
}
