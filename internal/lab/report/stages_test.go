package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

func TestStagesFollowTheLastResultThatWasNeeded(t *testing.T) {
	s := newScript(t, 0)
	// Times count from the last byte.
	run := func(worker, channel uint32, rendition uint8, began, ended, replied time.Duration) record.TaskKey {
		key := s.task(worker, channel, rendition, began)
		s.Write(&record.Trailer{TaskKey: key, At: time.Second + ended})
		s.Write(&record.Reply{TaskKey: key, At: time.Second + replied, Quality: record.Right, Output: proof.Hash{byte(channel), rendition, 1}})
		return key
	}
	for channel := range uint32(99) {
		s.segment(channel, record.Listed, 40*milli, 64*milli, 64*milli, 64*milli)
		run(0, channel, 1, -time.Second, milli, 20*milli)
		run(0, channel, 0, -time.Second, 2*milli, 34*milli)
	}
	// One worker stalls, and answers its cancel with a result that nobody needs. The gateway answers after a second.
	s.segment(99, record.Listed, 1024*milli, 1024*milli, 1024*milli, 1024*milli)
	s.Write(&record.Cancel{TaskKey: run(0, 99, 0, -time.Second, milli, 990*milli), At: 1980 * milli})
	run(1, 99, 0, 200*milli, 216*milli, 744*milli)
	s.Write(&record.Inspection{Ledger: &tombolav1.InspectResponse{}})
	stages := s.report(t).StagesMs

	times := func(m StageMeans) []Number {
		return []Number{m.Wait, m.Rescue, m.ToWorker, m.Compute, m.Listing, m.Reading}
	}
	require.InDeltaSlice(t, []float64{64, 0, 2, 32, 30, 0}, floats(times(stages.P50)), 1e-6)
	require.InDelta(t, 1, float64(stages.P50.Runs["first"]), 1e-6)
	require.Equal(t, []Number{1024, 200, 16, 528, 256, 24}, times(stages.P999))
	require.Equal(t, map[string]Number{"rerun": 1}, stages.P999.Runs)
	require.Equal(t, Quantiles{P50: 32, P99: 32, P999: 528, Max: 528}, stages.Each["compute"])
	require.Equal(t, map[string]Number{"rerun": 1}, stages.Causes)
}

func floats(numbers []Number) (out []float64) {
	for _, n := range numbers {
		out = append(out, float64(n))
	}
	return out
}

func TestAnySegmentHasAStory(t *testing.T) {
	s := newScript(t, 0)
	s.segment(0, record.Listed, milli, milli, milli, milli)
	s.Write(&record.PushAttempt{Path: push.PathSegment, Sent: 900 * milli, Received: 950 * milli, Error: "no room"})
	require.NoError(t, s.Close())
	story, err := StoryOf(s.dir, "", 0) // The script's channels have no names.
	require.NoError(t, err)
	require.Contains(t, story.Events, "push to gateway-1 from -100 to -50: no room")
	_, err = StoryOf(s.dir, "", 1)
	require.ErrorContains(t, err, "position 1")
	_, err = StoryOf(s.dir, "news", 0)
	require.ErrorContains(t, err, `no channel "news"`)
}
