package witness

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

func TestPlantedFaultsAreCaught(t *testing.T) {
	tier.System(t)
	for name, edit := range map[string]mutant.Edit{
		"the ledger does not wait for leases":    {File: "tally.go", Old: " && running(c.at)", New: " && false"},
		"the ledger does not wait for witnesses": {File: "tally.go", Old: ", t.unaware(now, version, list.GetAddresses())", New: ""},
		"the former list is not counted":         {File: "tally.go", Old: ", t.unaware(now, version, list.GetFormer())", New: ""},
		"a list is dropped while it is in use":   {File: "tally.go", Old: "list.GetFormer()) != nil {", New: "nil) != nil {"},
		"a new leader forgets old leases":        {File: "tally.go", Old: " && running(t.since)", New: " && false"},
		"a new leader forgets old witnesses":     {File: "tally.go", Old: "return copyState{at: t.since}", New: "return copyState{}"},
		"a witness's word is not waited out":     {File: "tally.go", Old: "c.Vouched != nil && *c.Vouched < version", New: "false"},
		"a leaver's word is not waited out":      {File: "tally.go", Old: "return !c.Left || atLeast(now.Sub(c.at)) < Lease", New: "return !c.Left"},
		"clocks are taken to run alike":          {File: "quorum.go", Old: "return d - d/driftParts", New: "return d"},
		"a restart forgets its word":             {File: "witness.go", Old: "if first && listed {", New: "if false && listed {"},
		"an answer never lapses":                 {File: "witness.go", Old: "ok && now.Sub(a.asked) < Lease", New: "ok"},
		"a witness's age is not counted":         {File: "witness.go", Old: "q.asked.Add(-t.Age)", New: "q.asked"},
		"a newer list is ignored":                {File: "witness.go", Old: "h.list = t.List", New: ""},
		"a missed takedown is ignored":           {File: "witness.go", Old: " && !w.hearsay.closed[channel]", New: ""},
		"an incomplete answer is believed":       {File: "witness.go", Old: "!w.hearsay.incomplete && ", New: ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			edit.File = "internal/ledger/witness/" + edit.File
			out := mutant.Test(t, "./internal/ledger/witness", "TestNoConfirmedTakedownIsUndone", []mutant.Edit{edit}, "-seeds", "1000")
			assert.Contains(t, out, "a takedown is undone")
		})
	}
}
