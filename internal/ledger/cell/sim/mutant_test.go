package sim

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

type plantedFault struct {
	name, breaks string
	// seed catches it in a twentieth of its runs or more, where a search of new seeds may take thousands of runs.
	// A change to the plans needs new ones: plant the fault, and run with -seeds 10000 -until and the promise.
	seed           int
	file, old, new string
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	catchAll(t, "TestPromisesHoldThroughFaults", []plantedFault{
		{"a restore reuses positions", "P1", 27, "ledger/playlist/restored.go", "to := max(r.floor(), ch.next()+r.usedSince(max(m.date, m.restored.Epoch, r.Founded)))", "to := ch.next()"},
		{"a segment's age is not counted", "P2", 1, "ledger/playlist/channel.go", "deadlineAt(now, 0, int64(seg.AgeMs))", "deadlineAt(now, 0, 0)"},
		{"another gateway's failed check is ignored", "P3", 300, "ledger/playlist/lease.go", "s.disputer != 0 && s.disputer != gateway", "false"},
		{"books stay open though rounds may go on", "P4", 90, "gateway/payments/standby.go", "return p.outage.assumed\n", "return p.round\n"},
		{"the cell's snapshot loses its queue", "P5", 1, "ledger/standby/state.go", "s.queue = restoreQueue(", "_ = restoreQueue("},
		{"the money group spends standby money", "P6", 12, "ledger/money/standby.go", "a.Deposit - min(s.setAside(a.Name), a.Deposit)", "a.Deposit"},
		{"the cell does not count its sales", "P6", 9, "ledger/standby/state.go", "s.setAllowance(order.Account, left-prize)", ""},
		{"an entry of the cell's counts twice", "P6", 3, "ledger/money/standby.go", "entry.Number > standby.HandedOver", "true"},
		{"gateways ignore the cell's bans", "P7", 1, "gateway/registry/cell.go", "return ban != nil && ", "return false && ban != nil && "},
		{"the cell ignores the money group's bans", "P7", 53, "ledger/cell/floor.go", "s.Bans = append(s.Bans, b)", ""},
		{"the cell's tickets are not handed over", "P8", 0, "ledger/money/standby.go", "Stubs: s.ownStubs(entry.Run, t.Stubs), ", ""},
		{"the cell gives leases below its floor", "P12", 23, "ledger/cell/floor.go", " && version >= m.state.Floor", ""},
		{"the cell does not wait for its leases", "P12", 27, "ledger/cell/leases.go", "return held.version < version", "return held.version < 0*version"},
	})
}

func TestPlantedFaultsAreCaughtWithSeveralCells(t *testing.T) {
	catchAll(t, "TestPromisesHoldWithSeveralCells", []plantedFault{
		{"a lost cell's channels do not leap", "P1", 2, "ledger/playlist/rescue.go", "m.leapPast(ch, lost)", ""},
		{"a move loses the playlist", "P1", 1, "ledger/playlist/handover.go", "*ch = *handed", ""},
		{"staff do not wait for a lost cell's gateways", "P12", 162, "admin/lostcell/lostcell.go", "len(silent) == 0 ||", "true ||"},
		{"a lost cell's verdicts and orders are left out", "P7", 14, "admin/lostcell/import.go", "queued := m.Standby.Request()", "queued := m.Standby.Request(); report = nil"},
		{"a lost cell's books and tickets are left out", "P8", 31, "admin/lostcell/import.go", "queued := m.Standby.Request()", "queued := m.Standby.Request(); queued.Entries = nil"},
		{"a restore tells workers the seeds of a cut-off cell's books", "P4", 6, "ledger/money/standby.go", "round = min(round, standby.SecretFrom-1)", ""},
	})
}

func catchAll(t *testing.T, test string, faults []plantedFault) {
	tier.System(t)
	for _, c := range faults {
		t.Run(c.name, func(t *testing.T) {
			edit := mutant.Edit{File: "internal/" + c.file, Old: c.old, New: c.new}
			out := mutant.Test(t, "./internal/ledger/cell/sim", test, []mutant.Edit{edit},
				"-first", strconv.Itoa(c.seed), "-seeds", "1", "-tries", "1000", "-until", c.breaks, "-test.parallel", "4")
			assert.Contains(t, out, "broken: "+c.breaks+":")
		})
	}
}
