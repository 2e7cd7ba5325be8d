package e2e

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/lab"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/testutil/nextversion"
)

var upgradeScale = flag.Float64("upgrade-scale", 0, "run the upgrade with real ffmpeg, under this share of the load of base")

// A watchedBroadcast is an ffmpeg that sends a file once and never redials, and another that decodes the channel.
type watchedBroadcast struct {
	name, file string
	encoder    *cluster.Process
	viewer     *ffmpegViewer
}

func sendAndWatch(t *testing.T, segments uint64, format, sendURL, playlistURL string) *watchedBroadcast {
	b := &watchedBroadcast{file: clipFile(t, segments)}
	b.encoder = background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-re", "-i", b.file, "-c", "copy", "-f", format, sendURL))
	eventually(t, "a first segment", func() bool {
		_, text := httpGet(t, playlistURL)
		return bytes.Contains(text, []byte("#EXTINF"))
	})
	b.viewer = watchWithFFmpeg(t, playlistURL)
	return b
}

func (b *watchedBroadcast) judge(t *testing.T) {
	b.viewer.awaitEnd(t)
	<-b.encoder.Done()
	v, sent, dropped := b.viewer, pictureSums(t, b.file), !b.encoder.State().Success()
	t.Logf("%s: encoder dropped %t, frames in %d, frames out %d, stalls %d, longest wait %.1f s",
		b.name, dropped, len(sent), len(v.pictures), v.stalls, v.longestWait.Seconds())
	assert.False(t, dropped, "the encoder of %s was dropped", b.name)
	assert.True(t, slices.Equal(sent, v.pictures), "the viewer of %s saw other pictures than were sent: %s", b.name, &v.log)
	assert.Zero(t, v.stalls, "stalls of %s", b.name)
}

// The lab upgrades the other nodes. This test replaces the ingest processes in step with it, and gives each generation two encoders.
func TestFFmpegStaysOnAirThroughAnUpgradeUnderLoad(t *testing.T) {
	if *upgradeScale == 0 {
		t.Skip("a measurement; run it with -upgrade-scale 1 on at least 12 cores")
	}
	next, dir := nextversion.Build(t, "tombola", "tombola-lab"), t.TempDir()
	args := []string{"run", "../scenarios/upgrade-ffmpeg.yaml", "--strict", "--next", next, "--dir", dir}
	for key, count := range map[string]float64{"accounts.main": 200, "channels.main": 1200, "workers.normal": 160, "viewers": 1000} {
		args = append(args, "--set", fmt.Sprintf("%s.count=%.0f", key, count**upgradeScale))
	}
	labLog := filepath.Join(t.TempDir(), "lab.log")
	labRun, err := cluster.Spawn(exec.Command(binary+"-lab", args...), labLog)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = labRun.Stop(context.Background(), testTimeout) // Its exit is judged below.
		report, _ := os.ReadFile(labLog)
		t.Logf("the lab:\n%s", report)
	})
	clock, err := record.SharedClock(bounded(t), dir)
	require.NoError(t, err)
	setup, err := lab.Open(dir, binary)
	require.NoError(t, err)
	defer setup.Cluster.Close()
	n := &network{setup.Cluster, t}
	balancer := n.startBalancer()

	const end = 100 * time.Second
	var broadcasts []*watchedBroadcast
	for i, step := range []struct {
		name, program string
		at            record.Time
	}{
		{"before the upgrade", "", -10 * time.Second},
		{"upgraded", filepath.Join(next, "tombola"), 12 * time.Second},
		{"back", binary, 42 * time.Second},
		{"upgraded again", filepath.Join(next, "tombola"), 72 * time.Second},
	} {
		clock.Sleep(t.Context(), step.at)
		if step.program != "" {
			for _, ingest := range n.Ingests {
				takeOverWith(t, step.program, ingest)
			}
		}
		for _, way := range []struct {
			protocol, format string
			url              func(key string) string
		}{
			{"RTMP", "flv", func(key string) string { return "rtmp://" + balancer.rtmp + "/live/" + key }},
			{"SRT", "mpegts", n.Ingests[i%len(n.Ingests)].SRTURL},
		} {
			c := setup.Plan.Channels[len(broadcasts)]
			require.Empty(t, c.Broadcasts, "the lab sends to %s itself", c.Name)
			owner, err := identity.Load(n.AccountKey(setup.Plan.Accounts[c.Account].Name))
			require.NoError(t, err)
			key, segments := (&cluster.Account{Owner: owner}).StreamKey(c.Name), uint64((end-clock.Now()).Milliseconds()/clip.SegmentMs)
			b := sendAndWatch(t, segments, way.format, way.url(key), "http://"+balancer.http+"/hls/"+c.Name+"/240p.m3u8")
			b.name = way.protocol + ", " + step.name
			broadcasts = append(broadcasts, b)
		}
	}
	<-labRun.Done()
	assert.True(t, labRun.State().Success(), "the lab missed a target or found a broken promise")
	for _, b := range broadcasts {
		b.judge(t)
	}
}
