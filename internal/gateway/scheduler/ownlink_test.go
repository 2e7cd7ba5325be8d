package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (w *world) runOnFullLink(length time.Duration) {
	const every = 100 * time.Millisecond
	for range length / every {
		w.OwnLinkFull()
		w.run(every)
	}
}

func TestWorkersThatAFullLinkHoldsUpKeepTheirJobsAndTheirRecords(t *testing.T) {
	w := warm(t, 8)
	w.dice = highDice()
	o := w.stream(0)
	holder, _ := w.holder(o)
	w.runOnFullLink(segmentTime - 400*time.Millisecond)
	holder.frozen = true
	w.runOnFullLink(800 * time.Millisecond)
	holder.frozen = false
	w.runOnFullLink(2 * time.Second)
	requireComplete(t, o)
	require.Len(t, o.Attempts, 1)
	require.Zero(t, holder.failures)
}

func TestAWorkerThatHasStoppedIsReplacedThoughTheLinkIsFull(t *testing.T) {
	for name, stop := range map[string]func(*fakeWorker, *fakeTask){
		"silent": func(f *fakeWorker, _ *fakeTask) { f.frozen = true },
		"stuck":  func(_ *fakeWorker, task *fakeTask) { task.slow = 100 },
	} {
		w := warm(t, 8)
		w.dice = highDice()
		o := w.stream(0)
		holder, task := w.holder(o)
		stop(holder, task)
		w.runOnFullLink(segmentTime + time.Second)
		requireComplete(t, o)
		require.Zero(t, holder.failures, name)
	}
}

func TestHedgesResumeOnceTheLinkHasRoom(t *testing.T) {
	w := warm(t, 8)
	w.OwnLinkFull()
	w.run(fullLinkLingers)
	o := w.stream(0)
	holder, task := w.holder(o)
	task.slow = 10
	w.run(segmentTime + 200*time.Millisecond)
	requireComplete(t, o)
	require.Positive(t, holder.failures)
}
