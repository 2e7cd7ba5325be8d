package status

import (
	"errors"
	"fmt"
	"slices"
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
	versions Versions
	cell     *tombolav1.InspectCellResponse
	err      error
}

func healthy() *answers {
	worker := proof.Key{1}
	a := &answers{
		state: &tombolav1.InspectResponse{
			Accounts:  []*tombolav1.Account{{Name: "a", RateCap: 200, Deposit: 1e9, Funded: 1e9}, {Name: "z", RateCap: 200, Deposit: 1e9, Funded: 1e9}},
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
		a.reports[name] = &vitals.Report{Workers: 1, Referees: 1, Linked: []proof.Key{worker}, Total: vitals.Traffic{Seconds: 3600}}
	}
	for i := range 5 {
		a.ledgers = append(a.ledgers, LedgerNode{Name: fmt.Sprint("l", i)})
	}
	return a
}

func (a *answers) summary() *Summary {
	s := join(a.state, []playlist.Summary{a.playlist})
	s.Ledgers, s.Versions = a.ledgers, a.versions
	s.addReports(a.reports)
	s.addStandby(a.cell, errors.Is(a.err, errNoQuorum))
	s.diagnose(a.err)
	return s
}

func (a *answers) loseLedgerNodes(count int) {
	for i := range count {
		a.ledgers[i].Problem = noAnswer
	}
}

func (a *answers) trouble(kind string, ageMs int64) {
	a.reports["g0"].Troubles = map[string]vitals.Trouble{"news": {Kind: kind, AgeMs: ageMs}}
}

func (a *answers) silentFor(ms int64) {
	a.playlist.OnAir, a.reports["g0"].Feeds = false, map[string]vitals.FeedSummary{"news": {Next: 1, AgeMs: ms}}
}

func (a *answers) pause(resumed bool) {
	a.reports["g0"].Feeds = map[string]vitals.FeedSummary{"news": {Next: 1, PausedMs: 12_000, Resumed: resumed}}
}

// addWorkers connects more to g0 alone, and puts them first in its list.
func (a *answers) addWorkers(count int) {
	for i := range count {
		key := proof.Key{2, byte(i)}
		a.state.Workers = append(a.state.Workers, &tombolav1.Worker{Key: key[:], Operator: "o", Standing: tombolav1.Worker_STANDING_ACTIVE, Rate: 100})
		a.reports["g0"].Linked = append([]proof.Key{key}, a.reports["g0"].Linked...)
	}
}

func (a *answers) disk(free, total uint64) {
	a.ledgers[0] = ledgerNode(&tombolav1.Member{Name: "l0"}, &tombolav1.GetNodeResponse{DiskFreeBytes: free, DiskTotalBytes: total})
}

func TestAChannelsPageBlamesWhoeverFailed(t *testing.T) {
	blame := func(a *answers, feed *vitals.Feed) string {
		s := a.summary()
		return fmt.Sprint(s.Explain(s.Channels[0], feed))
	}
	a := healthy()
	a.playlist.Next, a.playlist.OnAir = 20, false
	delete(a.reports, "g2")
	require.Regexp(t, `^\[{degraded The gateway that had its encoder has failed: g2 [^{]*$`, blame(a, nil))
	a.reports["g0"].Feeds = map[string]vitals.FeedSummary{"news": {Next: 10}}
	require.Contains(t, blame(a, &vitals.Feed{AgeMs: 32_000}), "has failed: g2", "it had moved there from g0")
	a.reports["g0"].Feeds = map[string]vitals.FeedSummary{"news": {Next: 19}}
	require.Regexp(t, `^\[{degraded Its encoder has stopped sending[^{]*$`, blame(a, &vitals.Feed{AgeMs: 13_000}))
	a.reports["g0"].Feeds = nil
	a.trouble("gap", 300_000)
	require.Contains(t, blame(a, nil), "has failed: g2", "it had left g0 long before")

	a = healthy()
	a.playlist.Next, a.playlist.OnAir, a.reports["g2"].Total.Seconds = 20, false, 50
	a.reports["g0"].Feeds = map[string]vitals.FeedSummary{"news": {Next: 10}}
	a.trouble("gap", 1000)
	require.Equal(t, []string{hasGaps}, a.summary().Channels[0].Conditions, "g0 has had it throughout an outage of the ledger")

	a = healthy()
	a.playlist.OnAir = false
	a.pause(false)
	require.Regexp(t, `^\[{degraded Its gateway, g0, was paused or had no CPU for 12 s[^{]*$`, blame(a, &vitals.Feed{AgeMs: 13_000}))

	a = healthy()
	a.state.Accounts[1].Deposit = 0
	a.trouble("no-funds", 0)
	require.Regexp(t, `^\[{degraded Its account, z, has run dry[^{]*$`, blame(a, &vitals.Feed{StallMs: 4000}))
}

func TestTheAccountThatSpendsFastestRunsDryFirst(t *testing.T) {
	a := healthy()
	a.state.Accounts[0].Deposit, a.state.Accounts[1].Deposit, a.state.Channels[1].Deleted = 6000, 9000, false
	s := Summarize(a.state, []playlist.Summary{a.playlist, {Channel: "gone", Live: true, OnAir: true, Ladder: proof.DefaultLadder()}})
	a.reports["g0"].Feeds = map[string]vitals.FeedSummary{"news": {Next: 5, Price: 1000, Ms: 10_000}, "gone": {Next: 5, Price: 250, Ms: 10_000}}
	a.reports["g1"].Feeds = map[string]vitals.FeedSummary{"news": {Next: 9, Price: 800, Ms: 8000}}
	s.addReports(a.reports)
	require.Equal(t, "z", s.Accounts[0].Name)
	require.EqualValues(t, 108*3600, s.Accounts[0].PerHour)
	require.EqualValues(t, []uint64{83, 222}, []uint64{*s.Accounts[0].LastsSeconds, *s.Accounts[1].LastsSeconds})

	// Then no gateway knows of either.
	later := Summarize(a.state, []playlist.Summary{a.playlist, {Channel: "gone", Live: true, Ladder: proof.DefaultLadder()}})
	require.Equal(t, 1, later.Accounts[0].Unmeasured)
	later.costs = s.costs
	later.addReports(nil)
	require.Equal(t, s.Accounts, later.Accounts)
}

func TestOnlyTheUnspentPartOfTheEscrowLasts(t *testing.T) {
	a := healthy()
	a.state.Accounts[1].Deposit, a.state.Accounts[1].Escrow = 1080, 50_000
	a.reports["g0"].Feeds = map[string]vitals.FeedSummary{"news": {Next: 5, Price: 1000, Ms: 10_000}}
	a.reports["g0"].Unspent, a.reports["g1"].Unspent = map[string]uint64{"z": 1090}, map[string]uint64{"z": 1090}
	require.EqualValues(t, 30, *a.summary().Accounts[0].LastsSeconds)
}

func TestEachTroubleHasOneAlert(t *testing.T) {
	for _, c := range []struct {
		cause           func(*answers)
		state           State
		what, condition string
	}{
		{func(*answers) {}, Healthy, "", ""},
		{func(a *answers) { a.reports["g1"].Feeds = map[string]vitals.FeedSummary{"news": {StallMs: 1500}} }, Healthy, "", stalls},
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
		{func(a *answers) { a.state.Accounts[1].RateCap = 99 }, Customer, "The account z has a rate cap below", pricedOut},
		{func(a *answers) {
			a.state.Accounts[1].Deposit, a.reports["g0"].Feeds = 50_000, map[string]vitals.FeedSummary{"news": {Price: 500, Ms: 2000}}
		}, Customer, "The account z runs dry within an hour.", ""},
		{func(a *answers) { a.state.Accounts[1].Deposit = 50_000 }, Healthy, "", ""},
		{func(a *answers) {
			a.state.Accounts[1].Deposit, a.playlist.Live = 15_000, false
			a.trouble("no-funds", 20_000)
		}, Healthy, "", ""},
		{func(a *answers) { a.silentFor(40_000); a.trouble("unavailable", 39_000) }, Degraded, "The channel news is losing video.", notServed},
		{func(a *answers) { a.silentFor(20_000); a.trouble("unavailable", 39_000) }, Healthy, "", noVideo},
		{func(a *answers) { a.loseLedgerNodes(5) }, Degraded, "The ledger is coming out of an outage", ""},
		{func(a *answers) { a.playlist.Next, a.playlist.Gaps = 30, 3; a.trouble("unavailable", 20_000) }, Healthy, "", hadGaps},
		{func(a *answers) { a.playlist.OnAir = false; a.pause(false) }, Degraded, "g0 was paused", paused},
		{func(a *answers) { a.trouble("paused", 0); a.pause(true) }, Degraded, "g0 was paused", paused},
		{func(a *answers) { a.playlist.Gaps = 3; a.pause(true) }, Healthy, "", hadGaps},
		{func(a *answers) { a.playlist.OnAir = false; a.pause(true) }, Healthy, "", noVideo},
		{func(a *answers) { a.playlist.Gaps = 1; a.trouble("gap", 0) }, Degraded, "The channel news is losing video.", hasGaps},
		{func(a *answers) { a.playlist.Gaps = 1 }, Healthy, "", inputGaps},
		{func(a *answers) { a.playlist.Gaps = 1; a.trouble("broke-off", 0) }, Healthy, "", brokeOff},
		{func(a *answers) {
			a.playlist.Next, a.playlist.OnAir, a.reports["g0"].Total.Seconds = 9, false, 5
		}, Degraded, "The channel news is losing video.", stranded},
		{func(a *answers) { a.addWorkers(3); a.reports["g0"].Linked = a.reports["g0"].Linked[1:] }, AtRisk, "Only 3 of 4 bonded workers", ""},
		{func(a *answers) { a.addWorkers(99); a.reports["g0"].Linked = a.reports["g0"].Linked[1:] }, Healthy, "", ""},
		{func(a *answers) { a.disk(900<<20, 5<<30) }, AtRisk, "The disk is nearly full on l0 (900 MiB left).", ""},
		{func(a *answers) { a.disk(11<<30, 1<<40) }, Healthy, "", ""},
		{func(a *answers) { a.state.WithdrawalsHeld = true }, AtRisk, "Withdrawals are held", ""},
		{func(a *answers) {
			a.state.WithdrawalsHeld, a.state.Paused, a.state.BackupUnixMs = true, true, 1_800_000_000_000
		}, Down, "restored from a backup of 2027-01-15T08:00:00Z", ""},
		{func(a *answers) {
			a.state.Accounts[1].Deposit = 0
			a.reports["g0"].Troubles = map[string]vitals.Trouble{"news": {Kind: "no-funds"}}
		}, Customer, "The account z has run dry.", noFunds},
	} {
		a := healthy()
		c.cause(a)
		s := a.summary()
		if c.state == Customer {
			require.Equal(t, Healthy, s.State, "%v", s.Alerts)
		} else {
			require.Equal(t, c.state, s.State, "%v", s.Alerts)
		}
		require.Len(t, s.Channels, 1)
		require.Equal(t, c.condition, s.Channels[0].Condition)
		if c.state != Healthy {
			require.Len(t, s.Alerts, 1)
			require.Equal(t, c.state, s.Alerts[0].State)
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

func TestStaffSeeWhichWorkersGetNoJobs(t *testing.T) {
	a := healthy()
	a.addWorkers(2)
	a.state.Workers[2].Rate = 201
	a.state.Engines = []*tombolav1.Engine{{Id: "gone", Retired: true}, {Id: "old"}, {Id: "new"}}
	referee, r := proof.Key{9}, a.reports["g0"]
	r.Linked, r.Engines = append(r.Linked, referee), map[proof.Key]string{{1}: "old", {2, 0}: "new", {2, 1}: "old", referee: "old"}
	a.reports["g1"].Engines, a.reports["g2"].Engines = r.Engines, r.Engines
	s := a.summary()
	require.Equal(t, []Engine{{"old", false, 1, 2, []string{"o"}}, {"new", false, 0, 1, []string{"o"}}, {"gone", true, 0, 0, []string{}}}, s.Engines)
	require.Equal(t, []string{noReferee, aboveEveryCap, ""}, []string{s.Workers[0].IdleCause, s.Workers[1].IdleCause, s.Workers[2].IdleCause})
	require.Len(t, s.Alerts, 1)
	require.Equal(t, "No referee runs the engine new, which has one worker of o.", s.Alerts[0].What)
}

func TestAnEngineNeedsARefereeInEachCellThatRunsIt(t *testing.T) {
	a := healthy()
	a.state.Engines = []*tombolav1.Engine{{Id: "old"}, {Id: "new"}}
	worker, onNew, onOld := proof.Key{1}, proof.Key{8}, proof.Key{9}
	for i, g := range a.state.Gateways {
		r := a.reports[g.Name]
		r.Linked, r.Engines = []proof.Key{onNew}, map[proof.Key]string{worker: "new", onNew: "new", onOld: "old"}
		if i == 2 {
			g.Cell, r.Linked = 1, []proof.Key{worker, onOld}
		}
	}
	isNamed := func(alert Alert) bool {
		return alert.What == "No referee of cell 1 runs the engine new, which has workers there."
	}
	require.True(t, slices.ContainsFunc(a.summary().Alerts, isNamed))

	a.reports["g2"].Engines[onOld] = "new"
	require.False(t, slices.ContainsFunc(a.summary().Alerts, isNamed))
}
