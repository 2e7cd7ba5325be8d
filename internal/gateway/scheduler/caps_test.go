package scheduler

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// underCaps has a worker at each of the rates, which are multiples of the usual one, and so many channels under each cap.
// It returns the segments under each cap from 10 s on, while they are still on air.
func underCaps(t *testing.T, seed uint64, rates []ticket.Rate, channels map[ticket.Rate]int) (*world, map[ticket.Rate][]*outcome) {
	t.Helper()
	w, all := seeded(seed, 0, 1), map[ticket.Rate][]*outcome{}
	for i, rate := range rates {
		w.join(Member{Operator: fmt.Sprint(i), Rate: rate * ticket.DefaultRate}, false).finite = true
	}
	var limits []ticket.Rate
	for _, limit := range slices.Sorted(maps.Keys(channels)) {
		limits = append(limits, slices.Repeat([]ticket.Rate{limit}, channels[limit])...)
	}
	w.noise.Shuffle(len(limits), func(i, j int) { limits[i], limits[j] = limits[j], limits[i] })
	began := w.clock
	w.offer(len(limits), 40*time.Second, func(channel int, _ ...func(*outcome)) *outcome {
		w.Survey(0)
		o := w.stream(channel, func(o *outcome) { o.RateCap = limits[channel] * ticket.DefaultRate })
		if w.clock.Sub(began) >= 10*time.Second {
			all[limits[channel]] = append(all[limits[channel]], o)
		}
		return o
	})
	return w, all
}

// A worker has room for about 11 whole ladders, or 40 lowest renditions.
func TestChannelsUnderEveryCapAreTrimmedBeforeTheyHaveGaps(t *testing.T) {
	for name, c := range map[string]struct {
		rates    []ticket.Rate
		channels map[ticket.Rate]int
		whole    ticket.Rate
	}{
		"the expensive ones are nearly full": {[]ticket.Rate{1, 4, 4, 4}, map[ticket.Rate]int{1: 20, 4: 24}, 4},
		"the expensive ones are short too":   {[]ticket.Rate{1, 4, 4, 4}, map[ticket.Rate]int{1: 25, 4: 50}, 0},
		"the expensive ones are shorter":     {[]ticket.Rate{1, 4, 4, 4}, map[ticket.Rate]int{1: 16, 4: 80}, 0},
		"all are as short":                   {[]ticket.Rate{1, 4, 4, 4}, map[ticket.Rate]int{1: 24, 4: 72}, 0},
		"the cheap ones have few channels":   {[]ticket.Rate{1, 4, 4, 4}, map[ticket.Rate]int{1: 3, 4: 80}, 0},
		"three parts":                        {[]ticket.Rate{1, 2, 2, 4, 4}, map[ticket.Rate]int{1: 28, 2: 36, 4: 12}, 4},
		"the middle one is short":            {[]ticket.Rate{1, 2, 4, 4, 4}, map[ticket.Rate]int{1: 6, 2: 40, 4: 22}, 4},
		"two caps share their workers":       {[]ticket.Rate{1, 4, 4}, map[ticket.Rate]int{1: 12, 2: 12, 4: 14}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				w, all := underCaps(t, seed, c.rates, c.channels)
				w.run(segmentTime + deadlines.Gap)
				for limit, segments := range all {
					gaps := slices.DeleteFunc(slices.Clone(segments), func(o *outcome) bool { return len(o.Outputs) > 0 })
					require.Equal(t, 0, len(gaps), "gaps under cap %d", limit)
					require.Less(t, longestWait(segments), time.Second)
				}
				requireComplete(t, all[c.whole]...)
			}
		})
	}
}

// mixedCaps has one worker at the usual rate and three at four times that. Twenty channels can pay only for the first, and some others for all.
func mixedCaps(t *testing.T, richChannels int) (w *world, poor, rich []*outcome) {
	t.Helper()
	const expensive = 4 * ticket.DefaultRate
	w = warm(t, 1)
	for _, operator := range []string{"a", "b", "c"} {
		w.join(Member{Operator: operator, Rate: expensive}, false)
	}
	channels := 20 + richChannels
	for range 15 {
		poor, rich = nil, nil
		w.offer(channels, segmentTime, func(channel int, _ ...func(*outcome)) *outcome {
			w.Survey(expensive)
			if channel*richChannels/channels == (channel+1)*richChannels/channels {
				poor = append(poor, w.stream(channel))
			} else {
				rich = append(rich, w.stream(channel, func(o *outcome) { o.RateCap = expensive }))
			}
			return nil
		})
	}
	return w, poor, rich
}

func TestAPartIsOverfullOnlyIfItsLowestRenditionsDoNotFit(t *testing.T) {
	t.Parallel()
	for rich, overfull := range map[int]bool{30: false, 60: true} {
		w, _ := underCaps(t, 1, []ticket.Rate{1, 4}, map[ticket.Rate]int{1: 80, 4: rich})
		require.Equal(t, overfull, w.Fleet().MoreExpensive[0].Overfull, rich)
		require.True(t, w.Fleet().MoreExpensive[0].Trimmed)
	}
}

func TestChannelsThatCanPayForNobodyAreNoShortage(t *testing.T) {
	w, all := underCaps(t, 1, []ticket.Rate{4, 4}, map[ticket.Rate]int{1: 10, 4: 10})
	fleet := w.Fleet()
	require.InDelta(t, 2*cores(w.fleet[1].capacity), fleet.Credit, 0.001)
	require.Zero(t, fleet.Waiting)
	w.run(segmentTime + deadlines.Gap)
	requireComplete(t, all[4]...)
}

func TestANetworkWithNoAccountShowsItsWholeFleet(t *testing.T) {
	w := newWorld(2, 0)
	w.run(time.Second)
	w.Survey(0)
	require.InDelta(t, 2*cores(w.fleet[0].capacity), w.Fleet().Credit, 0.001)
}

func TestAnAccountThatPaysExpensiveWorkersHidesNoShortageOfCheapOnes(t *testing.T) {
	w, poor, rich := mixedCaps(t, 4)
	fleet := w.Fleet()
	require.InDelta(t, cores(w.fleet[0].capacity), fleet.Credit, 0.001)
	require.InDelta(t, 3*cores(w.fleet[0].capacity), fleet.MoreExpensive[0].Credit, 0.001)
	w.run(segmentTime + deadlines.Gap)
	requireComplete(t, rich...)
	for _, o := range poor {
		require.NotEmpty(t, o.Outputs)
	}
}

func TestAShortageOfCheapWorkersIsSeenThoughExpensiveOnesAreNearlyFullToo(t *testing.T) {
	w, _, _ := mixedCaps(t, 20)
	fleet := w.Fleet()
	require.True(t, len(fleet.Cuts) > 0 || fleet.Waiting > 0, "nothing is trimmed or refused for the cheap workers")
}
