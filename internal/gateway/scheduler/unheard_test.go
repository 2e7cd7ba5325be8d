package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// confirmedByColluders has a segment made by two liars, with no referee, while its first worker's result is on a line that carries nothing.
func confirmedByColluders(t *testing.T) (*world, *outcome, *fakeWorker, *fakeTask) {
	t.Helper()
	w := alone(t)
	w.unlisted = true
	w.Disconnect(w.fleet[1].Worker)
	o, honest, task := w.silenced()
	honest.lingers = true
	w.join(Member{Operator: "one"}, false).answer = lie
	w.join(Member{Operator: "another"}, false).answer = lie
	w.until(t, func() bool { return o.done })
	return w, o, honest, task
}

func TestWithNoRefereeAResultThatComesUntilItsLinkHasEndedStopsTheListing(t *testing.T) {
	w, o, honest, task := confirmedByColluders(t)
	for w.run(TickEvery); !honest.aborted; w.run(TickEvery) {
		require.True(t, w.Awaits(o.Segment, w.clock))
		require.Less(t, o.age(w.clock), 2*time.Second)
	}
	require.True(t, w.Awaits(o.Segment, w.clock), "what has reached this machine is still to be read")
	honest.deliver(task)
	w.Disconnect(honest.Worker)
	o.done = false
	require.True(t, w.Review(o.Segment, Sampled))
	require.Nil(t, o.jobs[0].accepted)
}

func TestNoResultIsAskedForWhileItsListingCommits(t *testing.T) {
	for name, decide := range map[string]func(*world, *Segment){
		"listed":      (*world).Listed,
		"a gap":       (*world).Unlisted,
		"never known": func(w *world, _ *Segment) { w.run(disputeFor) },
	} {
		t.Run(name, func(t *testing.T) {
			w, o, honest, task := confirmedByColluders(t)
			w.until(t, func() bool { return honest.aborted })
			w.Disconnect(honest.Worker)
			require.False(t, w.Awaits(o.Segment, w.clock))
			require.False(t, w.Review(o.Segment, Sampled))

			honest.aborted = false
			w.Connect(honest.Member, false, honest)
			w.run(3 * time.Second)
			require.True(t, honest.Idle(), "its answer would come between the proposal and the commit")

			decide(w, o.Segment)
			w.until(t, func() bool { return !honest.Idle() })
			from := len(w.tickets)
			honest.deliver(task)
			w.run(2 * time.Second)
			require.Equal(t, task.Pay.Ticket.Size, w.standing(from))
			require.True(t, o.jobs[0].disputed)
		})
	}
}

func TestARefereeVouchesAgainstACopyWhoseLinkHasEnded(t *testing.T) {
	w := alone(t)
	o, honest, _ := w.silenced()
	w.join(Member{Operator: "cheat"}, false).answer = lie
	w.run(50 * time.Millisecond)
	w.Disconnect(honest.Worker)
	w.run(settleAfter)
	requireComplete(t, o)
}

func TestOutputThatTwoOperatorsMadeIsListedThoughItsRefereeFallsSilentAtTheEnd(t *testing.T) {
	w := warm(t, 20)
	w.unlisted, w.dice = true, rand.New(highRolls{})
	referee := w.fleet[20]
	o := w.stream(0, func(o *outcome) { o.Resent = true })
	o.jobs[0].spot = true
	w.advance(o.Segment)
	w.run(segmentTime - 2*TickEvery)
	referee.frozen, referee.lingers = true, true
	for takenBack := true; takenBack; takenBack = w.Review(o.Segment, Sampled) {
		w.until(t, func() bool {
			if referee.aborted && referee.state != gone {
				w.Disconnect(referee.Worker)
			}
			return o.done && !w.Awaits(o.Segment, w.clock)
		})
		o.done = false
	}
	requireComplete(t, o)
	require.Less(t, o.age(w.clock), 2*time.Second)
}

func TestNoOutputIsListedAloneThoughTheWorkerThatOwedACopyHasForgottenIt(t *testing.T) {
	w := alone(t)
	w.Disconnect(w.fleet[1].Worker)
	o, honest, _ := w.silenced()
	w.join(Member{Operator: "cheat"}, false).answer = lie
	w.run(50 * time.Millisecond)
	honest.frozen, honest.unread = false, false
	honest.heldByOthers = honest.capacity
	honest.reconnect("")
	w.run(time.Second)
	honest.heldByOthers = 0
	w.run(deadlines.Gap)
	_, wrong := count([]*outcome{o})
	require.Zero(t, wrong)
}

func TestNoOutputIsListedAloneThoughARefereesCopyIsLostWithItsLink(t *testing.T) {
	w := alone(t)
	cheat, referee := w.fleet[0], w.fleet[1]
	cheat.answer = lie
	o := w.whole(0)
	require.True(t, w.start(referee.Worker, o.jobs, purposeReferee), "as when a hedge's coin calls for one")
	w.join(Member{Operator: "honest"}, false)
	w.Disconnect(referee.Worker)
	w.run(deadlines.Gap)
	_, wrong := count([]*outcome{o})
	require.Zero(t, wrong)
}
