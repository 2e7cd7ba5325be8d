package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A trouble lasts for 140 s, under the channels of four accounts. The ledger takes a time over each listing.
type trouble struct {
	each    time.Duration
	arrival string
}

const (
	troubledChannels = 40
	// mostAtOnset is twice the segments that are in flight.
	mostAtOnset = 2 * troubledChannels * int(gapAfter/segmentTime)
)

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

// play returns the segments of the first 20 s, of the rest, and of 20 s that begin 27 s after the end.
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
	w.offer(troubledChannels, 15*time.Second+2*gapAfter, submit)
	after = w.offer(troubledChannels, 20*time.Second, submit)
	w.run(segmentTime + gapAfter)
	return onset, rest, after
}

func TestLastingTroubleListsWhatItCanAndLeavesNoChannelHeldBack(t *testing.T) {
	t.Parallel()
	eachTrouble(t, func(t *testing.T, tr trouble) {
		onset, rest, after := tr.play(t)
		if tr != (trouble{time.Hour, "new channels"}) {
			require.LessOrEqual(t, paidGaps(onset), mostAtOnset)
		}
		if tr.each < gapAfter {
			require.Greater(t, listedWhole(rest), len(rest)/8, "it still lists half of what it can")
		}
		require.Equal(t, len(after), listedWhole(after))
	})
}

func TestLastingTroubleCostsAnAccountNoGap(t *testing.T) {
	t.Parallel()
	eachTrouble(t, func(t *testing.T, tr trouble) {
		onset, rest, _ := tr.play(t)
		require.Positive(t, paidGaps(onset), "workers are paid for gaps")
		require.Zero(t, chargedGaps(onset)+chargedGaps(rest))
	})
}
