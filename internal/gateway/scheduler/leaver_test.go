package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// See journal/decisions/payments/what-payments-cannot-promise.md.
func TestAnHonestWorkerThatLeavesIsPaidForAResultThatCameAfterItsListing(t *testing.T) {
	const symptom = "its result went unpaid"
	if knownbug.Fails(t, symptom) {
		return
	}
	w, o, holder, task := proposedWithoutItsHolder(t, 0)
	w.list(o)
	from := len(w.tickets)
	holder.deliver(task)
	w.Disconnect(holder.Worker)
	w.run(time.Minute)
	require.Equal(t, task.Pay.Ticket.Size, w.stands(task.Pay)+w.standing(from), symptom)
}
