package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChannelsThatAllWakeAtOnceTakeNothingFromThoseThatWereWatched(t *testing.T) {
	const channels, watchedFrom = 120, 100 // The watched ones are the newest, which a trim takes first.
	w := warm(t, 10)
	w.everyWorker(func(f *fakeWorker) { f.finite = true })
	var watched []*outcome
	onDemand := func(allWake bool) func(int, ...func(*outcome)) *outcome {
		return func(channel int, _ ...func(*outcome)) *outcome {
			return w.stream(channel, func(o *outcome) {
				if o.OnDemand = true; channel >= watchedFrom {
					watched = append(watched, o)
				} else if !allWake {
					o.Ladder = o.Ladder[len(o.Ladder)-1:]
				}
			})
		}
	}
	w.offer(channels, 10*time.Second, onDemand(false))
	all := w.offer(channels, 20*time.Second, onDemand(true))
	w.run(10 * time.Second)

	requireComplete(t, watched...)
	require.Less(t, longestWait(all), time.Second)
	whole, _ := count(all[len(all)-channels:])
	require.Greater(t, whole, channels-watchedFrom, "what fits has woken")
	require.Less(t, whole, channels, "not all fit")
	for _, o := range all {
		require.NotEmpty(t, o.Outputs)
		require.Equal(t, len(o.Ladder), len(o.Outputs)+o.Cut)
	}
}
