package segmenter_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// cutWithCues cuts 10 s of sound that begins at a time, and calls send each 64 ms. It describes the cues of each source.
func cutWithCues(t *testing.T, first mpegts.Time, send func(s *segmenter.Segmenter, ms int, now mpegts.Time)) (found []string) {
	var sources int
	s := segmenter.New(func(c segmenter.Chunk) error {
		for _, cue := range proof.CuesOfSource(c.Data) {
			found = append(found, fmt.Sprintf("%d at %d ms of %d", cue.Kind, cue.Offset/mpegts.TicksPerMs, sources))
		}
		sources++
		return nil
	})
	silence16kHz := aac.SilenceLike([]byte{0xff, 0xf1, 0x60, 0x40})
	for ms := 0; ms < 10_000; ms += 64 {
		now := first.Add(int64(ms) * mpegts.TicksPerMs)
		require.NoError(t, s.Add(mpegts.AAC, mpegts.Frame{PTS: now, DTS: now, Data: silence16kHz}))
		send(s, ms, now)
	}
	require.NoError(t, s.End())
	return found
}

func TestACueGoesWithTheSegmentOfItsTime(t *testing.T) {
	tag := cues.TextTag("", "goal")
	start := cues.BreakStart(1, 30_000)
	found := cutWithCues(t, 900_000, func(s *segmenter.Segmenter, ms int, now mpegts.Time) {
		switch ms {
		case 0: // One is sent ahead, and one is on another clock.
			require.NoError(t, s.AddCue(mpegts.ID3, mpegts.Frame{PTS: now.Add(6500 * mpegts.TicksPerMs), Data: tag}))
			require.NoError(t, s.AddCue(mpegts.ID3, mpegts.Frame{PTS: now.Add(-3600_000 * mpegts.TicksPerMs), Data: tag}))
		case 3200, 3264, 3328: // A mark and its repeats, nearer to the next segment's start.
			require.NoError(t, s.AddCue(mpegts.SCTE35, mpegts.Frame{Data: start.Data}))
		case 3392:
			require.NoError(t, s.AddCue(mpegts.SCTE35, mpegts.Frame{Data: cues.PlannedEnd(start).Data}))
			require.ErrorContains(t, s.AddCue(mpegts.ID3, mpegts.Frame{Data: tag[:12]}), "cut short")
		}
	})
	// The fourth segment's first frame is at 6,016 ms.
	require.Equal(t, []string{"1 at 0 ms of 0", "2 at 0 ms of 2", "1 at 484 ms of 3", "3 at 0 ms of 3"}, found)
}

func TestAFloodOfCuesIsBounded(t *testing.T) {
	dropped := 0
	found := cutWithCues(t, 0, func(s *segmenter.Segmenter, _ int, now mpegts.Time) {
		if s.AddCue(mpegts.ID3, mpegts.Frame{PTS: now, Data: cues.TextTag("", "tick")}) != nil {
			dropped++
		}
	})
	require.Len(t, found, 5*proof.MaxSourceCues)
	require.Positive(t, dropped)
}
