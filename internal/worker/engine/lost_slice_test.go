package engine

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
)

// Before version 7, a decoder with a thread for each frame reports a lost slice only by chance.
func TestAHeavySourcesLostSliceIsAlwaysReported(t *testing.T) {
	t.Parallel()
	data := command(t, nil, "-f lavfi -i testsrc2=s=1280x720:r=30 -frames:v 12 -c:v libx264 -preset veryfast -x264-params slices=4:bframes=2:b-adapt=0 -f mpegts -")
	engine := layouts(t)["over a pipe"]
	for _, damaged := range []int{1, 4, 7} {
		video := scan(t, data).Video.Frames()
		video[damaged].Data = video[damaged].Data[:bytes.LastIndex(video[damaged].Data, []byte{0, 0, 1})]
		e := expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 0, 12)
		require.True(t, validate.Concealed(run(t, engine, e, small)), "frame %d", damaged)
	}
}
