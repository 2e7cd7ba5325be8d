package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	srt "github.com/datarhei/gosrt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/samples"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A way sends a file into a channel, and says that the broadcast is over.
type way func(n *network, c channel, path string)

func byRTMP(n *network, c channel, path string) {
	samples.FFmpeg(n.t, "-copyts", "-i", path, "-c", "copy", "-f", "flv", c.RTMPURL)
}

func bySRT(n *network, c channel, path string) {
	config := srt.DefaultConfig()
	address, err := config.UnmarshalURL(c.SRTURL)
	require.NoError(n.t, err)
	config.TooLatePacketDrop, config.SendDropDelay = false, testTimeout
	conn, err := srt.Dial("srt", address, config)
	require.NoError(n.t, err)
	defer conn.Close()
	sent := uint64(0)
	for packet := range slices.Chunk(contents(n.t, path), 7*mpegts.PacketBytes) {
		_, err := conn.Write(packet)
		require.NoError(n.t, err)
		sent++
		time.Sleep(time.Millisecond)
	}
	eventually(n.t, "all packets to be acknowledged", func() bool {
		var stats srt.Statistics
		conn.Stats(&stats)
		return stats.Accumulated.PktSentUnique == sent && stats.Instantaneous.PktSendBuf == 0
	})
}

func byUpload(n *network, c channel, path string) {
	put(n.t, c.PushURL, "0.ts", contents(n.t, path), "")
	put(n.t, c.PushURL, "index.m3u8", []byte("#EXTM3U\n0.ts\n#EXT-X-ENDLIST\n"), "")
}

func byHLS(n *network, c channel, path string) {
	samples.FFmpeg(n.t, "-copyts", "-i", path, "-c", "copy", "-f", "hls", "-method", "PUT", "-hls_list_size", "2",
		"-hls_flags", "delete_segments", strings.TrimSuffix(c.PushURL, "/")+"/index.m3u8")
}

func byPublisher(n *network, c channel, path string) {
	cmd := n.publisher(c)
	cmd.Stdin = bytes.NewReader(contents(n.t, path))
	runProgram(n.t, cmd).ok()
}

func byPublishersRTMP(n *network, c channel, path string) {
	_, c.RTMPURL = n.listeningPublisher(c)
	byRTMP(n, c, path)
}

