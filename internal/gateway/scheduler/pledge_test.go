package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAResultThatCouldBeACopyIsCoveredOnlyOnceItsTicketsDrawIsNear(t *testing.T) {
	w := warm(t, 20)
	_, holder, task := w.silenced()
	holder.onTime = 0
	w.run(time.Second)
	holder.deliver(task)
	holder.frozen = false
	w.run(time.Minute)
	require.Len(t, w.payroll.debts, 1)
	require.Empty(t, w.covers)
	require.Equal(t, task.Pay.Book.Draw, w.payroll.debts[0].draw)

	w.drawsNear = true
	w.run(time.Minute)
	require.Len(t, w.covers, 1)
	require.Len(t, w.payroll.debts, 1, "it was paid with no results in time")
}
