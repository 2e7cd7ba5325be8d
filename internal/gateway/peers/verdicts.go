package peers

import (
	"context"
	"math/rand/v2"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/proof"
)

// A referee may reach no gateway but one that is cut off from the ledger. That one passes its verdicts to each gateway that
// answers it, which bans the cheats and files the verdicts, or else passes them on in turn.

// cheatsPerPass bounds the calls that follow one answer, since all gateways make them during an outage of the ledger.
const cheatsPerPass = 4

// passVerdicts gives a gateway one verdict against each of a few cheats. It picks them at random, so each has its turn.
func (w *Watch) passVerdicts(ctx context.Context, client *vitals.Client, address string) {
	verdicts, passed := w.UnfiledVerdicts(), map[proof.Key]bool{}
	for _, i := range rand.Perm(len(verdicts)) {
		cheat := verdicts[i].Claim.Worker
		if !passed[cheat] && (len(passed) == cheatsPerPass || !client.PassVerdict(ctx, address, verdicts[i])) {
			return
		}
		passed[cheat] = true
	}
}
