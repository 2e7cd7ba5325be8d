package examine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

func TestAnOutputMustShowItsSourcesPictures(t *testing.T) {
	tier.System(t)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	dir, name := t.TempDir(), scenario.Clip{Format: "360p30", Kbps: 1000}
	s := &scenario.Scenario{Video: scenario.Video{ClipSegments: 1}, Channels: map[string]scenario.Channels{"main": {Encoder: scenario.Encoder{Clip: name}}}}
	require.NoError(t, footage.Make(t.Context(), dir, s))
	clips, err := footage.Load(dir, s)
	require.NoError(t, err)
	source := footage.Whole(footage.Stream{Clip: clips[name]}.Segment(0))
	pictures, err := footage.FFmpeg(t.Context(), source, strings.Fields(thumbnails)...)
	require.NoError(t, err)

	encode := func(filter string) []byte {
		output, err := footage.FFmpeg(t.Context(), source, "-i", "pipe:0", "-vf", filter, "-fps_mode", "passthrough",
			"-c:v", "libx264", "-preset", "veryfast", "-b:v", "400k", "-c:a", "copy", "-f", "mpegts", "pipe:1")
		require.NoError(t, err)
		return output
	}
	right := encode("scale=-2:240")
	require.NoError(t, plays(t.Context(), right, pictures))
	require.ErrorContains(t, plays(t.Context(), encode("hflip"), pictures), "picture 0 is unlike")
	require.ErrorContains(t, plays(t.Context(), encode("trim=end_frame=59"), pictures), "59 pictures")
	require.ErrorContains(t, plays(t.Context(), encode("split[a][b];[a][b]freezeframes=first=40:last=59:replace=39"), pictures), "is unlike")
	clear(right[len(right)/2:][:2000])
	require.Error(t, plays(t.Context(), right, pictures))
}
