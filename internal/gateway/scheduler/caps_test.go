package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// mixedCaps has one worker at the usual rate and three at four times that. Twenty channels can pay only for the first, and some others for all.
func mixedCaps(t *testing.T, richChannels int) (w *world, poor, rich []*outcome) {
	t.Helper()
	const dear = 4 * ticket.DefaultRate
	w = warm(t, 1)
	for _, operator := range []string{"a", "b", "c"} {
		w.join(Member{Operator: operator, Rate: dear}, false)
	}
	channels := 20 + richChannels
	for range 15 {
		poor, rich = nil, nil
		w.offer(channels, segmentTime, func(channel int, _ ...func(*outcome)) *outcome {
			w.Survey(dear)
			if channel*richChannels/channels == (channel+1)*richChannels/channels {
				poor = append(poor, w.stream(channel))
			} else {
				rich = append(rich, w.stream(channel, func(o *outcome) { o.RateCap = dear }))
			}
			return nil
		})
	}
	return w, poor, rich
}

func TestAnAccountThatPaysDearWorkersHidesNoShortageOfCheapOnes(t *testing.T) {
	w, poor, rich := mixedCaps(t, 4)
	fleet := w.Fleet()
	require.InDelta(t, cores(w.fleet[0].capacity), fleet.Credit, 0.001)
	require.InDelta(t, 3*cores(w.fleet[0].capacity), fleet.Dearer[0].Credit, 0.001)
	w.run(segmentTime + gapAfter)
	requireComplete(t, rich...)
	for _, o := range poor {
		require.NotEmpty(t, o.Outputs)
	}
}

// One part of the fleet is watched at a time. See journal/dear-worker-hides-shortage.md.
func TestAShortageOfCheapWorkersIsSeenThoughDearOnesAreNearlyFullToo(t *testing.T) {
	const symptom = "nothing is trimmed or refused for the cheap workers"
	if knownbug.Fails(t, symptom) {
		return
	}
	w, _, _ := mixedCaps(t, 20)
	fleet := w.Fleet()
	require.True(t, len(fleet.Cuts) > 0 || fleet.Waiting > 0, symptom)
}
