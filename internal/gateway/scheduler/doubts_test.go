package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// One operator is left, so the referee checks every job. It has room for that, but not beside a doubt.
func TestDoubtsThatGapsLeaveCauseNoMoreGaps(t *testing.T) {
	w := alone(t)
	referee := w.fleet[1]
	checked := func(channel int, _ ...func(*outcome)) *outcome {
		return w.stream(channel, func(o *outcome) { o.CheckPercent, o.Ladder = 100, o.Ladder[:1] })
	}
	first := checked(0)
	w.run(5 * time.Second)
	requireComplete(t, first)
	referee.capacity = cost(first.jobs, purposeReferee) * 9 / 4
	referee.answer = func(task *fakeTask) {
		if task.slow = 4; len(task.Claims) > 0 {
			task.slow *= 2 // A dispute is two runs, which take longer than a segment lasts.
		}
	}
	leave := func(room work.CPU) {
		referee.heldByOthers = referee.capacity - room
		w.run(segmentTime)
	}

	leave(0)
	complete, _ := count(w.offer(1, 12*time.Second, checked))
	require.Zero(t, complete)
	leave(referee.capacity)
	w.offer(1, 10*time.Second, checked)
	later := w.offer(1, time.Minute, checked)
	w.run(segmentTime + deadlines.Gap)
	requireComplete(t, later...)

	w.run(disputeFor)
	leave(0)
	checked(0)
	w.run(segmentTime + deadlines.Gap + time.Second)
	require.Equal(t, 1, w.checker.disputes)
	referee.history = nil
	leave(referee.capacity)
	w.run(disputeFor / 2)
	require.Len(t, referee.history, 1, "a doubt is judged once no segment needs the room")
}
