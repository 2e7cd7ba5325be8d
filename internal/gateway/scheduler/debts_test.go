package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The ledger holds a convict's wins for an overturn, which can come a week later. A gateway keeps a debt for an hour.
func TestAnEarnedResultGetsItsTicketThoughItsWorkerIsThenConvicted(t *testing.T) {
	w := warm(t, 20)
	w.unlisted = true
	_, holder, task := w.silenced()
	w.Disconnect(holder.Worker)
	w.run(time.Second)
	require.True(t, w.void[task.Pay])

	from := len(w.tickets)
	holder.running, w.noBooks = nil, true
	w.Connect(holder.Member, false, holder)
	w.act()
	holder.deliver(task)
	w.ban(holder.Key)
	holder.frozen, w.noBooks = false, false
	w.run(2 * time.Second)
	require.Equal(t, task.Pay.Ticket.Size, w.standing(from))
}
