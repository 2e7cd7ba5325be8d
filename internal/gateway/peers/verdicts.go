package peers

import (
	"context"

	"github.com/tombola-live/tombola/internal/admin/vitals"
)

// A referee may reach no gateway but one that is cut off from the ledger. That one passes its verdicts to each gateway that
// answers it, which bans the cheats and files the verdicts, or else passes them on in turn.

// cheatsPerPass bounds the calls that follow one answer, since all gateways make them during an outage of the ledger.
const cheatsPerPass = 4

func (w *Watch) passVerdicts(ctx context.Context, client *vitals.Client, address string) {
	for _, verdict := range w.UnfiledVerdicts(cheatsPerPass) {
		if !client.PassVerdict(ctx, address, verdict) {
			return
		}
	}
}
