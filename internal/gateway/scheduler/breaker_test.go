package scheduler

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
)

// A ledger decides segments that are done in turn, and takes a time over each. One that it reaches too late is a gap.
type ledger struct {
	*world
	each   time.Duration
	freeAt time.Time
	queue  []*outcome
}

func withLedger(w *world) *ledger {
	l := &ledger{world: w}
	w.decide = func(o *outcome) { l.queue = append(l.queue, o) }
	w.everyTick = func() {
		l.queue = slices.DeleteFunc(l.queue, func(o *outcome) bool {
			switch {
			case len(o.Outputs) == 0 || o.age(w.clock) >= gapAfter:
				w.lose(o.Segment)
			case l.each < gapAfter && !w.clock.Before(l.freeAt):
				w.list(o.Segment)
				l.freeAt = w.clock.Add(l.each)
			default:
				return false
			}
			return true
		})
	}
	return l
}

// listAfter lists every segment that long after its end, but for those of channels whose names begin with "lost".
func (w *world) listAfter(wait time.Duration) {
	var queue []*outcome
	w.decide = func(o *outcome) { queue = append(queue, o) }
	w.everyTick = func() {
		queue = slices.DeleteFunc(queue, func(o *outcome) bool {
			due := o.age(w.clock) >= wait && !strings.HasPrefix(o.Header.Channel, "lost")
			if due {
				w.list(o.Segment)
			}
			return due
		})
	}
}

// paidGaps counts the segments that are gaps, though a ticket of theirs stands.
func paidGaps(all []*outcome) (paid int) {
	for _, o := range all {
		if o.gap && slices.ContainsFunc(o.jobs, func(j *job) bool { return j.has(func(t *task) bool { return t.pay != nil }) }) {
			paid++
		}
	}
	return paid
}

func listedWhole(all []*outcome) (whole int) {
	for _, o := range all {
		if o.stage == listed && len(o.Outputs) == len(o.Ladder) {
			whole++
		}
	}
	return whole
}

func TestTroubleInWhichNothingIsListedCostsTheSegmentsInFlightAndProbes(t *testing.T) {
	t.Parallel()
	const channels, lasts = 40, 2 * time.Minute
	for _, whole := range []bool{false, true} {
		w := warm(t, 20)
		submit := w.stream
		if whole {
			submit = w.whole
		}
		l := withLedger(w)
		l.each = time.Hour
		onset := w.offer(channels, 20*time.Second, submit)
		rest := w.offer(channels, lasts, submit)
		l.each = 0
		w.offer(channels, time.Minute, submit)
		after := w.offer(channels, 20*time.Second, submit)
		w.run(segmentTime + gapAfter)

		require.LessOrEqual(t, paidGaps(onset), channels*(int(gapAfter/segmentTime)+2))
		require.LessOrEqual(t, paidGaps(rest), int(lasts/probeEvery)*3/2, "of %d segments", len(rest))
		require.Equal(t, len(after), listedWhole(after))
	}
}

// chargedGaps is paidGaps for the tickets that an account bears.
func chargedGaps(all []*outcome) (charged int) {
	for _, o := range all {
		bears := func(t *task) bool { return t.pay != nil && o.world.charges[t.pay] != v1.Book_CHARGE_OPEN }
		if o.gap && slices.ContainsFunc(o.jobs, func(j *job) bool { return j.has(bears) }) {
			charged++
		}
	}
	return charged
}

func TestTroubleInWhichSomeSegmentsAreListedStopsCostingGaps(t *testing.T) {
	t.Parallel()
	const channels = 40
	w := warm(t, 20)
	withLedger(w).each = 4 * segmentTime / channels
	all := w.load(channels, 80*time.Second)
	require.Positive(t, paidGaps(all), "workers are paid for gaps")
	require.Zero(t, chargedGaps(all))
}

func TestChannelsWhoseListingsAreSlowAreBackSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	withLedger(w).each = time.Hour
	w.offer(12, 8*time.Second, w.whole)
	w.listAfter(3 * time.Second)
	w.offer(12, gapAfter, w.whole)
	all := w.offer(12, 30*time.Second, w.whole)
	w.run(gapAfter)
	require.Equal(t, len(all), listedWhole(all))
}