// listeningPublisher starts a publisher that takes RTMP.
func (n *network) listeningPublisher(c channel) (process *cluster.Process, rtmpURL string) {
	address, err := cluster.FreeAddress()
	require.NoError(n.t, err)
	process = background(n.t, n.publisher(c, "--listen", address))
	eventually(n.t, "the publisher to listen", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return process, "rtmp://" + address + "/live/" + c.StreamKey
}

func contents(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	return data
}

func put(t *testing.T, base, name string, body []byte, accept string) (contentType string, reply []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(bounded(t), http.MethodPut, strings.TrimSuffix(base, "/")+"/"+name, bytes.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Accept", accept)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", reply)
	return response.Header.Get("Content-Type"), reply
}

func TestEveryKindOfInputKeepsItsFrames(t *testing.T) {
	t.Parallel()
	// Every job is done twice and compared, so a stream that honest workers disagree on would show.
	rules := money.DefaultRules()
	rules.ProbationJobs = 10_000
	try := func(name, by string, send way) {
		t.Run(name+" by "+by, func(t *testing.T) {
			t.Parallel()
			n, sample := startNetwork(t, cluster.Spec{Engine: engine.FFmpeg, Rules: rules}), samples.Named(name)
			path, parts := sample.Make(t)
			c := n.createChannel(strings.ReplaceAll(name, ".", "-") + "-" + by)
			send(n, c, path)
			requireRenditions(t, c, sample, parts)
			requireNoBlame(n)
		})
	}
	for i, sample := range samples.All {
		switch {
		case sample.RTMP():
			try(sample.Name, "rtmp", byRTMP)
		case i%3 == 0:
			try(sample.Name, "srt", bySRT)
		case i%3 == 1:
			try(sample.Name, "upload", byUpload)
		default:
			try(sample.Name, "publisher", byPublisher)
		}
	}
	try("open-gop.flv", "publisher", byPublishersRTMP)
	try("long-gop.flv", "hls", byHLS)
	try("b-frames.flv", "hls", byHLS)
}

func requireRenditions(t *testing.T, c channel, sample samples.Sample, parts []string) {
	video, audio := samples.Decode(t, parts...)
	require.Len(t, video, sample.Frames)
	var firstBreaks []int
	for i, profile := range proof.DefaultLadder() {
		media := awaitPlaylist(t, c.PlaylistURL, profile.Name, "the broadcast's end", func(m *m3u8.Media) bool { return m.Endlist })
		assert.Equal(t, 2, media.TargetDuration)
		assert.Len(t, media.Segments, sample.Segments)
		files, breaks := saveRuns(t, c, media)
		if i == 0 {
			firstBreaks = breaks
		}
		assert.Len(t, breaks, sample.Discontinuities)
		assert.Equal(t, firstBreaks, breaks)

		pictures, sounds := samples.Decode(t, files...)
		switch sample.Name {
		case "late-video.flv":
			sounds = requireFilled(t, sounds, pictures, len(audio), false)
			pictures = requireFilled(t, pictures, sounds, len(video), true)
		case "late-audio.flv", "audio-stops.flv":
			sounds = requireFilled(t, sounds, pictures, len(audio), sample.Name == "late-audio.flv")
		}
		require.Equal(t, len(video), len(pictures), "video frames of %s", profile.Name)
		require.Equal(t, len(audio), len(sounds), "audio frames of %s", profile.Name)
		requireSameTimes(t, video, pictures)
		requireSameTimes(t, audio, sounds)
		for k, picture := range pictures {
			require.Equal(t, [2]int{video[k].Width, video[k].Height}, [2]int{picture.Width, picture.Height}, "frame %d is neither stretched nor enlarged", k)
		}
		if i == 0 && len(files) == 1 && sample.Frames > 0 {
			assert.Equal(t, "h264", decodeTracks(t, files[0])[0].Codec)
		}
		if sample.Captions {
			assert.Equal(t, sample.Frames, bytes.Count(samples.FFmpeg(t, "-i", files[0], "-c:v", "copy", "-f", "h264", "-"), []byte(samples.CaptionMark)))
		}
	}
	_, index := httpGet(t, c.PlaylistURL)
	assert.NotContains(t, string(index), "hvc1")
	if len(audio) == 0 {
		assert.NotContains(t, string(index), "mp4a")
	}
	if len(video) == 0 {
		assert.NotContains(t, string(index), "avc1")
	}
}

// requireFilled demands that a track which was sent late, or stopped early, lasts as long as the other. It returns the frames that were sent.
func requireFilled(t *testing.T, track, other []samples.Frame, sent int, late bool) []samples.Frame {
	require.InDelta(t, float64(other[0].Time), float64(track[0].Time), 0.15)
	require.InDelta(t, float64(other[len(other)-1].Time), float64(track[len(track)-1].Time), 0.2)
	require.Greater(t, len(track), sent)
	if late {
		return track[len(track)-sent:]
	}
	return track[:sent]
}

// saveRuns joins the segments between discontinuities in a file each, and returns where those fall.
func saveRuns(t *testing.T, c channel, media *m3u8.Media) (files []string, breaks []int) {
	runs := [][]byte{nil}
	for i, segment := range media.Segments {
		require.False(t, segment.Gap, "segment %d is a gap", i)
		if segment.Discontinuity {
			runs, breaks = append(runs, nil), append(breaks, i)
		}
		status, data := httpGet(t, beside(c.PlaylistURL, segment.URI))
		require.Equal(t, http.StatusOK, status)
		runs[len(runs)-1] = append(runs[len(runs)-1], data...)
	}
	for i, run := range runs {
		files = append(files, filepath.Join(t.TempDir(), fmt.Sprint(i, ".ts")))
		require.NoError(t, os.WriteFile(files[i], run, 0o600))
	}
	return files, breaks
}

// requireSameTimes compares timestamps, less the offset that ffmpeg's HLS muxer adds to them all.
func requireSameTimes(t *testing.T, want, got []samples.Frame) {
	const wrap = 1 << 33 / 90000.0
	for k := range got {
		offset := math.Remainder(float64(got[k].Time-want[k].Time), wrap)
		if strings.HasSuffix(t.Name(), "hls") {
			offset -= float64(got[0].Time - want[0].Time)
		}
		require.InDelta(t, 0, offset, 0.002, "the timestamp of %s frame %d", got[k].Kind, k)
	}
}

func requireNoBlame(n *network) {
	for _, g := range n.Gateways {
		_, metrics := httpGet(n.t, g.OpsURL()+"/metrics")
		assert.Contains(n.t, string(metrics), "\ntombola_gateway_found_wrong_total 0\n")
	}
	assert.Empty(n.t, n.status().Convictions)
}

func TestAnUploadReturnsItsRenditions(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Engine: engine.FFmpeg})
	c := n.createChannel("upload")
	source := contents(t, samples.Encode(t, "0.ts", "-f lavfi -i testsrc2=s=512x288:r=30 -t 4 -c:v libx264 -preset veryfast -pix_fmt yuv420p"))
	for range 2 { // The second is a retry.
		contentType, reply := put(t, c.PushURL, "0.ts", source, "multipart/mixed")
		_, parameters, err := mime.ParseMediaType(contentType)
		require.NoError(t, err)
		parts := multipart.NewReader(bytes.NewReader(reply), parameters["boundary"])
		for _, profile := range proof.DefaultLadder() {
			part, err := parts.NextPart()
			require.NoError(t, err)
			require.Equal(t, profile.Name, part.Header.Get("Rendition-Name"))
			data, err := io.ReadAll(part)
			require.NoError(t, err)
			path := filepath.Join(t.TempDir(), part.FileName())
			require.NoError(t, os.WriteFile(path, data, 0o600))
			track := decodeTracks(t, path)[0]
			assert.Equal(t, 120, track.Frames)
			assert.Equal(t, min(288, int(profile.Height)), track.Height)
		}
	}
	put(t, c.PushURL, "index.m3u8", []byte("#EXTM3U\n0.ts\n#EXT-X-ENDLIST\n"), "")
	assert.Equal(t, 120, decodeTracks(t, saveEnded(t, c.PlaylistURL, "240p"))[0].Frames)
}

func TestASecondEncoderTakesOverThePlaylistFromAnotherGateway(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{})
	c := n.createChannel("relay")
	path, _ := samples.Named("video-only.flv").Make(t)
	stale := exec.CommandContext(bounded(t), "ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", path,
		"-c", "copy", "-f", "flv", n.Gateways[0].RTMPURL(c.StreamKey))
	var told strings.Builder
	stale.Stderr = &told
	require.NoError(t, stale.Start())
	awaitPlaylist(t, c.PlaylistURL, "240p", "a segment", func(*m3u8.Media) bool { return true })

	c.RTMPURL = n.Gateways[1].RTMPURL(c.StreamKey)
	byRTMP(n, c, path)
	require.Error(t, stale.Wait())
	assert.Contains(t, told.String(), "a later one took the channel")

	files, breaks := saveRuns(t, c, awaitPlaylist(t, c.PlaylistURL, "240p", "the end", func(m *m3u8.Media) bool { return m.Endlist }))
	require.Len(t, breaks, 1)
	assert.Equal(t, 240, decodeTracks(t, files[1])[0].Frames)
}
