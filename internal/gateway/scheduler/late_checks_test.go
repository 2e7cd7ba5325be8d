package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// At random, about one in four of these checks would go to a worker that already has a whole segment to make.
func TestChecksOfResentSegmentsAvoidWorkersThatHaveOne(t *testing.T) {
	w, shared := warm(t, 200), 0
	for channel := range 50 {
		w.whole(channel, func(o *outcome) { o.Resent = true })
	}
	for _, worker := range w.workers {
		shared += max(len(worker.attempts)-1, 0)
	}
	require.Less(t, shared, 5)
}
