package footage

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/proof"
)

func makeClip(t *testing.T, name scenario.Clip) (*Clip, error) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	dir, s := t.TempDir(), &scenario.Scenario{
		Video: scenario.Video{ClipSegments: 2}, Channels: map[string]scenario.Channels{"main": {Encoder: scenario.Encoder{Clip: name}}},
	}
	if err := Make(t.Context(), dir, s); err != nil {
		return nil, err
	}
	clips, err := Load(dir, s)
	return clips[name], err
}

func TestStreams(t *testing.T) {
	tier.System(t)
	clip, err := makeClip(t, scenario.Clip{Format: "144p30", Kbps: 300})
	require.NoError(t, err)
	stream := Stream{Clip: clip, Channel: 3}

	t.Run("no two segments have the same pictures", func(t *testing.T) {
		seen := map[proof.Hash]bool{}
		for i := range 20 {
			seen[proof.Sum(bytes.Join(Stream{clip, i % 4}.video(uint64(i / 4))[0].NALs, nil))] = true
		}
		require.Len(t, seen, 20)
	})

	t.Run("it plays across the loop, with unbroken audio", func(t *testing.T) {
		var data []byte
		next := stream.start(0)
		for i := range uint64(7) {
			frames := stream.Segment(i)
			require.Len(t, Mux(frames), len(frames))
			require.Nil(t, frames[len(frames)-1].AAC)
			for _, f := range frames {
				if f.AAC != nil {
					require.Equal(t, next, f.PTS)
					next += audioTicks
				}
			}
			data = append(data, Whole(frames)...)
		}
		pictures, err := FFmpeg(t.Context(), data, "-i", "pipe:0", "-f", "null", "-", "-s", "2x2", "-pix_fmt", "gray", "-f", "rawvideo", "pipe:1")
		require.NoError(t, err)
		require.InDelta(t, 7*60, len(pictures)/4, 1)
	})

	picture := func(frames []Frame) int {
		return 20 + slices.IndexFunc(frames[20:], func(f Frame) bool { return f.AAC == nil })
	}
	for name, c := range map[string]struct {
		change  func([]Frame) []Frame
		altered string
		short   bool
	}{
		"as sent":                        {change: func(f []Frame) []Frame { return f }},
		"silence to its last picture":    {change: func(f []Frame) []Frame { return silenced(f, 90, 200) }},
		"silence in place of some sound": {func(f []Frame) []Frame { return silenced(f, 80, 85) }, "audio frame 80", false},
		"silence for its last second":    {func(f []Frame) []Frame { return silenced(f, 47, 200) }, "of audio", false},
		"cut short":                      {change: func(f []Frame) []Frame { return f[:50] }, short: true},
		"lost picture":                   {func(f []Frame) []Frame { return slices.Delete(f, picture(f), picture(f)+1) }, "other bytes", true},
		"late picture":                   {func(f []Frame) []Frame { f[picture(f)].PTS += 200; return f }, "off its time", false},
		"another channel's pictures": {func(f []Frame) []Frame {
			f[slices.IndexFunc(f, func(f Frame) bool { return f.AAC == nil })].NALs = Stream{clip, 5}.video(4)[0].NALs
			return f
		}, "picture 0 has other bytes", false},
		"no audio": {func(f []Frame) []Frame { return slices.DeleteFunc(f, func(f Frame) bool { return f.AAC != nil }) }, "of audio", false},
		"other audio": {func(f []Frame) []Frame {
			f[slices.IndexFunc(f, func(f Frame) bool { return f.AAC != nil })].AAC = []byte{1, 2, 3}
			return f
		}, "audio frame 0", false},
	} {
		t.Run(name, func(t *testing.T) {
			m, err := stream.Match(Whole(c.change(stream.Segment(4))))
			require.NoError(t, err)
			require.EqualValues(t, 4, m.Index)
			require.Equal(t, c.short, m.Short)
			if c.altered == "" {
				require.NoError(t, m.Altered)
			} else {
				require.ErrorContains(t, m.Altered, c.altered)
			}
		})
	}
}

// silenced replaces a range of the frames of sound.
func silenced(frames []Frame, from, to int) []Frame {
	for i, n := 0, 0; i < len(frames); i++ {
		if frames[i].AAC != nil {
			if n++; n > from && n <= to {
				frames[i].AAC = silentStereo
			}
		}
	}
	return frames
}

func TestFootageOfAnyShapeIsLooped(t *testing.T) {
	tier.System(t)
	name := scenario.Clip{Format: "144p10", Kbps: 200, Footage: filepath.Join(t.TempDir(), "camera.mp4")}
	_, err := makeClip(t, name)
	require.ErrorIs(t, err, os.ErrNotExist)

	_, err = FFmpeg(t.Context(), nil, "-f", "lavfi", "-i", "testsrc=s=200x200:r=24:d=1.3", name.Footage)
	require.NoError(t, err)
	clip, err := makeClip(t, name)
	require.NoError(t, err)
	require.Len(t, clip.groups, 2)
}
