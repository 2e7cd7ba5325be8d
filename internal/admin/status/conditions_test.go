package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
)

// flowing gives the channel a playlist of six positions, the newest of which has just come to g0.
func flowing(gaps uint32) *answers {
	a := healthy()
	a.playlist.First, a.playlist.Next, a.playlist.Gaps = 100, 106, gaps
	a.reports["g0"].Feeds = map[string]vitals.FeedSummary{"news": {Next: 106, Held: 106, AgeMs: 500}}
	return a
}

func (a *answers) changeFeed(change func(*vitals.FeedSummary)) {
	feed := a.reports["g0"].Feeds["news"]
	change(&feed)
	a.reports["g0"].Feeds["news"] = feed
}

// addTrouble gives g0 one that is newer than those that it has.
func (a *answers) addTrouble(t vitals.Trouble) {
	r := a.reports["g0"]
	if last, ok := r.Troubles["news"]; ok {
		r.EarlierTroubles = map[string][]vitals.Trouble{"news": append([]vitals.Trouble{last}, r.EarlierTroubles["news"]...)}
	}
	r.Troubles = map[string]vitals.Trouble{"news": t}
}

func (a *answers) page() string {
	s := a.summary()
	feed := a.reports["g0"].Feeds["news"]
	return fmt.Sprint(s.Explain(s.Channels[0], &vitals.Feed{AgeMs: feed.AgeMs, StallMs: feed.StallMs}))
}

func (a *answers) text() string {
	var text strings.Builder
	a.summary().WriteText(&text, 10)
	return text.String()
}

func TestNothingThatAStreamerDoesHidesTheNetworksFault(t *testing.T) {
	streamer := map[string]func(*answers){
		"nothing": func(*answers) {},
		"a stall": func(a *answers) { a.changeFeed(func(f *vitals.FeedSummary) { f.StallMs = 3000 }) },
		"silence": func(a *answers) {
			a.playlist.OnAir = false
			a.changeFeed(func(f *vitals.FeedSummary) { f.AgeMs = 13_000 })
		},
		"a refusal elsewhere": func(a *answers) { a.reports["g1"].Troubles = map[string]vitals.Trouble{"news": {Kind: "malformed"}} },
	}
	for _, kind := range []string{"damage", "broke-off", "late-input", "unauthorized", "too-fast"} {
		streamer[kind] = func(a *answers) { a.addTrouble(vitals.Trouble{Kind: kind}) }
	}
	for kind, condition := range map[string]string{
		"gap": hasGaps, "overloaded": overloaded, "unavailable": notServed, "no-workers": notServed, "paused": paused, "ingest-paused": ingestPaused,
	} {
		for name, misbehave := range streamer {
			a := flowing(2)
			a.addTrouble(vitals.Trouble{Kind: kind, Cause: "the network failed", AgeMs: 3000})
			misbehave(a)
			s := a.summary()
			require.Equal(t, []any{Degraded, condition}, []any{s.State, s.Channels[0].Condition}, "%s, and then %s", kind, name)
			require.Regexp(t, `^\[{degraded The network failed`, a.page(), "%s, and then %s", kind, name)
		}
	}
	for name, misbehave := range streamer {
		a := flowing(2)
		misbehave(a)
		require.Equal(t, Healthy, a.summary().State, name)
	}
}

func TestAChannelShowsBothItsOwnTroubleAndTheNetworks(t *testing.T) {
	a := flowing(2)
	a.changeFeed(func(f *vitals.FeedSummary) { f.StallMs = 3000 })
	a.addTrouble(vitals.Trouble{Kind: "gap", Cause: "no worker made it", AgeMs: 3000})
	require.Regexp(t, `news +z +live, gaps, uplink stalls`, a.text())

	a.reports["g0"].Troubles["news"] = vitals.Trouble{Kind: "gap", Cause: "no worker made it", AgeMs: 16_000}
	require.Regexp(t, `news +z +live, had gaps, uplink stalls`, a.text())
	require.Regexp(t, "earlier trouble: no worker made it.*Its uplink stalls", a.page())
}

