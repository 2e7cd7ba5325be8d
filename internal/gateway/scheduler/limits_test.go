package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// Each test here holds one of the limits in docs/reference/limits.md to its bound.
// journal/decisions/checks/what-checks-cannot-promise.md and ../payments/what-payments-cannot-promise.md say why no design can do better.

func TestAShownPartThatFailsALaterCheckIsWithdrawnAndNeverPartOfTheListedSegment(t *testing.T) {
	for _, everyJobIsChecked := range []bool{false, true} {
		w := partsWorld(t, 3)
		o, log := w.streamPartsFor(checkedInFull, everyJobIsChecked)
		cheat, task := w.holder(o)
		task.spoilPart = wrongPart(0)
		w.run(segmentTime / 2)
		w.Disconnect(cheat.Worker)
		w.run(deadlines.Gap)
		requireComplete(t, o)
		require.Positive(t, log.accused)
		if everyJobIsChecked {
			log.requireRight(t, 6)
			require.Empty(t, log.wrong)
		} else {
			require.Equal(t, []proof.Hash{log.released[0][0].Receipt.Output}, log.wrong)
		}
	}
}

func TestWithNoRefereeACheatThatHasFailedACheckHasNothingListedAndIsBannedWhenOneReturns(t *testing.T) {
	w := warm(t, 3)
	w.Disconnect(w.fleet[3].Worker)
	o := w.stream(0, checkedInFull)
	cheat, task := w.holder(o)
	lie(task)
	w.until(t, func() bool { return cheat.accusations > 0 })
	w.run(10 * time.Second)
	cheat.history, cheat.answer = nil, lie
	_, wrong := count(w.load(24, segmentTime))
	require.NotEmpty(t, cheat.history, "the fleet cannot do without it")
	require.Zero(t, wrong)

	w.join(Member{}, true)
	w.run(2 * time.Second)
	require.True(t, cheat.Banned)
	cheat.history = nil
	requireComplete(t, w.load(12, segmentTime)...)
	require.Zero(t, len(cheat.history)) //nolint:testifylint // Empty would print every task.
}

// With a referee that has room, not even two can: see TestBytesThatFailedAtAGatewayWhichReachesNobodyAreNotListedAtAnother.
func TestWithNoRefereeBytesThatFailedAtACutOffGatewayAreListedOnlyIfTwoOperatorsMakeThemAgain(t *testing.T) {
	for name, c := range map[string]struct {
		// cheats has the operator of each. One more worker is honest.
		cheats  []string
		mayList bool
	}{"one cheat": {[]string{"a"}, false}, "two of one operator": {[]string{"a", "a"}, false}, "two operators": {[]string{"a", "b"}, true}} {
		var wrong, accused int
		for seed := range uint64(10) {
			w := seeded(seed, 1, 0)
			for _, operator := range c.cheats {
				w.join(Member{Operator: operator}, false).answer = lie
			}
			w.run(time.Second)
			tracker := new(countingTracker)
			o := w.whole(0, resent, func(o *outcome) { o.DisputeTracker = tracker })
			w.until(t, func() bool { return o.done })
			_, listed := count([]*outcome{o})
			wrong, accused = wrong+listed, accused+tracker.accused
		}
		require.Positive(t, accused, "%s: no cheat met the honest worker", name)
		require.Equal(t, c.mayList, wrong > 0, name)
	}
}

func TestAnHonestWorkerThatLeavesLosesOnlyTheResultThatCameAfterItsListing(t *testing.T) {
	for onTime, paid := range map[int]bool{onTimePerLate - 1: false, onTimePerLate: true} {
		w, o, holder, task := proposedWithoutItsHolder(t, onTime)
		w.list(o)
		from, others := len(w.tickets), w.standing(0)
		for _, held := range holder.history {
			others -= w.stands(held.Pay)
		}
		holder.deliver(task)
		w.Disconnect(holder.Worker)
		w.run(time.Minute)
		pay := w.stands(task.Pay) + w.standing(from)
		require.Equal(t, map[bool]ticket.Amount{true: task.Pay.Ticket.Size}[paid], pay)
		require.Equal(t, others+pay, w.standing(0), "all that came in time stays paid")
	}
}
