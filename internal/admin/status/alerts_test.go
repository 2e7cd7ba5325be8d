package status

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// answers are what a reader gets from a network.
type answers struct {
	state    *tombolav1.InspectResponse
	playlist playlist.Summary
	ledgers  []LedgerNode
	reports  map[string]*vitals.Report
	err      error
}

func healthy() *answers {
	worker := proof.Key{1}
	a := &answers{
		state: &tombolav1.InspectResponse{
			Accounts:  []*tombolav1.Account{{Name: "a", RateCap: 200, Deposit: 1e9}, {Name: "z", RateCap: 200, Deposit: 1e9}},
			Channels:  []*tombolav1.Channel{{Name: "news", Account: "z"}, {Name: "gone", Account: "a", Deleted: true}},
			Operators: []*tombolav1.Operator{{Name: "o"}},
			Workers:   []*tombolav1.Worker{{Key: worker[:], Operator: "o", Standing: tombolav1.Worker_STANDING_ACTIVE, Rate: 100}},
		},
		playlist: playlist.Summary{Channel: "news", Live: true, OnAir: true, Ladder: proof.DefaultLadder()},
		reports:  map[string]*vitals.Report{},
	}
	for i := range 3 {
		name := fmt.Sprint("g", i)
		a.state.Gateways = append(a.state.Gateways, &tombolav1.Gateway{Name: name})
		a.reports[name] = &vitals.Report{Workers: 1, Referees: 1, Linked: []proof.Key{worker}}
	}
	for i := range 5 {
		a.ledgers = append(a.ledgers, LedgerNode{Name: fmt.Sprint("l", i)})
	}
	return a
}

func (a *answers) summary() *Summary {
	s := Summarize(a.state, []playlist.Summary{a.playlist})
	s.Ledgers = a.ledgers
	s.addReports(a.reports)
	s.diagnose(a.err)
	return s
}

func (a *answers) loseLedgerNodes(count int) {
	for i := range count {
		a.ledgers[i].Problem = noAnswer
	}
}

func TestEachTroubleHasOneAlert(t *testing.T) {
	for _, c := range []struct {
		cause           func(*answers)
		state           State
		what, condition string
	}{
		{func(*answers) {}, Healthy, "", ""},
		{func(a *answers) { a.reports["g1"].Stalls = map[string]int64{"news": 1500} }, Healthy, "", stalls},
		{func(a *answers) { a.reports["g1"].Troubles = map[string]vitals.Trouble{"news": {Kind: "damage"}} }, Healthy, "", damaged},
		{func(a *answers) { a.playlist.OnAir = false }, Healthy, "", noVideo},
		{func(a *answers) { a.loseLedgerNodes(1) }, AtRisk, "In the ledger, l0 is not serving.", ""},
		{func(a *answers) { a.loseLedgerNodes(2) }, AtRisk, "one failure from stopping: l0 and l1 are not serving.", ""},
		{func(a *answers) { a.ledgers = a.ledgers[:1] }, AtRisk, "one failure from stopping", ""},
		{func(a *answers) { a.loseLedgerNodes(3); a.err = errors.New("timeout") }, Down, "2 of its 5 nodes can be reached, and it needs 3", ""},
		{func(a *answers) { a.err = errors.New("revoked") }, Degraded, "could not be read: revoked.", ""},
		{func(a *answers) { delete(a.reports, "g2") }, AtRisk, "g2 is not serving", ""},
		{func(a *answers) { clear(a.reports) }, Down, "No gateway is serving.", ""},
		{func(a *answers) { a.reports["g0"].Workers = 0 }, AtRisk, "No worker is connected to g0.", ""},
		{func(a *answers) { a.reports["g0"].Referees = 0 }, AtRisk, "No referee is connected to g0.", ""},
		{func(a *answers) { a.state.Accounts[1].RateCap = 99 }, Degraded, "The account z has a rate cap below", pricedOut},
		{func(a *answers) { a.state.Accounts[1].Deposit = 50_000 }, AtRisk, "The account z runs dry within an hour.", ""},
		{func(a *answers) { a.playlist.Gaps = 1 }, Degraded, "The channel news is losing video.", hasGaps},
		{func(a *answers) {
			a.state.Accounts[1].Deposit = 0
			a.reports["g0"].Troubles = map[string]vitals.Trouble{"news": {Kind: "no-funds"}}
		}, Degraded, "The account z has run dry.", noFunds},
	} {
		a := healthy()
		c.cause(a)
		s := a.summary()
		require.Equal(t, c.state, s.State, "%v", s.Alerts)
		require.Len(t, s.Channels, 1)
		require.Equal(t, c.condition, s.Channels[0].Condition)
		if c.state != Healthy {
			require.Len(t, s.Alerts, 1)
			require.Contains(t, s.Alerts[0].What, c.what)
		}
	}
}

func TestADryAccountStaysFirstOffAirUntilItIsFunded(t *testing.T) {
	a := healthy()
	a.playlist.Live, a.state.Accounts[1].Deposit = false, 3
	s := a.summary()
	require.Equal(t, "z", s.Accounts[0].Name)
	require.True(t, s.Accounts[0].Dry)
	require.Contains(t, s.Explain(s.Channels[0], nil)[0].What, "has run dry")

	a.state.Accounts[1].Deposit = 1e9
	a.reports["g0"].Troubles = map[string]vitals.Trouble{"news": {Kind: "no-funds", AgeMs: 20_000}}
	s = a.summary()
	require.Equal(t, Healthy, s.State)
	require.Equal(t, "a", s.Accounts[0].Name)
}
