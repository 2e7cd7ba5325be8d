package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
)

// As with ffmpeg, an attempt's renditions end together. Those behind the first would cross their cancels, and be paid for all the same.
func TestResultsThatComeTogetherAfterTheLastCallAreListedTogether(t *testing.T) {
	for name, test := range map[string]struct {
		first, rest time.Duration
		listed      int
	}{
		"just behind the first":     {lastCall + TickEvery, 3 * TickEvery, 4},
		"held back":                 {lastCall + TickEvery, endingGrace + TickEvery, 1},
		"with no time left to list": {deadlines.Gap - leastToList, TickEvery, 1},
	} {
		w := alone(t)
		w.fleet[0].answer, w.fleet[1].answer = withhold, withhold
		o := w.whole(0)
		holder, _ := w.holder(o)
		w.run(test.first)
		holder.deliver(holder.history[3])
		w.run(test.rest)
		for _, task := range holder.history[:3] {
			holder.deliver(task)
		}
		require.True(t, o.done, name)
		require.Len(t, o.Outputs, test.listed, name)
	}
}
