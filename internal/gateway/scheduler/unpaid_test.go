package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A copy of the listed rendition would have the same bytes. See journal/decisions/payments/what-payments-cannot-promise.md.
func TestAnHonestResultAfterItsListingIsPaidThoughItsWorkerThenLeaves(t *testing.T) {
	const symptom = "the honest worker was not paid"
	if knownbug.Fails(t, symptom) {
		return
	}
	w, o, holder, task := proposedWithoutItsHolder(t, 0)
	from := len(w.tickets)
	w.list(o)
	holder.deliver(task)
	w.Disconnect(holder.Worker)
	w.run(time.Minute)
	require.Equal(t, task.Pay.Ticket.Size, w.stands(task.Pay)+w.standing(from), symptom)
}
