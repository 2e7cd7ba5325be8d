package peers

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

func TestAGatewayFailsItsBalancerAndItsViewersOnlyIfAnotherCanDoBetter(t *testing.T) {
	var (
		ready     = vitals.Readiness{Money: true, Groups: []bool{true}, Copy: true, Workers: true}
		noLedger  = vitals.Readiness{Groups: []bool{false}, Copy: true, Workers: true}
		noMoney   = vitals.Readiness{Groups: []bool{true}, Copy: true, Workers: true}
		noWorkers = vitals.Readiness{Money: true, Groups: []bool{true}, Copy: true}
		nothing   = vitals.Readiness{Groups: []bool{false}}
	)
	const long = time.Minute
	type stretch struct {
		lasts     time.Duration
		own, peer *vitals.Readiness
	}
	for name, c := range map[string]struct {
		others            int
		history           []stretch
		ready, holdsReads bool
	}{
		"the whole ledger is down":            {9, []stretch{{long, &noLedger, &noLedger}}, true, true},
		"the money group is down for all":     {9, []stretch{{long, &noMoney, &noMoney}}, true, true},
		"the only gateway":                    {0, []stretch{{long, &noLedger, nil}}, true, true},
		"last to return from an outage":       {1, []stretch{{long, &noLedger, &noLedger}, {5 * time.Second, &noLedger, &ready}}, true, true},
		"never returning from an outage":      {1, []stretch{{long, &noLedger, &noLedger}, {recoveryGrace + unfitAfter, &noLedger, &ready}}, false, false},
		"cut from the ledger":                 {1, []stretch{{unfitAfter, &noLedger, &ready}}, false, false},
		"cut from the money group":            {1, []stretch{{unfitAfter, &noMoney, &ready}}, false, true},
		"cut from everything":                 {1, []stretch{{unfitAfter, &nothing, nil}}, false, false},
		"cut off while nobody has workers":    {1, []stretch{{long, &noWorkers, &noWorkers}, {unfitAfter, &noLedger, &noWorkers}}, false, false},
		"cut off while money is down for all": {1, []stretch{{long, &noMoney, &noMoney}, {unfitAfter, &noLedger, &noMoney}}, false, false},
		"cut off, and a peer is slow":         {1, []stretch{{unfitAfter, &noLedger, &noWorkers}, {long, &noLedger, nil}}, false, false},
		"healed":                              {1, []stretch{{long, &noLedger, &ready}, {askEvery, &ready, nil}}, true, true},
	} {
		all := make(standings, 1)
		for _, s := range c.history {
			var answers []*vitals.Readiness
			if s.peer != nil {
				answers = append(answers, s.peer)
			}
			for range s.lasts / askEvery {
				all.compare(askEvery, s.own, c.others, false, answers)
			}
		}
		require.Equal(t, c.ready, all.health() == nil, name)
		require.Equal(t, c.holdsReads, !all[0].groupLag.cutOff(), name)
	}
}
