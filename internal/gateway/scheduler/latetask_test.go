package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// hedgeInFlight lists a segment while its hedge has left the gateway, and has yet to reach its worker. It returns that worker.
func hedgeInFlight(t *testing.T) (*world, *fakeWorker) {
	t.Helper()
	w := alone(t)
	o, first, _ := w.silenced()
	far := w.join(Member{Operator: "far"}, false)
	line := &heldLine{fakeWorker: far}
	far.link = line
	w.until(t, func() bool { return len(far.attempts) > 0 })
	first.frozen, first.crosses = false, true
	w.until(t, func() bool { return o.done })
	requireComplete(t, o)
	require.Empty(t, far.history)

	far.link = far
	for _, send := range line.held {
		far.Queue(send)
	}
	w.run(time.Second)
	return w, far
}

// A heldLine takes all that a gateway sends, and delivers none of it.
type heldLine struct {
	*fakeWorker
	held []Send
}

func (l *heldLine) Queue(send Send) { l.held = append(l.held, send) }

// See journal/bugs/payments/task-arrives-after-its-position-is-shown.md.
func TestNoTaskReachesItsWorkerAfterItsPositionIsShown(t *testing.T) {
	const symptom = "the worker got tasks of a listed segment"
	if knownbug.Fails(t, symptom) {
		return
	}
	_, far := hedgeInFlight(t)
	require.Zero(t, len(far.history), symptom) //nolint:testifylint // Empty would print every task.
}

func TestATaskThatArrivesAfterItsPositionIsShownIsCancelledAndCostsNothing(t *testing.T) {
	w, far := hedgeInFlight(t)
	require.NotEmpty(t, far.history)
	for _, task := range far.history {
		require.False(t, task.signed)
		require.True(t, w.void[w.tickets[task.Pay.Ticket.Offset]])
	}
}
