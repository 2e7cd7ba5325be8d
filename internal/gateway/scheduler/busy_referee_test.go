package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADoubtOutlastsABusyReferee(t *testing.T) {
	for busy, want := range map[time.Duration]struct{ heard, filed int }{disputeFor / 2: {heard: 1}, 2 * disputeFor: {filed: 1}} {
		w, tracker := alone(t), new(countingTracker)
		referee := w.fleet[1]
		o := w.whole(0, func(o *outcome) { o.DisputeTracker = tracker })
		w.until(t, func() bool { return o.done })
		referee.heldByOthers = referee.capacity
		w.run(segmentTime)
		w.checker.doubt(o.jobs[3].accepted)
		w.run(busy)
		referee.heldByOthers, referee.history = 0, nil
		w.run(disputeFor)
		require.Len(t, referee.history, want.heard, busy)
		require.Equal(t, countingTracker{doubted: want.filed}, *tracker, busy)
		require.Zero(t, w.checker.disputes)
	}
}

func TestDoubtsThatAreTooManyToHoldOutlastABusyReferee(t *testing.T) {
	const extra = 10
	w, tracker := alone(t), new(countingTracker)
	referee := w.fleet[1]
	var all []*outcome
	for range maxDisputes/2 + extra {
		o := w.whole(0, func(o *outcome) { o.DisputeTracker = tracker })
		w.until(t, func() bool { return o.done })
		all = append(all, o)
	}
	referee.heldByOthers = referee.capacity
	w.run(segmentTime)
	for _, o := range all {
		out := o.jobs[3].accepted
		out.recalledAt = w.now // None is too old.
		w.checker.doubt(out)
	}
	w.run(segmentTime)
	require.Equal(t, maxDisputes/2, w.checker.disputes)
	require.Equal(t, countingTracker{doubted: extra}, *tracker)
}

func TestSourcesThatAreTooHardForARefereeCostNoOtherAccountARendition(t *testing.T) {
	w := alone(t)
	referee := w.fleet[1]
	spotChecked := func(channel int, account string) *outcome {
		o := w.stream(channel, func(o *outcome) { o.Account = account })
		o.jobs[0].spot, o.jobs[0].tasks[0].unsampled = true, false
		w.advance(o.Segment)
		w.act()
		return o
	}
	referee.slow = 100
	spotChecked(1, "rogue")
	spotChecked(2, "its second account")
	w.until(t, func() bool { return referee.congested })
	referee.slow = 1
	own, other := spotChecked(3, "rogue"), spotChecked(4, "acme")
	w.until(t, func() bool { return other.done })
	requireComplete(t, other)
	require.NotNil(t, other.jobs[0].verdict, "its check is not waived")
	require.Less(t, other.wait, time.Second)
	require.False(t, own.done, "the account that holds the referee up gets no more of it")
}
