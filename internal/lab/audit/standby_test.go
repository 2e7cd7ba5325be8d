package audit

import (
	"slices"
	"testing"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestStandbyMoneyCoversABookUntilTheLedgerHasIt(t *testing.T) {
	judge(t, []line{{"it is one short", []rule{ticketBacked}, func(w *world) mend {
		early := &tombolav1.InspectResponse{Rules: w.ledger.Rules, Round: 1, Standby: map[string]uint64{"acme": prize - 1}}
		w.events = slices.Insert(w.events, 0, record.Event(&record.Inspection{Sent: 2 * sec, Received: 2*sec + ms, Ledger: early}))
		return func() { early.Standby["acme"] = prize }
	}}})
}