func TestChannelThatLosesEverySegmentKeepsNoOtherFromComingBack(t *testing.T) {
	t.Parallel()
	for _, account := range []string{"", "another"} {
		w := warm(t, 20)
		submit := func(channel int, _ ...func(*outcome)) *outcome {
			return w.stream(channel, func(o *outcome) {
				if channel == 0 {
					o.Account, o.Header.Channel = account, "lost"
				}
			})
		}
		withLedger(w).each = time.Hour
		w.offer(4, 30*time.Second, submit)
		w.listAfter(0)
		w.offer(4, 8*probeEvery+2*gapAfter, submit)
		all := w.offer(4, 20*time.Second, submit)
		w.run(segmentTime + gapAfter)
		require.Equal(t, len(all)*3/4, listedWhole(all))
	}
}

func TestChannelsAreBackWithinSecondsOfAnOutage(t *testing.T) {
	t.Parallel()
	w := warm(t, 100)
	l := withLedger(w)
	l.each = time.Hour
	w.offer(200, 8*time.Second, w.stream)
	l.each = 0
	all := w.load(200, 20*time.Second)
	require.Equal(t, len(all), listedWhole(all))
}

func TestSlowListingsHoldNothingBackUntilOneIsLost(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	w.listAfter(5 * time.Second)
	requireComplete(t, w.load(40, time.Minute)...)
}

func TestLossesOfOneChannelOrAccountHoldNoOtherBack(t *testing.T) {
	t.Parallel()
	for account, channels := range map[string]int{"": 1, "another": 4} {
		w := warm(t, 20)
		w.decide = func(o *outcome) {
			if o.Priority == 0 {
				w.list(o.Segment)
			}
		}
		lose := func(channel int, _ ...func(*outcome)) *outcome {
			return w.stream(100+channel, func(o *outcome) { o.Account, o.Priority = account, 1 })
		}
		for channel := range 10 {
			w.offer(channels, 10*time.Second, lose)
			o := w.stream(200 + channel)
			w.until(t, func() bool { return o.done })
			requireComplete(t, o)
			require.Less(t, o.wait, 300*time.Millisecond)
		}
	}
}

func TestChannelThatIsSlowToTranscodeGoesOnThoughOthersHaveLosses(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	w.listAfter(3500 * time.Millisecond)
	w.offer(4, 30*time.Second, w.stream)
	for _, name := range []string{"lost1", "lost2"} {
		w.whole(0, func(o *outcome) { o.Header.Channel = name })
	}
	requireComplete(t, w.load(4, 30*time.Second)...)
}

func TestSenderThatIsAlwaysLateComesBackAfterALastingTrouble(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	late := func(channel int, _ ...func(*outcome)) *outcome {
		o := w.newSegment(channel, nil)
		trailer := w.trailer(o)
		trailer.Ingested = trailer.Ingested.Add(-3 * time.Second)
		w.Submit(o.Segment, prefix(o.lastMs), trailer)
		w.act()
		return o
	}
	l := withLedger(w)
	l.each = time.Hour
	w.offer(1, time.Minute, late)
	l.each = 0
	w.offer(1, 2*time.Minute, late)
	all := w.offer(1, 20*time.Second, late)
	w.run(gapAfter)
	require.Equal(t, len(all), listedWhole(all))
}

func TestChannelsThatStayThroughATroubleDoNotWaitForThoseThatLeft(t *testing.T) {
	t.Parallel()
	const stay = 2
	w := warm(t, 100)
	l := withLedger(w)
	l.each = time.Hour
	w.offer(200, 30*time.Second, w.stream)
	w.offer(stay, 2*gapAfter, w.stream)
	l.each = 0
	w.offer(stay, stay*2*probeEvery+2*gapAfter, w.stream)
	all := w.load(stay, 20*time.Second)
	require.Equal(t, len(all), listedWhole(all))
}
