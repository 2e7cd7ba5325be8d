package audit

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestStandbyMoneyCoversABookUntilTheLedgerHasIt(t *testing.T) {
	judge(t, []line{{"it is one short", []rule{ticketBacked}, func(w *world) mend {
		early := &tombolav1.InspectResponse{Rules: w.ledger.Rules, Round: 1, Standby: map[string]uint64{"acme": prize - 1}}
		w.events = slices.Insert(w.events, 0, record.Event(&record.Inspection{Sent: 2 * sec, Received: 2*sec + ms, Ledger: early}))
		return func() { early.Standby["acme"] = prize }
	}}, {"a late result's new ticket comes before its book", []rule{ticketBacked}, func(w *world) mend {
		w.giveBack()
		w.handInLate()
		bought := proto.CloneOf(w.book)
		bought.State, bought.Payment, bought.Voids, bought.VoidTotal = tombolav1.Book_STATE_ESCROWED, nil, nil, 0
		early := &record.Inspection{Sent: 4 * sec, Received: 4*sec + ms, Ledger: &tombolav1.InspectResponse{Rules: w.ledger.Rules, Round: 1, Books: []*tombolav1.Book{bought}}}
		w.events = slices.Insert(w.events, 0, record.Event(early))
		return func() { early.Sent, early.Received = 2*sec, 2*sec+ms }
	}}})
}