func TestAGapIsTheEncodersOnlyIfNoRecordCoversIt(t *testing.T) {
	trouble := func(kind string, ageMs int64, before int) func(*answers) {
		return func(a *answers) {
			a.addTrouble(vitals.Trouble{Kind: kind, Cause: "a cause", AgeMs: ageMs, Before: a.playlist.First + proof.Position(before)})
		}
	}
	cameHere := func(a *answers) { a.changeFeed(func(f *vitals.FeedSummary) { f.Held = 3 }) }
	restart := func(a *answers) { a.reports["g2"].Total.Seconds = 8 }
	death := func(a *answers) { delete(a.reports, "g2") }
	for name, c := range map[string]struct {
		events []func(*answers)
		want   string
	}{
		"no record":                         {nil, inputGaps},
		"it came too late":                  {[]func(*answers){trouble("late-input", 1000, 3)}, inputGaps},
		"its ingest process crashed":        {[]func(*answers){trouble("ingest-lost", 3000, 3)}, hadGaps},
		"and it was away for long":          {[]func(*answers){trouble("ingest-lost", 55_000, 3)}, hadGaps},
		"and a late segment followed":       {[]func(*answers){trouble("ingest-lost", 9000, 3), trouble("late-input", 1000, 5)}, hadGaps},
		"but those gaps have left":          {[]func(*answers){trouble("ingest-lost", 55_000, 0)}, inputGaps},
		"its last gateway died":             {[]func(*answers){cameHere, death}, hasGaps},
		"its last gateway restarted":        {[]func(*answers){cameHere, restart}, hasGaps},
		"another gateway died":              {[]func(*answers){death}, inputGaps},
		"another gateway restarted":         {[]func(*answers){restart}, inputGaps},
		"it moved, and no gateway has died": {[]func(*answers){cameHere}, inputGaps},
	} {
		a := flowing(1)
		for _, happen := range c.events {
			happen(a)
		}
		require.Equal(t, []string{c.want}, a.summary().Channels[0].Conditions, name)
		require.Equal(t, c.want == inputGaps, strings.Contains(a.page(), "Check the encoder"), "%s: %s", name, a.page())
	}
}

func TestASuspensionIsCalledOne(t *testing.T) {
	a := healthy()
	a.playlist.Live, a.state.Accounts[1].Suspended = false, true
	require.Regexp(t, `(?s)news +z +suspended .*\nz .* suspended\n`, a.text())
	require.Contains(t, a.page(), "Its account, z, is suspended")
}

func TestWhatOnlyGatewaysHearIsUnknownWhileNoneCan(t *testing.T) {
	a := healthy()
	a.state.Ingests = []*tombolav1.Ingest{{Name: "i"}}
	a.versions.Nodes = []NodeRelease{{Role: "referee", Name: "r"}}
	for _, r := range a.reports {
		r.Referees, r.Total.Seconds = 0, 1
	}
	for range 2 { // They have just started, and then they hang.
		s := a.summary()
		require.Equal(t, []string{Unknown, Unknown}, []string{s.Ingests[0].Problem, s.Referees[0].Problem})
		require.NotContains(t, fmt.Sprint(s.Alerts), "ingest")
		clear(a.reports)
	}
}

func TestNobodyIsToldToStartAGatewayThatRuns(t *testing.T) {
	a := healthy()
	for _, r := range a.reports {
		r.Problem = "out of touch with the ledger"
	}
	require.Regexp(t, "^Do not restart g0, g1 and g2", a.summary().Alerts[0].Action)
	delete(a.reports, "g1")
	require.Regexp(t, "^Check whether g1 has stopped.*Do not restart g0 and g2", a.summary().Alerts[0].Action)
}

func TestOneOfTwoRefereesIsMissed(t *testing.T) {
	a := healthy()
	a.versions.Nodes = []NodeRelease{{Role: "referee", Name: "r1"}, {Role: "referee", Name: "r2"}, {Role: "gateway", Name: "g0"}}
	for _, r := range a.reports {
		r.RefereeNames = []string{"r1"}
	}
	s := a.summary()
	require.Equal(t, []Referee{{"r2", notConnected, 0}, {"r1", "", 3}}, s.Referees)
	require.Equal(t, []any{AtRisk, 1, "Of the referees, r2 is not connected."}, []any{s.State, len(s.Alerts), s.Alerts[0].What})
}

func TestAnUpgradeNamesTheNodesThatHoldItUp(t *testing.T) {
	v := Versions{Active: 7, Nodes: []NodeRelease{
		{Name: "l", Knows: 8, Connected: true}, {Name: "i", Knows: 7, Connected: true, MayLag: true}, {Name: "g", Knows: 8},
	}}
	require.Regexp(t, "1 of 3 nodes .* will refuse, because g is not connected.\n$", v.DescribeUpgrade())
	v.Nodes[2].Connected = true
	require.Regexp(t, "2 of 3 nodes .* End it with", v.DescribeUpgrade())
}

func TestAPlaylistGroupWithoutALeaderIsNotBlamedOnTheAdminKey(t *testing.T) {
	a := healthy()
	a.err = errNoPlaylists
	require.Regexp(t, "^The network is degraded.\\n- The ledger's money group answers, but", a.text())
	require.NotContains(t, a.text(), "admin key")

	a.ledgers[0].Problem, a.ledgers[1].Problem, a.ledgers[2].Problem = noAnswer, noAnswer, noAnswer
	require.Contains(t, a.text(), "The ledger does not answer", "it died during the read")
}
