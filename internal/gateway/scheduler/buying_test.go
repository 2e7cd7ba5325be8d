package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResultsThatLieUnreadAreNotBoughtAgainThoughTheGatewaySeemsWell(t *testing.T) {
	w := warm(t, 20)
	o := w.whole(0)
	holder, _ := w.holder(o)
	w.run(TickEvery)
	before := w.Counts.Tasks
	holder.unread = true
	w.run(3 * time.Second)
	require.Equal(t, before, w.Counts.Tasks)
	holder.unread = false
	w.run(time.Second)
	requireComplete(t, o)
}

func TestNoCheckOrHedgeStartsThatCannotBeListed(t *testing.T) {
	for _, resent := range []bool{false, true} {
		w := warm(t, 20)
		w.noReruns, w.fleet[20].frozen, w.fleet[20].state = true, true, silent
		o := w.whole(0, func(o *outcome) { o.Resent = resent })
		if holder, _ := w.holder(o); !resent {
			for _, task := range holder.running {
				task.withheld = true
			}
		}
		w.run(gapAfter - 200*time.Millisecond)
		require.False(t, o.done)
		before := w.Counts.Tasks
		w.noReruns = false
		w.run(time.Second)
		require.True(t, o.done)
		require.Equal(t, before, w.Counts.Tasks)
	}
}
