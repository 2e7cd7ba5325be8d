package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tombola-live/tombola/internal/ingest/repair"
	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// The segmenter's tests play these rules on real encoders' video. Here each is shown by itself.

const (
	ms = mpegts.Millisecond
	// Both tracks have a frame every 20 ms.
	pace   = 20 * ms
	frames = 1000
)

// A timing gives the timestamp of a track's nth frame, in addition to n times the pace.
type timing func(n int) mpegts.Ticks

func steady(int) mpegts.Ticks { return 0 }

func from(first int, by mpegts.Ticks) timing { return between(first, frames, by) }

func between(first, end int, by mpegts.Ticks) timing {
	return func(n int) mpegts.Ticks {
		if n >= first && n < end {
			return by
		}
		return 0
	}
}

// repaired returns each track's frames as they come out. The nth of each is sent at the same time.
func repaired(t require.TestingT, video, audio timing) (pictures, sounds []repair.Frame) {
	r := repair.New(func(f repair.Frame) error {
		if f.Picture != nil {
			pictures = append(pictures, f)
		} else {
			sounds = append(sounds, f)
		}
		return nil
	})
	for n := range frames {
		seen, heard := (mpegts.Ticks(n)*pace + video(n)).Stamp(), (mpegts.Ticks(n)*pace + audio(n)).Stamp()
		require.NoError(t, r.Add(repair.Frame{Codec: mpegts.H264, Picture: &h26x.Unit{Order: int64(n)}, PTS: seen, DTS: seen}, 0))
		require.NoError(t, r.Add(repair.Frame{Codec: mpegts.AAC, Sound: []byte{byte(n)}, Length: pace, PTS: heard, DTS: heard}, pace))
	}
	require.NoError(t, r.ReleaseVideo(false))
	require.NoError(t, r.ReleaseSound(false))
	return pictures, sounds
}

func TestRules(t *testing.T) {
	const hour = 3600 * mpegts.Second
	for name, c := range map[string]struct {
		video, audio timing
		// How much later than without the fault each track ends, and on which clock the video does.
		videoLater, audioLater mpegts.Ticks
		clock                  int
	}{
		"1: strays are restamped":                       {video: between(100, 103, hour), audio: between(200, 220, -3000*ms)},
		"2 and 3: a break of both leaves no trace":      {video: from(100, -hour), audio: from(100, -hour), clock: 1},
		"2: a track returns from a clock of its own":    {video: steady, audio: between(100, 400, hour)},
		"3: a track that breaks far alone goes on":      {video: steady, audio: from(100, -3000*ms)},
		"4: a hole is believed":                         {video: from(100, 2000*ms), audio: from(100, 2000*ms), videoLater: 2000 * ms, audioLater: 2000 * ms},
		"5: a last frame that steps is a stray":         {video: from(frames-1, hour), audio: steady},
		"6 and 8: a leap that is taken back costs time": {video: steady, audio: between(100, 300, 2000*ms), videoLater: 2000 * ms, audioLater: 2000 * ms},
		"8: a small step of one track is believed":      {video: steady, audio: from(100, -500*ms), videoLater: 500 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			pictures, sounds := repaired(t, c.video, c.audio)
			const end = (frames - 1) * pace
			require.Equal(t, (end + c.videoLater).Stamp(), pictures[frames-1].DTS)
			require.Equal(t, (end + c.audioLater).Stamp(), sounds[frames-1].DTS)
			require.Equal(t, c.clock, pictures[frames-1].Clock)
		})
	}
}

func TestWhateverTheTimestampsEveryFrameComesOutInOrderAndTimeNeverGoesBack(t *testing.T) {
	step := rapid.OneOf(rapid.Int64Range(-300, 300), rapid.Int64Range(-12_000, 12_000), rapid.Int64Range(-1<<25, 1<<25))
	faults := rapid.MapOfN(rapid.OneOf(rapid.IntRange(5, frames), rapid.IntRange(100, 130)), step, 0, 8)
	rapid.Check(t, func(t *rapid.T) {
		shared := faults.Draw(t, "steps of both")
		timingWith := func(own map[int]int64) timing {
			var sum mpegts.Ticks
			return func(n int) mpegts.Ticks {
				sum += mpegts.Ticks(shared[n]+own[n]) * ms
				return sum
			}
		}
		pictures, sounds := repaired(t, timingWith(faults.Draw(t, "steps of the video")), timingWith(faults.Draw(t, "steps of the audio")))
		require.Len(t, pictures, frames)
		require.Len(t, sounds, frames)
		for n := 1; n < frames; n++ {
			if pictures[n].Picture.Order != int64(n) || sounds[n].Sound[0] != byte(n) {
				t.Fatalf("frame %d is out of order", n)
			}
			if back := max(pictures[n-1].DTS.Sub(pictures[n].DTS), sounds[n-1].DTS.Sub(sounds[n].DTS)); back > int64(repair.Jitter) {
				t.Fatalf("frame %d goes back by %d ticks", n, back)
			}
		}
	})
}
