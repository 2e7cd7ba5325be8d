package ingest_test

import (
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

const camera = "-readrate 4 -f lavfi -i testsrc2=s=160x90:r=30 -t 240 -c:v libx264 -preset ultrafast -tune zerolatency -g 60 -f flv "

// encoder starts an ffmpeg that goes on for longer than any test, and returns what it printed once it has failed.
func encoder(t *testing.T, url string) (*exec.Cmd, func() string) {
	var output strings.Builder
	cmd := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-v warning -nostdin "+camera+url)...)
	cmd.Stderr = &output
	require.NoError(t, cmd.Start())
	return cmd, func() string {
		require.Error(t, cmd.Wait())
		return output.String()
	}
}

func (w *world) awaitBroadcast(t *testing.T, number uint64) {
	await(t, "a segment", func() bool {
		return slices.ContainsFunc(w.listed(), func(s submitted) bool { return s.Source.Broadcast == number })
	})
}

func TestAWrongKeyIsToldAndHarmsNoBroadcast(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	_, failure := encoder(t, w.rtmpURL(key))
	w.awaitBroadcast(t, 1)

	assert.Contains(t, ffmpegFails(t, strings.Fields(camera+w.rtmpURL("show.guess"))...), "wrong stream key")
	assert.Contains(t, ffmpegFails(t, "-i", w.rtmpURL(key), "-f", "null", "-"), "watch by HLS")
	config := gosrt.DefaultConfig()
	config.StreamId = "show.guess"
	_, err := gosrt.Dial("srt", w.srt, config)
	require.Error(t, err)
	conn, err := net.Dial("tcp", w.rtmp)
	require.NoError(t, err)
	defer conn.Close()
	_, _ = conn.Write([]byte("GET / HTTP/1.1\r\n\r\n"))
	_, _ = io.ReadAll(conn)

	before := len(w.listed())
	await(t, "another segment", func() bool { return len(w.listed()) > before })
	w.stop()
	assert.Contains(t, failure(), "it is stopping")
	assert.EqualValues(t, 1, w.current.Number)
	assert.Empty(t, w.ends, "the encoder may go on at another gateway")
}

func TestAnEncoderThatReconnectsTakesOver(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	_, stale := encoder(t, w.rtmpURL(key))
	w.awaitBroadcast(t, 1)
	second, killed := encoder(t, w.rtmpURL(key))
	assert.Contains(t, stale(), "a later one took the channel")
	w.awaitBroadcast(t, 2)
	require.NoError(t, second.Process.Kill())
	killed()
	w.stop()
	assert.Empty(t, w.ends, "a dropped connection leaves room to reconnect")
	for i, s := range w.listed() {
		assert.EqualValues(t, i, s.Source.Position)
	}
}

func TestAnEncoderIsToldOfAnEmptyAccount(t *testing.T) {
	t.Parallel()
	refused := make(chan struct{}, 200)
	w := newWorld(t, &pipeline{submit: func(submitted) error { refused <- struct{}{}; return ingest.ErrNoFunds }})
	tap, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tap.Close()
	cmd, killed := encoder(t, "-rtmp_flashver FMLE/3.0 rtmp://"+tap.Addr().String()+"/live/"+key)
	near, err := tap.Accept()
	require.NoError(t, err)
	defer near.Close()
	far, err := net.Dial("tcp", w.rtmp)
	require.NoError(t, err)
	defer far.Close()
	go io.Copy(far, near) //nolint:errcheck // It ends with the test.

	require.NoError(t, far.SetReadDeadline(time.Now().Add(time.Minute)))
	var told strings.Builder
	for !strings.Contains(told.String(), ingest.ErrNoFunds.Error()) {
		_, err := io.CopyN(io.MultiWriter(near, &told), far, 1)
		require.NoError(t, err)
	}
	go io.Copy(near, far) //nolint:errcheck // It ends with the test.
	await(t, "the broadcast to go on", func() bool { return len(refused) > 3 })
	require.NoError(t, cmd.Process.Kill())
	killed()
}

// It may have closed its socket, with the end of a film still unsent. Its system drops that if any byte comes.
func TestFFmpegIsSentNoWarning(t *testing.T) {
	t.Parallel()
	refused := make(chan struct{}, 200)
	w := newWorld(t, &pipeline{submit: func(submitted) error { refused <- struct{}{}; return ingest.ErrNoFunds }})
	tap, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tap.Close()
	cmd, killed := encoder(t, "rtmp://"+tap.Addr().String()+"/live/"+key)
	near, err := tap.Accept()
	require.NoError(t, err)
	defer near.Close()
	far, err := net.Dial("tcp", w.rtmp)
	require.NoError(t, err)
	go io.Copy(far, near) //nolint:errcheck // It ends with the test.
	told := make(chan []byte)
	go func() { all, _ := io.ReadAll(io.TeeReader(far, near)); told <- all }()

	await(t, "some refusals", func() bool { return len(refused) > 3 })
	require.NoError(t, cmd.Process.Kill())
	killed()
	require.NoError(t, far.Close())
	require.NotContains(t, string(<-told), "warning")
}

// gosrt alone would discard the last 120 ms, and could not tell this end from a lost connection.
func TestSRTKeepsTheLastFramesAndEnds(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	config := gosrt.DefaultConfig()
	config.StreamId, config.PeerLatency = "#!::m=publish,r="+key, time.Second
	conn, err := gosrt.Dial("srt", w.srt, config)
	require.NoError(t, err)
	sent := uint64(0)
	for packet := range slices.Chunk(slices.Concat(piece(0, 2000), piece(1, 2000)), 7*mpegts.PacketBytes) {
		_, err := conn.Write(packet)
		require.NoError(t, err)
		sent++
	}
	await(t, "the packets to leave", func() bool {
		var stats gosrt.Statistics
		conn.Stats(&stats)
		return stats.Accumulated.PktSentUnique == sent
	})
	require.NoError(t, conn.Close())
	await(t, "the end", w.ended)
	assert.Equal(t, 120, w.frames())
}

func TestFFmpegSendsSRT(t *testing.T) {
	t.Parallel()
	w := newWorld(t, &pipeline{})
	path, _ := samples.Named("hevc.ts").Make(t)
	samples.FFmpeg(t, "-re", "-i", path, "-c", "copy", "-f", "mpegts", "srt://"+w.srt+"?linger=5&streamid="+key)
	await(t, "the end", w.ended)
	assert.Equal(t, 120, w.frames())
}
