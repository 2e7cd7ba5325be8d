package segmenter_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

const soundBytes = 15

// packets cuts 200 frames into pieces of a size, from an offset on. Each has the time of the first frame that starts in it.
func packets(from, size int) (all []mpegts.Frame) {
	var stream []byte
	for i := range 200 {
		stream = append(stream, sound(i, 2, 0).Data...)
	}
	for at := from; at < len(stream); at += size {
		next := (at + soundBytes - 1) / soundBytes
		all = append(all, mpegts.Frame{PTS: mpegts.Time(next * audioStep), Data: stream[at:min(at+size, len(stream))]})
	}
	return all
}

func requireSoundsFrom(t *testing.T, first int, packets []mpegts.Frame) {
	var got []mpegts.Frame
	s := segmenter.New(joined(t, func(seg segment) error {
		info, err := mpegts.Scan(seg.Data)
		got = append(got, info.Audio.Frames()...)
		return err
	}))
	for _, pes := range packets {
		require.NoError(t, s.Add(mpegts.AAC, pes))
	}
	require.NoError(t, s.Flush())
	require.Equal(t, 200-first, len(got))
	for i, f := range got {
		require.Equal(t, sound(first+i, 2, 0).Data, f.Data)
		require.EqualValues(t, (first+i)*audioStep, f.PTS)
	}
}

// A PES packet need not start with a frame, so a reader that joins late may never meet one that does.
func TestAudioIsFoundInTheMiddleOfARun(t *testing.T) {
	requireSoundsFrom(t, 1, packets(4, 4*soundBytes))
}

func TestAudioWithoutATimestampFollowsOn(t *testing.T) {
	for _, size := range []int{soundBytes, 3 * soundBytes, 19, 50} {
		all := packets(0, size)
		for i := range all {
			if i%5 != 0 {
				all[i].PTS, all[i].Untimed = all[i-1].PTS, true
			}
		}
		requireSoundsFrom(t, 0, all)
	}
}

func TestALayoutThatIsGivenOnlyOnceIsRefused(t *testing.T) {
	for layout, refused := range map[string]bool{"5.1(side)": true, "quad": true, "5.1": false, "7.1": false} {
		stream, err := os.ReadFile(samples.Encode(t, "sound.ts", "-f lavfi -i sine=r=48000 -t 0.5 -c:a aac -af aformat=channel_layouts="+layout))
		require.NoError(t, err)
		reader := mpegts.Reader{OnFrame: segmenter.New(func(segmenter.Chunk) error { return nil }).Add}
		if _, err = reader.Write(stream); refused {
			assert.ErrorContains(t, err, "channel layout", layout)
		} else {
			assert.NoError(t, err, layout)
		}
	}
}
