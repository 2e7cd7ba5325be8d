package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// The ledger holds a convict's wins, and pays them only if the conviction is overturned. A void would be final.
func TestConvictionVoidsNoTicketThatHasAResult(t *testing.T) {
	w := alone(t)
	honest := w.fleet[0]
	o := w.whole(0)
	w.run(200 * time.Millisecond) // The two cheapest renditions are in.
	honest.unread = true
	w.run(time.Second) // The other two are on their way.
	w.ban(honest.Key)
	honest.unread = false
	w.run(deadlines.Gap)
	require.Empty(t, o.Outputs)
	require.Len(t, honest.history, 4)
	for _, task := range honest.history {
		require.True(t, task.signed)
		require.False(t, w.void[task.Pay], "%dp", task.Profile.Height)
	}
}

func TestFaultyRefereeVoidsNoTicket(t *testing.T) {
	w := warm(t, 1)
	honest, referee := w.fleet[0], w.fleet[1]
	referee.answer = lie
	w.whole(0, func(o *outcome) { o.Ladder, o.Resent = o.Ladder[:1], true })
	w.run(deadlines.Gap)
	require.True(t, honest.Banned)
	require.False(t, w.void[honest.history[0].Pay])
}

func TestDamagedSourceIsPaidForAsFarAsItCame(t *testing.T) {
	w := warm(t, 20)
	o := w.stream(0)
	holder, _ := w.holder(o)
	w.run(time.Second)
	for _, f := range w.fleet {
		f.answer = func(task *fakeTask) { task.decline = work.BadSource }
		for _, task := range f.running {
			f.answer(task)
		}
	}
	w.run(deadlines.Gap)
	require.True(t, o.done)
	require.Len(t, holder.history, 4)
	w.everyWorker(func(f *fakeWorker) {
		for _, task := range f.history {
			require.False(t, w.void[task.Pay])
			require.Equal(t, work.Reference.Lasting(uint32(task.bytes)).Price(ticket.DefaultRate, task.Profile), w.trimmed[task.Pay])
		}
	})
}

func TestWorkerThatCallsASoundSourceDamagedIsNotPaid(t *testing.T) {
	for name, referee := range map[string]work.Cause{"the referee makes it": 0, "the referee's engine fails": work.Failed} {
		w := warm(t, 20)
		w.everyWorker(func(f *fakeWorker) { f.answer = func(task *fakeTask) { task.decline = work.BadSource } })
		w.fleet[20].answer = func(task *fakeTask) { task.decline = referee }
		issued := len(w.tickets)
		w.whole(0)
		w.run(deadlines.Gap)
		require.Greater(t, len(w.tickets), issued)
		for _, pay := range w.tickets[issued:] {
			require.True(t, w.void[pay], name)
		}
	}
}

// foundDamaged reports whether a referee said of the job, on any engine, that its source is damaged.
func (w *world) foundDamaged(job proof.Job) bool {
	return slices.ContainsFunc(w.fleet, func(f *fakeWorker) bool {
		return f.Referee && slices.ContainsFunc(f.history, func(t *fakeTask) bool {
			return t.decline == work.BadSource && t.job.Position == job.Position && t.job.Profile == job.Profile
		})
	})
}
