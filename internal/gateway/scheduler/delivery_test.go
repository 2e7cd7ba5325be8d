package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// gapsBesideAnOverstatingWorker loses four of twelve workers that some gateways share. One of the rest states four times its capacity.
func gapsBesideAnOverstatingWorker(gateways int) (gaps int) {
	n := newNetwork(gateways, 12)
	for _, w := range n.gateways {
		overstatingWorker := w.fleet[0]
		overstatingWorker.capacity, overstatingWorker.overstated = 4*overstatingWorker.capacity, 3
	}
	for channel := range 125 {
		n.start(1, channel%gateways)
	}
	n.run(10 * time.Second)
	for _, w := range n.gateways {
		for _, f := range w.fleet[8:12] {
			f.frozen = true
		}
	}
	n.run(25 * time.Second)
	for _, o := range slices.Concat(n.segments...) {
		if o.done && len(o.Outputs) == 0 {
			gaps++
		}
	}
	return gaps
}

func TestAnOverstatingWorkerThatSomeGatewaysShareCostsNoSegment(t *testing.T) {
	t.Parallel()
	require.Zero(t, gapsBesideAnOverstatingWorker(4))
	require.Zero(t, gapsBesideAnOverstatingWorker(12))
}

func TestAnOverstatingWorkerThatManyGatewaysShareCostsNoSegment(t *testing.T) {
	t.Parallel()
	require.Zero(t, gapsBesideAnOverstatingWorker(30), "segments became gaps")
}

func TestTheBacklogThatOverstatingWorkersLeaveIsSoonCleared(t *testing.T) {
	t.Parallel()
	w := seeded(13, 24, 1)
	w.load(48, 20*time.Second)
	requireTimelyTrimBesideOverstatingWorkers(t, w)
}

func TestAWorkerCountsForWhatItDeliversUntilItDeliversMore(t *testing.T) {
	t.Parallel()
	w := warm(t, 10)
	w.everyWorker(func(f *fakeWorker) { f.finite = true })
	large := w.fleet[0]
	usual := large.capacity
	large.capacity, large.overstated = 3*usual, 2
	w.offer(100, 20*time.Second, w.stream)
	require.InEpsilon(t, cores(usual), cores(large.load.Capacity), 0.5, "its ceiling swings about the truth")

	large.overstated = 0
	w.offer(125, 30*time.Second, w.stream)
	requireComplete(t, w.load(125, 10*time.Second)...)
}

func TestNoWorkerIsDoubtedWhileMostFallShort(t *testing.T) {
	t.Parallel()
	w := warm(t, 10)
	w.offer(100, 4*time.Second, w.stream)
	w.everyWorker(func(f *fakeWorker) { f.finite, f.overstated = true, 1.5 })
	w.everyTick = func() {
		w.everyWorker(func(f *fakeWorker) { require.Equal(t, f.capacity, f.load.Capacity) })
	}
	w.offer(100, 6*time.Second, w.stream)
}

func TestATrialAloneCostsALargeWorkerNoCapacity(t *testing.T) {
	t.Parallel()
	w := warm(t, 5)
	large := w.fleet[0]
	large.capacity *= 8
	large.failures = ejectAt
	w.offer(10, 4*time.Second, w.stream)
	require.Equal(t, large.capacity, large.load.Capacity)
}

func TestAWorkerWithALowCeilingGetsTheWorkToRaiseIt(t *testing.T) {
	t.Parallel()
	w := warm(t, 10)
	w.everyWorker(func(f *fakeWorker) { f.finite = true })
	recovered := w.fleet[0]
	recovered.delivery.ceiling = leastCeilingShare * cores(recovered.capacity)
	w.offer(100, 40*time.Second, w.stream)
	require.Equal(t, recovered.capacity, recovered.load.Capacity)
}
