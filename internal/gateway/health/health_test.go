package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// round is how often a gateway observes.
const round, long = 250 * time.Millisecond, time.Minute

var (
	ready     = Silences{}
	noLedger  = Silences{Playlist: Lost, Money: Lost}
	noGroup   = Silences{Playlist: Lost}
	noMoney   = Silences{Money: Lost}
	noPeer    = Silences{SecondCopy: Lost}
	noWorkers = Silences{Workers: Brief}
	nothing   = Silences{Playlist: Lost, Money: Lost, SecondCopy: Lost, Workers: Brief}
)

// A stretch is a time for which a gateway, and the one that it asks, stay the same. peer is nil if none answers.
type stretch struct {
	lasts     time.Duration
	own, peer *Silences
}

func after(others int, history ...stretch) (s Snapshot) {
	for _, h := range history {
		o := Observation{Elapsed: round, Own: *h.own, Others: others}
		if h.peer != nil {
			o.Answers = []Silences{*h.peer}
		}
		for range h.lasts / round {
			s = Next(s, o)
		}
	}
	return s
}

func TestEncodersAreSentAwayOnlyIfAnotherGatewayCanDoBetter(t *testing.T) {
	for name, c := range map[string]struct {
		others  int
		history []stretch
		away    bool
	}{
		"cut from the ledger":             {1, []stretch{{DownHereAfter, &noLedger, &ready}}, true},
		"cut from one group":              {1, []stretch{{DownHereAfter, &noGroup, &ready}}, true},
		"its workers are gone":            {1, []stretch{{DownHereAfter, &noWorkers, &ready}}, true},
		"cut from all its peers":          {2, []stretch{{DownHereAfter, &noPeer, nil}}, true},
		"cut from everything":             {1, []stretch{{DownHereAfter, &nothing, nil}}, true},
		"its only peer is down":           {1, []stretch{{long, &noPeer, nil}}, false},
		"the only gateway":                {0, []stretch{{long, &noLedger, nil}}, false},
		"the whole ledger is down":        {9, []stretch{{long, &noLedger, &noLedger}}, false},
		"one group is down for all":       {9, []stretch{{long, &noGroup, &noGroup}}, false},
		"a peer lacks something else":     {1, []stretch{{long, &noLedger, &noWorkers}}, false},
		"brief trouble, again and again":  {1, []stretch{{1500 * time.Millisecond, &noLedger, &ready}, {round, &ready, nil}, {1500 * time.Millisecond, &noLedger, &ready}}, false},
		"last to return from an outage":   {1, []stretch{{long, &noLedger, &noLedger}, {5 * time.Second, &noLedger, &ready}}, false},
		"never returning from an outage":  {1, []stretch{{long, &noLedger, &noLedger}, {recoveryGrace + DownHereAfter, &noLedger, &ready}}, true},
		"no longer asking, and still cut": {1, []stretch{{DownHereAfter, &noLedger, &ready}, {long, &noLedger, nil}}, true},
		"healed":                          {1, []stretch{{long, &noLedger, &ready}, {round, &ready, nil}}, false},
	} {
		require.Equal(t, c.away, after(c.others, c.history...).Decide(Admit).Verdict == Refuse, name)
	}
}

func TestUploadsLeaveAGatewayWithoutWorkersAsSoonAsPublishersSegmentsDo(t *testing.T) {
	early, due := after(1, stretch{workersDownHereAfter - round, &noWorkers, &ready}), after(1, stretch{workersDownHereAfter, &noWorkers, &ready})
	for _, action := range []Action{Admit, KeepSegments} {
		require.Equal(t, Decision{}, early.Decide(action))
		require.Equal(t, Decision{Refuse, Workers}, due.Decide(action))
	}
	require.Equal(t, Decision{}, due.Decide(StayInBalancer), "it can still serve viewers")
}

