package scheduler

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/ration"
)

// A network is several gateways' schedulers that share their workers' credit and CPU. Channels are numbered from the oldest.
type network struct {
	gateways []*world
	// homes has each channel's gateway, and segments its segments.
	homes     []*world
	segments  [][]*outcome
	newcomers int
	ticks     int
}

func newNetwork(gateways, workers int) *network {
	n := new(network)
	for seed := range uint64(gateways) {
		w := seeded(seed, workers, 1)
		w.everyWorker(func(f *fakeWorker) { f.finite = true })
		n.gateways = append(n.gateways, w)
	}
	return n
}

// start adds channels one after another.
func (n *network) start(count, gateway int) {
	for range count {
		n.homes, n.segments = append(n.homes, n.gateways[gateway]), append(n.segments, nil)
		for len(n.segments[len(n.homes)-1]) == 0 {
			n.run(TickEvery)
		}
	}
}

func (n *network) run(length time.Duration) {
	const ticksPerSegment, ticksApart, ticksPerReport = int(segmentTime / TickEvery), 17, 75
	for range length / TickEvery {
		n.ticks++
		for channel, home := range n.homes {
			if (n.ticks-channel*ticksApart)%ticksPerSegment == 0 {
				o := home.stream(channel, func(o *outcome) { o.Newcomer = channel >= len(n.homes)-n.newcomers })
				n.segments[channel] = append(n.segments[channel], o)
			}
		}
		for _, w := range n.gateways {
			if n.ticks%ticksPerReport == 0 {
				w.ShareWith(n.reportsFor(w))
			}
			n.showOthersWork(w)
			w.run(TickEvery)
		}
	}
}

func (n *network) reportsFor(w *world) (reports []ration.Report) {
	for _, other := range n.gateways {
		if other != w {
			reports = append(reports, other.Fleet().Ration)
		}
	}
	return reports
}

func (n *network) showOthersWork(w *world) {
	for i, f := range w.fleet {
		f.heldByOthers = 0
		for _, other := range n.gateways {
			if same := other.fleet[i]; other != w {
				f.heldByOthers, f.busyUntil = min(f.heldByOthers+same.held, f.capacity), later(f.busyUntil, same.busyUntil)
			}
		}
	}
}

// oldestTrimmed returns the number of channels if none was trimmed. It requires that no segment is a gap.
func (n *network) oldestTrimmed(t *testing.T) int {
	oldest := len(n.homes)
	for channel, segments := range n.segments {
		for _, o := range segments {
			if o.done && len(o.Outputs) < len(o.Ladder) {
				require.NotEmpty(t, o.Outputs)
				oldest = min(oldest, channel)
			}
		}
	}
	return oldest
}

func TestOnlyTheNetworksNewestChannelsGiveWay(t *testing.T) {
	// Each has 33 channels, which is all that three workers admit.
	for _, counts := range [][]int{{33}, {9, 8, 8, 8}, {20, 2, 10, 1}} {
		t.Run(fmt.Sprint(counts), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(len(counts), 3)
			for gateway, count := range counts {
				n.start(count, gateway)
			}
			n.run(time.Minute)
			require.Equal(t, 33, n.oldestTrimmed(t), "what was admitted stays whole")

			for _, w := range n.gateways {
				w.everyWorker(func(f *fakeWorker) { f.capacity = f.capacity * 4 / 5 })
			}
			n.run(time.Minute)
			require.GreaterOrEqual(t, n.oldestTrimmed(t), 22)

			for _, w := range n.gateways {
				w.everyWorker(func(f *fakeWorker) { f.capacity = f.capacity * 5 / 4 })
			}
			n.run(2 * time.Second)
			for _, w := range n.gateways {
				require.Empty(t, w.Fleet().Cuts)
			}
		})
	}
}

func TestGatewaysThatAdmitIntoTheSameRoomAgreeOnWhoLeaves(t *testing.T) {
	t.Parallel()
	n := newNetwork(3, 3)
	for gateway := range 3 {
		n.gateways[gateway].everyWorker(func(f *fakeWorker) { f.capacity = 7700 }) // They admit 33.6 ladders, and keep 35.5.
		n.start(11, gateway)
	}
	n.run(30 * time.Second)
	ladder := n.gateways[0].Fleet().Ration.Channels[0].Whole
	for gateway := range 3 {
		require.Less(t, n.gateways[gateway].Fleet().Admissible, 12*ladder)
	}
	for gateway := range 3 {
		n.newcomers++
		n.start(1, gateway)
	}
	n.run(6 * time.Second)
	for gateway, surplus := range []float64{0, 0, ladder} {
		require.InDelta(t, surplus, n.gateways[gateway].Fleet().Surplus, 0.001)
	}
}

// A released worker cannot see other programs.
func TestAFleetThatOverstatesItsCapacityLosesNoSegment(t *testing.T) {
	t.Parallel()
	for _, overstated := range []float64{0.25, 0.5} {
		n := newNetwork(2, 3)
		n.start(16, 0)
		n.start(16, 1)
		for _, w := range n.gateways {
			w.everyWorker(func(f *fakeWorker) { f.overstated = overstated })
		}
		n.run(2 * time.Minute)
		require.Less(t, n.oldestTrimmed(t), 32)
	}
}

func TestOverstatingWorkersDoNotDelayATrim(t *testing.T) {
	t.Parallel()
	requireTimelyTrimBesideOverstatingWorkers(t, warm(t, 24))
}

func requireTimelyTrimBesideOverstatingWorkers(t *testing.T, w *world) {
	w.everyWorker(func(f *fakeWorker) { f.finite = true })
	for _, f := range w.fleet[:2] {
		f.capacity, f.overstated = believedTimes*f.capacity, believedTimes-1
	}
	w.offer(250, 6*time.Second, w.stream)
	for _, f := range w.fleet[16:24] {
		f.frozen = true
	}
	w.offer(250, 6*time.Second, w.stream)
	later := w.offer(250, 10*time.Second, w.stream)
	w.offer(250, segmentTime+deadlines.Gap, w.stream)
	late := slices.DeleteFunc(slices.Clone(later), func(o *outcome) bool { return o.wait < time.Second })
	require.Less(t, len(late), len(later)/10, "many segments were late")
}

func TestASegmentThatHasFoundRoomDoesNotCountAsWaitingWhenItIsQueuedAgain(t *testing.T) {
	t.Parallel()
	w := warm(t, 3)
	w.stream(0)
	w.run(10 * TickEvery)
	seg := w.segments[0]
	w.noRoom(seg)
	require.True(t, w.fill(seg))
	w.enqueue(seg)
	require.Zero(t, w.Fleet().Waited)
}
