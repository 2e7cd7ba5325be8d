package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

// loadAtDistances keeps the first few workers next door and the rest in another region. It returns each one's attempts.
func loadAtDistances(t *testing.T, w *world, near, channels int) (first, checks []int) {
	first, checks = make([]int, len(w.fleet)), make([]int, len(w.fleet))
	seen := map[*attempt]bool{}
	place := func() {
		for i, f := range w.fleet {
			if f.Referee {
				continue
			}
			if f.roundTrip = 0; i >= near {
				f.roundTrip = 70 * time.Millisecond
			}
			f.distance = f.roundTrip // A fake worker answers at once, which would bring it near again.
			for _, a := range f.attempts {
				if !seen[a] && a.purpose == purposeFirst {
					first[i]++
				} else if !seen[a] && a.purpose == purposeCheck {
					checks[i]++
				}
				seen[a] = true
			}
		}
		w.findNearLimit()
	}
	all := w.offer(channels, 2*time.Minute, func(channel int, options ...func(*outcome)) *outcome {
		place()
		return w.stream(channel, options...)
	})
	w.run(3 * segmentTime)
	requireComplete(t, all...)
	return first, checks
}

func shareOfFirst(counts []int, n int) float64 {
	var some, all int
	for i, count := range counts {
		if all += count; i < n {
			some += count
		}
	}
	return float64(some) / float64(all)
}

func TestFirstAttemptsStayNearAndChecksGoAnywhere(t *testing.T) {
	first, checks := loadAtDistances(t, warm(t, 24), 8, 12)
	require.Greater(t, shareOfFirst(first, 8), 0.95)
	require.Less(t, shareOfFirst(checks, 8), 0.45)
}

func TestFarWorkersTakeWhatNearOnesHaveNoRoomFor(t *testing.T) {
	w := warm(t, 24)
	w.everyWorker(func(f *fakeWorker) { f.capacity = min(f.capacity, 8*work.Core) })
	first, _ := loadAtDistances(t, w, 2, 48)
	require.Less(t, shareOfFirst(first, 2), 0.5)
}

func TestOneOperatorGainsNothingByMovingNextDoor(t *testing.T) {
	w := warm(t, 24)
	for _, f := range w.fleet[:8] {
		f.Operator = "neighbour"
	}
	first, _ := loadAtDistances(t, w, 8, 12)
	require.Less(t, shareOfFirst(first, 8), 0.45)
}

func TestANewWorkerIsFarAtOnceAndANearOneNotForOneSlowAnswer(t *testing.T) {
	w := warm(t, 4)
	late, newcomer := w.fleet[0], w.join(Member{Operator: "new"}, false)
	w.run(TickEvery)
	w.everyWorker(func(f *fakeWorker) { f.roundTrip = time.Millisecond })
	newcomer.roundTrip = 140 * time.Millisecond
	w.findNearLimit()
	late.roundTrip = 140 * time.Millisecond
	w.findNearLimit()
	require.Greater(t, newcomer.distance, w.nearLimit)
	require.LessOrEqual(t, late.distance, w.nearLimit)
}
