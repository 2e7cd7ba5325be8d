package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/manage"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/media/clip"
)

func TestFFmpegPlaysALiveRecordingThroughOutagesOfTheRecordersAndTheLedger(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Gateways: 3, Recorders: 2})
	c := n.createChannel("news", "--recording", "automatic", "--ladder", "240p:240:400")
	background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", clipFile(t, 150), "-c", "copy", "-f", "flv", c.RTMPURL))
	r := n.awaitNewestRecording(c.Name, func(r manage.Recording) bool { return r.Segments >= 3 })
	cache := startCache(t, cacheAddress(), n.Gateways[0].URL(), n.Gateways[1].URL(), n.Gateways[2].URL())
	path := "/vod/" + r.ID + "/240p.m3u8"
	viewers := []*ffmpegViewer{watchWithFFmpeg(t, n.Gateways[0].URL()+path), watchWithFFmpeg(t, cache.url+path)}

	const outage = 14 * time.Second
	for _, nodes := range [][]*cluster.Node{n.Recorders, n.Ledgers[:2]} {
		for _, node := range nodes {
			node.Pause()
		}
		time.Sleep(outage)
		for _, node := range nodes {
			node.Resume()
		}
		caughtUp := int(r.Segments) + int(outage.Milliseconds()/clip.SegmentMs) + 3
		r = n.awaitNewestRecording(c.Name, func(r manage.Recording) bool { return int(r.Segments) >= caughtUp })
	}
	recorded := pictureSums(t, saveSoFar(t, n.Gateways[0].URL()+path))
	for _, viewer := range viewers {
		eventually(t, "ffmpeg to catch up", func() bool { return len(viewer.ended) > 0 || viewer.decoded.Load() >= int64(len(recorded)) })
		viewer.stop(t)
		require.Equal(t, recorded, viewer.pictures[:min(len(recorded), len(viewer.pictures))], "%s", &viewer.log)
	}
	require.NotContains(t, cache.logs(), "temporarily disabled", "live video would lose those gateways too")
}

// saveSoFar saves the segments that a live playlist has now, as one file.
func saveSoFar(t *testing.T, playlistURL string) string {
	var video []byte
	_, text := httpGet(t, playlistURL)
	for _, name := range regexp.MustCompile(`(?m)^\S+\.ts$`).FindAllString(string(text), -1) {
		status, data := httpGet(t, beside(playlistURL, name))
		require.Equal(t, http.StatusOK, status, name)
		video = append(video, data...)
	}
	file := filepath.Join(t.TempDir(), "recorded.ts")
	require.NoError(t, os.WriteFile(file, video, 0o600))
	return file
}

func TestARecordingLosesNothingWhileEveryRecorderIsPaused(t *testing.T) {
	t.Parallel()
	n := startRecordingNetwork(t, cluster.Spec{Recorders: 2, Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: {"window": "12s"}}})
	c := n.createChannel("news", "--recording", "automatic", "--ladder", "240p:240:400")
	background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", clipFile(t, 150), "-c", "copy", "-f", "flv", c.RTMPURL))
	before := n.awaitNewestRecording(c.Name, func(manage.Recording) bool { return true })
	const pause = 45 * time.Second // Gateways and playlists need a segment for about 30 s.
	for _, recorder := range n.Recorders {
		recorder.Pause()
	}
	time.Sleep(pause)
	for _, recorder := range n.Recorders {
		recorder.Resume()
	}
	caughtUp := before.Segments + uint32(pause.Milliseconds()/clip.SegmentMs)
	after := n.awaitNewestRecording(c.Name, func(r manage.Recording) bool { return r.Segments > caughtUp })
	require.Equal(t, before.ID, after.ID)
	require.Zero(t, after.LostSegments)
}
