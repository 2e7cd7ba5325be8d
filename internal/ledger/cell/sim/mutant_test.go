package sim

import (
	"flag"
	"testing"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
)

// Any change to the code gives every seed another run, so no fault names one. Each names a plan of which a tenth of the seeds or more
// catch it. The search then stops after a few, and the chance that none of searchedSeeds does is under one in a billion.
const searchedSeeds = 200

var countCatches = flag.Bool("count-catches", false, "play -seeds seeds with each planted fault, and say how many catch it")

var plantedFaults = []struct{ name, breaks, plan, file, old, new string }{
	{"a restore reuses positions", "P1", afterRestore, "ledger/playlist/restored.go", "to := max(r.floor(), ch.next()+r.usedSince(max(m.date, m.restored.Epoch, r.Founded)))", "to := ch.next()"},
	{"a segment's age is not counted", "P2", oneCell, "ledger/playlist/channel.go", "deadlineAt(now, 0, int64(seg.AgeMs))", "deadlineAt(now, 0, 0)"},
	{"another gateway's failed check is ignored", "P3", unbanned, "ledger/playlist/lease.go", "s.disputer != 0 && s.disputer != gateway", "false"},
	{"books stay open though rounds may go on", "P4", lateOutage, "gateway/payments/standby.go", "return p.outage.assumed\n", "return p.round\n"},
	{"the cell's snapshot loses its queue", "P5", oneCell, "ledger/standby/state.go", "s.queue = restoreQueue(", "_ = restoreQueue("},
	{"the money group spends standby money", "P6", oneCell, "ledger/money/standby.go", "a.Deposit - min(s.setAside(a.Name), a.Deposit)", "a.Deposit"},
	{"the cell does not count its sales", "P6", oneCell, "ledger/standby/state.go", "s.setAllowance(order.Account, left-prize)", ""},
	{"an entry of the cell's counts twice", "P6", lostAnswers, "ledger/money/standby.go", "entry.Number > standby.HandedOver", "true"},
	{"gateways ignore the cell's bans", "P7", oneCell, "gateway/registry/cell.go", "return ban != nil && ", "return false && ban != nil && "},
	{"the cell ignores the money group's bans", "P7", split, "ledger/cell/floor.go", "s.Bans = append(s.Bans, b)", ""},
	{"the cell's tickets are not handed over", "P8", oneCell, "ledger/money/standby.go", "Stubs: s.ownStubs(entry.Run, t.Stubs), ", ""},
	{"the cell gives leases below its floor", "P12", split, "ledger/cell/floor.go", " && version >= m.state.Floor", ""},
	{"the cell does not wait for its leases", "P12", split, "ledger/cell/leases.go", "return held.version < version", "return held.version < 0*version"},
	{"a lost cell's channels do not leap", "P1", twoCells, "ledger/playlist/rescue.go", "m.leapPast(ch, lost)", ""},
	{"a move loses the playlist", "P1", lostMove, "ledger/playlist/handover.go", "*ch = *handed", ""},
	{"staff do not wait for a lost cell's gateways", "P12", lostButAtWork, "admin/lostcell/lostcell.go", "len(silent) == 0 ||", "true ||"},
	{"a lost cell's verdicts and orders are left out", "P7", lostInOutage, "admin/lostcell/import.go", "queued := m.Standby.Request()", "queued := m.Standby.Request(); report = nil"},
	{"a lost cell's books and tickets are left out", "P8", lostInOutage, "admin/lostcell/import.go", "queued := m.Standby.Request()", "queued := m.Standby.Request(); queued.Entries = nil"},
	{"a restore tells workers the seeds of a cut-off cell's books", "P4", lostMove, "ledger/money/standby.go", "return min(s.publicRound(), s.lineage.SecretFrom-1)", "return s.round"},
	{"gateways ignore the channels that the cell has closed", "P12", split, "gateway/registry/ends.go", "d.Fresh() && !d.Closed(name)", "d.Fresh()"},
	{"a takedown overlooks a cell that has not heard of a restore", "P12", lostMove, "ledger/money/unawarecells.go", "m.mayBeUnaware(cell) && ", "false && "},
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	for _, c := range plantedFaults {
		t.Run(c.name, func(t *testing.T) {
			tried, caught := uint64(searchedSeeds), 0
			if *countCatches {
				tried = *seeds
			}
			for o := range newFaultyPlayer(t, mutant.Edit{File: "internal/" + c.file, Old: c.old, New: c.new}).playSeeds(t, c.plan, tried) {
				if o.Violations[c.breaks] == "" {
					continue
				}
				if caught++; !*countCatches {
					return
				}
			}
			if t.Logf("%d of %d seeds of the plan %q break %s", caught, tried, c.plan, c.breaks); caught == 0 {
				t.Fail()
			}
		})
	}
}
