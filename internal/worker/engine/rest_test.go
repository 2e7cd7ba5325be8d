package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

func TestAnOutlineReadsTheRestAsAWholeSourceIsRead(t *testing.T) {
	for _, after := range []string{"640x360", "480x270"} {
		video := changing(t, "640x360", after)
		src, data := expectAll(video)
		outline, err := Begin(FFmpeg, new(src.Header()), mpegts.Write(mpegts.H264, video[:3], nil))
		require.NoError(t, err)
		want, refusal := Expect(FFmpeg, src, data)
		got, err := outline.Expect(src, data)
		require.Equal(t, refusal, err)
		require.Equal(t, after != "640x360", err != nil)
		require.Equal(t, want.Info, got.Info)
		require.Equal(t, want.Times, got.Times)
	}
}
