package segmenter_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/aac"
	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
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
	require.Equal(t, []string{"1 at 0 ms of 0", "2 at 0 ms of 2", "3 at 0 ms of 3", "1 at 484 ms of 3"}, found)
}

func TestAFloodOfItemsIsDroppedInItsOwnSegmentAndLeavesRoomForABreak(t *testing.T) {
	sent, dropped := 0, 0
	found := cutWithCues(t, 0, func(s *segmenter.Segmenter, ms int, now mpegts.Time) {
		s.OnDroppedCue = func(error) { dropped++ }
		require.NoError(t, s.AddCue(mpegts.ID3, mpegts.Frame{PTS: now, Data: cues.TextTag("", "tick")}))
		if sent++; ms == 5760 {
			require.NoError(t, s.AddCue(mpegts.SCTE35, mpegts.Frame{Data: cues.BreakStart(1, 4000).Data}))
		}
	})
	require.Len(t, found, 5*proof.MaxSourceCues)
	require.Equal(t, sent+1-len(found), dropped)
	require.Subset(t, found, []string{"2 at 0 ms of 3", "1 at 896 ms of 3", "1 at 960 ms of 4"})
}

func TestEverySourceRepeatsTheLastMarksOfAFilmThatLoops(t *testing.T) {
	var sources [][]string
	s := segmenter.New(func(c segmenter.Chunk) error {
		var marks []string
		for _, m := range proof.MarksOfSource(c.Data) {
			marks = append(marks, fmt.Sprint((m.AtMs+100_500)/1000-100))
		}
		sources = append(sources, marks)
		return nil
	})
	silence16kHz, start := aac.SilenceLike([]byte{0xff, 0xf1, 0x60, 0x40}), samples.Splice{Event: 1, At: new(mpegts.Time(2000 * mpegts.TicksPerMs)), Ms: 2000}
	for range 2 {
		for ms := 0; ms < 6000; ms += 64 {
			now := mpegts.Time(ms * mpegts.TicksPerMs)
			require.NoError(t, s.Add(mpegts.AAC, mpegts.Frame{PTS: now, DTS: now, Data: silence16kHz}))
			require.NoError(t, s.AddCue(mpegts.SCTE35, mpegts.Frame{Data: start.Section()}))
		}
		require.NoError(t, s.Flush())
	}
	require.Equal(t, [][]string{{"2"}, {"0"}, {"-2"}, {"-4", "2"}, {"-6", "0"}, {"-8", "-2"}}, sources)
}

// Timestamps move on a little after a wrap, so they are no longer the encoder's.
func TestACueKeepsItsFrameAfterAWrap(t *testing.T) {
	found := cutWithCues(t, 1<<33-1900*mpegts.TicksPerMs, func(s *segmenter.Segmenter, ms int, now mpegts.Time) {
		if ms == 6400 {
			require.NoError(t, s.AddCue(mpegts.ID3, mpegts.Frame{PTS: now, Data: cues.TextTag("", "goal")}))
		}
	})
	require.Equal(t, []string{"1 at 384 ms of 3"}, found)
}

func TestALongBreaksStartKeepsItsTimeWhenItIsSentAgain(t *testing.T) {
	var marks []proof.BreakMark
	s := segmenter.New(func(c segmenter.Chunk) error { marks = proof.MarksOfSource(c.Data); return nil })
	now := mpegts.Time(200_000 * mpegts.TicksPerMs)
	require.NoError(t, s.Add(mpegts.AAC, mpegts.Frame{PTS: now, DTS: now, Data: aac.SilenceLike([]byte{0xff, 0xf1, 0x60, 0x40})}))
	require.NoError(t, s.AddCue(mpegts.SCTE35, mpegts.Frame{Data: samples.Splice{Event: 1, At: new(now.Add(-125_000 * mpegts.TicksPerMs)), Ms: 128_000}.Section()}))
	require.NoError(t, s.End())
	require.EqualValues(t, -125_000, marks[0].AtMs)
}
