package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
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
			case len(o.Outputs) == 0 || o.age(w.clock) >= deadlines.Gap:
				w.lose(o.Segment)
			case l.each < deadlines.Gap && !w.clock.Before(l.freeAt):
				w.list(o)
				l.freeAt = w.clock.Add(l.each)
			default:
				return false
			}
			return true
		})
	}
	return l
}

// listAfter lists every segment that long after its end.
func (w *world) listAfter(wait time.Duration) {
	var queue []*outcome
	w.decide = func(o *outcome) { queue = append(queue, o) }
	w.everyTick = func() {
		queue = slices.DeleteFunc(queue, func(o *outcome) bool {
			due := o.age(w.clock) >= wait
			if due {
				w.list(o)
			}
			return due
		})
	}
}

// paidGaps counts the segments that are gaps, though a ticket of theirs stands.
func paidGaps(all []*outcome) (paid int) {
	for _, o := range all {
		if o.isGap() && slices.ContainsFunc(o.jobs, func(j *job) bool { return j.has(func(t *task) bool { return t.pay != nil }) }) {
			paid++
		}
	}
	return paid
}

func listedWhole(all []*outcome) (whole int) {
	for _, o := range all {
		if o.listing == listed && len(o.Outputs) == len(o.Ladder) {
			whole++
		}
	}
	return whole
}

// chargedGaps is paidGaps for the tickets that an account bears.
func chargedGaps(all []*outcome) (charged int) {
	for _, o := range all {
		bears := func(t *task) bool { return t.pay != nil && o.world.charges[t.pay] != v1.Book_CHARGE_OPEN }
		if o.isGap() && slices.ContainsFunc(o.jobs, func(j *job) bool { return j.has(bears) }) {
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

// A trouble lasts for 140 s, under the channels of four accounts. The ledger takes a time over each listing.
type trouble struct {
	each    time.Duration
	arrival string
}

const troubledChannels = 40

func eachTrouble(t *testing.T, test func(*testing.T, trouble)) {
	for name, each := range map[string]time.Duration{"nothing is listed": time.Hour, "a quarter can be": 4 * segmentTime / troubledChannels} {
		for _, arrival := range []string{"streamed", "whole", "new channels"} {
			t.Run(name+", "+arrival, func(t *testing.T) {
				t.Parallel()
				test(t, trouble{each, arrival})
			})
		}
	}
}

// play returns the segments of the first 20 s, of the rest, and of the 20 s after the end.
func (tr trouble) play(t *testing.T) (onset, rest, after []*outcome) {
	w, sent := warm(t, 20), 0
	submit := func(channel int, _ ...func(*outcome)) *outcome {
		account := func(o *outcome) { o.Account = fmt.Sprint("account", channel%4) }
		if sent++; tr.arrival == "whole" {
			return w.whole(channel, account)
		} else if tr.arrival == "new channels" {
			channel += sent / (5 * troubledChannels) * troubledChannels
		}
		return w.stream(channel, account)
	}
	l := withLedger(w)
	l.each = tr.each
	onset = w.offer(troubledChannels, 20*time.Second, submit)
	rest = w.offer(troubledChannels, 2*time.Minute, submit)
	l.each = 0
	after = w.offer(troubledChannels, 20*time.Second, submit)
	w.run(segmentTime + deadlines.Gap)
	return onset, rest, after
}

func TestLastingTroubleCostsAnAccountNoGapAndHoldsNoChannelBack(t *testing.T) {
	t.Parallel()
	eachTrouble(t, func(t *testing.T, tr trouble) {
		onset, rest, after := tr.play(t)
		require.Positive(t, paidGaps(onset), "workers are paid for gaps")
		require.Zero(t, chargedGaps(onset)+chargedGaps(rest))
		if tr.each < deadlines.Gap {
			require.Greater(t, listedWhole(rest), len(rest)/8, "it still lists half of what it can")
		}
		require.Equal(t, len(after), listedWhole(after))
	})
}

func TestChannelsAreBackAsSoonAsAnOutageEnds(t *testing.T) {
	t.Parallel()
	w := warm(t, 100)
	l := withLedger(w)
	l.each = time.Hour
	w.offer(200, 8*time.Second, w.stream)
	l.each = 0
	all := w.load(200, 20*time.Second)
	require.Equal(t, len(all), listedWhole(all))
}

func TestSlowListingsHoldNothingBack(t *testing.T) {
	t.Parallel()
	w := warm(t, 20)
	w.listAfter(5 * time.Second)
	requireComplete(t, w.load(40, time.Minute)...)
}