func TestAGatewayFailsItsBalancerAndItsViewersOnlyIfAnotherCanDoBetter(t *testing.T) {
	for name, c := range map[string]struct {
		others            int
		history           []stretch
		ready, holdsReads bool
	}{
		"the whole ledger is down":            {9, []stretch{{long, &noLedger, &noLedger}}, true, true},
		"the money group is down for all":     {9, []stretch{{long, &noMoney, &noMoney}}, true, true},
		"the only gateway":                    {0, []stretch{{long, &noLedger, nil}}, true, true},
		"last to return from an outage":       {1, []stretch{{long, &noLedger, &noLedger}, {5 * time.Second, &noLedger, &ready}}, true, true},
		"never returning from an outage":      {1, []stretch{{long, &noLedger, &noLedger}, {recoveryGrace + DownHereAfter, &noLedger, &ready}}, false, false},
		"cut from the ledger":                 {1, []stretch{{DownHereAfter, &noLedger, &ready}}, false, false},
		"cut from the money group":            {1, []stretch{{DownHereAfter, &noMoney, &ready}}, false, true},
		"cut from everything":                 {1, []stretch{{DownHereAfter, &nothing, nil}}, false, false},
		"cut off while nobody has workers":    {1, []stretch{{long, &noWorkers, &noWorkers}, {DownHereAfter, &noLedger, &noWorkers}}, false, false},
		"cut off while money is down for all": {1, []stretch{{long, &noMoney, &noMoney}, {DownHereAfter, &noLedger, &noMoney}}, false, false},
		"cut off, and a peer is slow":         {1, []stretch{{DownHereAfter, &noLedger, &noWorkers}, {long, &noLedger, nil}}, false, false},
		"healed":                              {1, []stretch{{long, &noLedger, &ready}, {round, &ready, nil}}, true, true},
		"its key is in use elsewhere":         {1, []stretch{{round, &Silences{Key: Lost}, &ready}}, false, true},
	} {
		s := after(c.others, c.history...)
		require.Equal(t, c.ready, s.Decide(StayInBalancer).Verdict == Go, name)
		require.Equal(t, c.holdsReads, s.Decide(Serve).Verdict != Refuse, name)
	}
}

func TestWorkIsBoughtThroughAnElectionWaitsOutAnOutageAndLeavesACutOffGateway(t *testing.T) {
	election, quiet := Silences{Playlist: Brief}, Silences{Money: Long}
	for name, c := range map[string]struct {
		stretch
		buy, list, reassure Verdict
	}{
		"an election that all see":      {stretch{round, &election, &election}, Go, Go, Go},
		"a silence that only it has":    {stretch{round, &election, &ready}, Go, Go, Refuse},
		"its money group has just gone": {stretch{round, &quiet, &ready}, Refuse, Go, Refuse},
		"it has lost the money group":   {stretch{round, &noMoney, &ready}, Refuse, Refuse, Refuse},
		"all have lost the ledger":      {stretch{long, &noLedger, &noLedger}, Wait, Wait, Go},
		"its only peer is down":         {stretch{long, &noPeer, nil}, Wait, Wait, Go},
		"only its workers are gone":     {stretch{long, &noWorkers, &ready}, Go, Go, Go},
	} {
		s := after(1, c.stretch)
		require.Equal(t, []Verdict{c.buy, c.list, c.reassure}, []Verdict{s.Decide(Buy).Verdict, s.Decide(List).Verdict, s.Decide(Reassure).Verdict}, name)
	}
}

func TestOwnEncodersAreDroppedOnlyIfNoBetterGatewayIsInReach(t *testing.T) {
	cutFromLedger, cutFromAll := after(2, stretch{long, &noLedger, &ready}), after(2, stretch{long, &nothing, nil})
	require.Equal(t, Decision{}, cutFromLedger.Decide(KeepEncoders))
	require.Equal(t, Decision{Refuse, Playlist}, cutFromAll.Decide(KeepEncoders))
	require.Equal(t, Refuse, cutFromLedger.Decide(ServeListed).Verdict)
	require.Equal(t, Go, cutFromAll.Decide(ServeListed).Verdict, "its witnesses decide that")

	for fellSilent, want := range []Verdict{Go, Go, Refuse} {
		s := Next(Snapshot{}, Observation{Elapsed: DownHereAfter, Own: noLedger, Answers: []Silences{noLedger}, Others: 3, FellSilent: fellSilent})
		require.Equal(t, want, s.Decide(KeepEncoders).Verdict, fellSilent)
	}
}

func TestASilenceThatHasEndedCountsNoMoreAndALapsedLeaseCountsAtOnce(t *testing.T) {
	s := after(1, stretch{long, &noLedger, &ready})
	require.Equal(t, Decision{}, s.With(ready).Decide(Admit))
	require.Equal(t, Decision{Refuse, Lease}, after(1, stretch{long, &ready, &ready}).With(Silences{Lease: Lost}).Decide(TrustRegistry))
}

func TestNoSenderIsBlamedUntilTheNetworkHasBeenCalmForAWhile(t *testing.T) {
	trouble := stretch{round, &Silences{Calm: Brief}, &ready}
	for _, action := range []Action{BlameSender, Welcome} {
		require.Equal(t, Refuse, Snapshot{}.With(ready).Decide(action).Verdict, "it has just started")
		require.Equal(t, Refuse, after(1, stretch{long, &ready, &ready}, trouble, stretch{calmAfter, &ready, &ready}).Decide(action).Verdict)
		require.Equal(t, Go, after(1, trouble, stretch{calmAfter + round, &ready, &ready}).Decide(action).Verdict)
	}
}
