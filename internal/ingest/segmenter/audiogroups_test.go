package segmenter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// cutWithSound cuts the clip's pictures and 160 kbit/s of audio, whose frames have these timestamps. It advances at every frame.
func cutWithSound(t *testing.T, grouped bool, soundAt func(frame int) ticks) (sources []mpegts.Info, bytes int) {
	var whole []byte
	s := New(func(c Chunk) error {
		whole = append(whole, c.Data...)
		info, err := mpegts.Scan(whole)
		if c.Last {
			sources, bytes, whole = append(sources, info), bytes+len(whole), nil
		}
		return err
	})
	s.GroupsAudio = func() bool { return grouped }
	var origin mpegts.Time
	sounds := 0
	for index := range uint64(5) {
		info, err := mpegts.Scan(clip.Segment(index))
		require.NoError(t, err)
		if index == 0 {
			origin = info.Video.Units[0].DTS
		}
		for _, picture := range info.Video.Frames() {
			for ; int64(soundAt(sounds)) < picture.DTS.Sub(origin); sounds++ {
				size := 400 + sounds*37%55
				data := append([]byte{0xff, 0xf1, 0x4c, 0x80, byte(size >> 3), byte(size<<5) | 0x1f, 0xfc, byte(sounds)}, make([]byte, size-8)...)
				at := origin.Add(int64(soundAt(sounds)))
				require.NoError(t, s.Add(mpegts.AAC, mpegts.Frame{PTS: at, DTS: at, Data: data}))
				require.NoError(t, s.Advance(false))
			}
			require.NoError(t, s.Add(mpegts.H264, picture))
			require.NoError(t, s.Advance(true))
		}
	}
	require.NoError(t, s.Flush())
	return sources, bytes
}

func TestGroupedAudioHasEveryFrameAtItsTimeInFewerBytes(t *testing.T) {
	const frame = 1920
	for name, c := range map[string]struct {
		soundAt        func(int) ticks
		leastSavedKbps int
	}{
		"exact":                {func(i int) ticks { return ticks(i) * frame }, 40},
		"rounded, as by RTMP":  {func(i int) ticks { return ticks(i) * frame / ms * ms }, 40},
		"with a few more late": {func(i int) ticks { return ticks(i)*frame + ticks(i/20)*3*ms }, 30},
	} {
		t.Run(name, func(t *testing.T) {
			single, singleBytes := cutWithSound(t, false, c.soundAt)
			grouped, groupedBytes := cutWithSound(t, true, c.soundAt)
			require.Len(t, grouped, len(single))
			for i := range single {
				want, units := single[i].Audio.Frames(), grouped[i].Audio.Frames()
				require.Equal(t, want[0], units[0])
				require.Equal(t, want[len(want)-1], units[len(units)-1])
				got := grouped[i].Audio.Sounds()
				require.Len(t, got, len(want))
				for k := range want {
					require.Equal(t, want[k].Data, got[k].Data)
					require.InDelta(t, 0, got[k].PTS.Sub(want[k].PTS), float64(ms))
				}
			}
			saved := (singleBytes - groupedBytes) * 8 / (5 * clip.SegmentMs)
			t.Log(saved, "kbit/s less")
			require.GreaterOrEqual(t, saved, c.leastSavedKbps)
		})
	}
}
