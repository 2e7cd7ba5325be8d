package restreamer

import (
	"errors"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/restream"
)

func TestFFmpegsListenerGetsEveryPicture(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip("no ffmpeg")
	}
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := free.Addr().String()
	require.NoError(t, free.Close())
	var listing strings.Builder
	ffmpeg := exec.CommandContext(t.Context(), "ffmpeg", "-nostdin", "-listen", "1", "-i", "rtmp://"+address+"/live/key", "-c", "copy", "-f", "framecrc", "-")
	ffmpeg.Stdout = &listing
	require.NoError(t, ffmpeg.Start())

	host, port, _ := net.SplitHostPort(address)
	var c connection
	require.Eventually(t, func() bool {
		c, err = dialRTMP(t.Context(), address, restream.Target{Scheme: "rtmp", Host: host, Port: port, App: "live", StreamKey: "key"}, tracks{video: mpegts.H264})
		return !errors.Is(err, restream.Unreachable)
	}, time.Minute, 20*time.Millisecond)
	require.NoError(t, err)
	for n := range mpegts.Ticks(framesPerSegment) {
		require.NoError(t, c.write(frame{video: true, key: true, pts: n * frameTicks, dts: n * frameTicks, data: h26x.BlackKeyframe()}))
	}
	c.finish()
	_ = ffmpeg.Wait() // Some versions count a stream's end as an error.
	require.Equal(t, framesPerSegment, strings.Count(listing.String(), "\n0,"))
}
