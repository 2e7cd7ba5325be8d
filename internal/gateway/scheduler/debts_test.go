package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// The ledger holds a convict's wins for an overturn, which can come a week later. A gateway may not live that long.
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

func (*world) Keep(work.Debt, v1.Book_Charge) {}

type debtKeeper struct {
	*world
	kept map[work.Debt]bool
}

func (k debtKeeper) Keep(d work.Debt, _ v1.Book_Charge) { k.kept[d] = true }

func TestAnEarnedDebtIsPaidOrKeptAtOnceAndNeverLapses(t *testing.T) {
	for _, obstacle := range []string{"none", "no book", "the void is pending"} {
		w := warm(t, 20)
		keeper := debtKeeper{w, map[work.Debt]bool{}}
		w.payroll.payer, w.unlisted = keeper, true
		o, holder, task := w.silenced()
		w.until(t, func() bool { return o.done })
		w.noBooks, w.drawsNear, w.voidsPending = obstacle == "no book", true, obstacle == "the void is pending"
		w.Disconnect(holder.Worker)
		w.run(time.Second)

		from := len(w.tickets)
		holder.running = nil
		w.Connect(holder.Member, false, holder)
		w.act()
		holder.deliver(task)
		holder.frozen = false
		w.Tick()
		if obstacle != "none" {
			require.Len(t, keeper.kept, 1, obstacle)
			w.VoidUnsettled()
			require.Zero(t, w.standing(from), "a gateway that stops may never send the first ticket's void")
			require.True(t, w.Unsettled(), obstacle)
			w.payroll.debts[0].since = w.now.Add(-2 * debtFor)
			w.run(2 * time.Second)
			w.noBooks, w.voidsPending = false, false
			w.Tick()
		}
		require.Equal(t, task.Pay.Ticket.Size, w.standing(from), obstacle)
	}
}
