package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

func TestEncodersAreSentAwayOnlyIfAnotherGatewayCanDoBetter(t *testing.T) {
	var (
		ready     = vitals.Readiness{Money: true, Groups: []bool{true, true}, Copy: true, Workers: true}
		noLedger  = vitals.Readiness{Groups: []bool{false, false}, Copy: true, Workers: true}
		oneGroup  = vitals.Readiness{Money: true, Groups: []bool{true, false}, Copy: true, Workers: true}
		noPeer    = vitals.Readiness{Money: true, Groups: []bool{true, true}, Workers: true}
		noWorkers = vitals.Readiness{Money: true, Groups: []bool{true, true}, Copy: true}
		nothing   = vitals.Readiness{Groups: []bool{false, false}}
	)
	const long = time.Minute
	type stretch struct {
		lasts     time.Duration
		own, peer *vitals.Readiness
	}
	for name, c := range map[string]struct {
		others  int
		history []stretch
		away    []bool
	}{
		"cut from the ledger":             {1, []stretch{{unfitAfter, &noLedger, &ready}}, []bool{true, true}},
		"cut from one group":              {1, []stretch{{unfitAfter, &oneGroup, &ready}}, []bool{false, true}},
		"its workers are gone":            {1, []stretch{{unfitAfter, &noWorkers, &ready}}, []bool{true, true}},
		"cut from all its peers":          {2, []stretch{{unfitAfter, &noPeer, nil}}, []bool{true, true}},
		"cut from everything":             {1, []stretch{{unfitAfter, &nothing, nil}}, []bool{true, true}},
		"its only peer is down":           {1, []stretch{{long, &noPeer, nil}}, []bool{false, false}},
		"the only gateway":                {0, []stretch{{long, &noLedger, nil}}, []bool{false, false}},
		"the whole ledger is down":        {9, []stretch{{long, &noLedger, &noLedger}}, []bool{false, false}},
		"one group is down for all":       {9, []stretch{{long, &oneGroup, &oneGroup}}, []bool{false, false}},
		"a peer lacks something else":     {1, []stretch{{long, &noLedger, &noWorkers}}, []bool{false, false}},
		"brief trouble, again and again":  {1, []stretch{{1500 * time.Millisecond, &noLedger, &ready}, {askEvery, &ready, nil}, {1500 * time.Millisecond, &noLedger, &ready}}, []bool{false, false}},
		"last to return from an outage":   {1, []stretch{{long, &noLedger, &noLedger}, {5 * time.Second, &noLedger, &ready}}, []bool{false, false}},
		"never returning from an outage":  {1, []stretch{{long, &noLedger, &noLedger}, {recoveryGrace + unfitAfter, &noLedger, &ready}}, []bool{true, true}},
		"no longer asking, and still cut": {1, []stretch{{unfitAfter, &noLedger, &ready}, {long, &noLedger, nil}}, []bool{true, true}},
		"healed":                          {1, []stretch{{long, &noLedger, &ready}, {askEvery, &ready, nil}}, []bool{false, false}},
	} {
		all := make(standings, 2)
		for _, s := range c.history {
			var answers []*vitals.Readiness
			if s.peer != nil {
				answers = append(answers, s.peer)
			}
			for range s.lasts / askEvery {
				all.compare(askEvery, s.own, c.others, false, answers)
			}
		}
		require.Equal(t, c.away, []bool{all[0].cause != "", all[1].cause != ""}, name)
	}
}

func TestUploadsLeaveAGatewayWithoutWorkersAsSoonAsPublishersSegmentsDo(t *testing.T) {
	ready := vitals.Readiness{Money: true, Groups: []bool{true}, Copy: true, Workers: true}
	own, all := ready, make(standings, 1)
	own.Workers = false
	for range passOnAfter / askEvery {
		require.Empty(t, all[0].cause)
		all.compare(askEvery, &own, 1, false, []*vitals.Readiness{&ready})
	}
	require.Equal(t, vitals.NoWorkers, all[0].cause)
}
