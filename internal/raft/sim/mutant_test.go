package sim

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
)

func TestDeliberateFaultsAreCaught(t *testing.T) {
	const (
		core = "internal/raft/core/"
		// Raft itself may notice first that what it committed is gone.
		lost = "a committed command was lost|not linearizable|two leaders|panicked: raft"
	)
	for name, fault := range map[string]struct {
		test, symptom string
		edits         []mutant.Edit
	}{
		"skipping the sync": {"TestSeeds", lost, []mutant.Edit{{
			File: core + "core.go", Old: "c.writing != nil || !c.next.empty() || len(c.next.held) == 0", New: "len(c.next.held) == 0",
		}}},
		"skipping the recovery rule": {"TestSeeds", lost, []mutant.Edit{{
			File: core + "recovery.go", Old: "r.informed, r.floor, g.fence = true, floor, term", New: "r.informed = true",
		}, {
			File: core + "recovery.go", Old: "needed := min(others, size/2+1)", New: "needed := 0",
		}}},
		"voting for a log that is behind": {"TestScriptAForgottenEntry", lost, []mutant.Edit{{
			File: core + "recovery.go", Old: "return !behind &&", New: "return (true || behind) &&",
		}}},
		"voting twice in a term": {"TestScriptAForgottenVote", "two leaders", []mutant.Edit{{
			File: core + "recovery.go", Old: "m.GetTerm() > g.fence", New: "true",
		}}},
		"keeping an old term": {"TestScriptAForgottenTerm", lost + "|deposed leader", []mutant.Edit{{
			File: core + "recovery.go", Old: "g.follow(term)", New: "",
		}}},
		"counting a lost acknowledgement": {"TestScriptALostAck", "two copies of five", []mutant.Edit{{
			File: core + "incarnation.go", Old: "g.resetProgress(node)", New: "",
		}}},
		"counting a forgotten vote": {"TestScriptAVote", "a vote that was forgotten", []mutant.Edit{{
			File: core + "incarnation.go", Old: "case g.role == raft.StateCandidate:", New: "case false:",
		}}},
		"reading without a quorum": {"TestSeeds", "not linearizable", []mutant.Edit{{
			File: core + "lead.go", Old: "g.raft.ReadIndex(g.readContext(l.reads))", New: "g.confirmReads([]raft.ReadState{{RequestCtx: g.readContext(l.reads)}})",
		}}},
		"paying a book twice": {"TestSeeds", "paid twice|overspent", []mutant.Edit{{
			File: "internal/ledger/money/redeem.go", Old: "if b.State == pb.Book_STATE_PAID {", New: "if false {",
		}}},
		"leaving registered winners out of a snapshot": {"TestSeeds", "different money|registered win was not paid|win of book .* is gone|wrong holder of its winner|paid a convict's win|paid twice", []mutant.Edit{{
			File: "internal/ledger/money/snapshot.go", Old: "s.funds.book(winner.Book).winner = winner", New: "_ = winner",
		}}},
		"dropping stubs before their seed is sealed": {"TestSeeds", "registered win was not paid", []mutant.Edit{{
			File: "internal/ledger/money/registertickets.go", Old: "return sealed && !", New: "return !sealed || !",
		}}},
		"keeping held wins after an overturn": {"TestSeeds", "registered win was not paid", []mutant.Edit{{
			File: "internal/ledger/money/holds.go", Old: "s.payRegistered(b, b.winner)", New: "",
		}}},
		"accepting a void after the draw": {"TestSeeds", "accepted after its draw", []mutant.Edit{{
			File: "internal/ledger/money/voids.go", Old: "b == nil || b.Draw <= s.round", New: "b == nil",
		}}},
	} {
		t.Run(name, func(t *testing.T) {
			assert.Regexp(t, fault.symptom, mutant.Test(t, "./internal/raft/sim", fault.test, fault.edits, "-seeds", "300"))
		})
	}
}
