package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// watchWith starts only one of the players.
func (s stockPlayers) watchWith(name string, c channel) {
	s.eval(fmt.Sprintf("watch(%q, %q)", c.PlaylistURL, name))
}

// errorWithin returns a player's first fatal error, or nothing after so long.
func (s stockPlayers) errorWithin(name string, limit time.Duration) (failure string) {
	for end := time.Now().Add(limit); failure == "" && time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		failure = s.eval(fmt.Sprintf("reports[%q].error", name))
	}
	return failure
}

func TestHLSJSHasRoomForSilentVideoOfOnePictureASegment(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the pictures were pushed together") {
		return
	}
	spec := usualWindowSpec
	spec.Engine = engine.FFmpeg
	n := startNetwork(t, spec)
	c, players := n.createChannel("slides", "--ladder", "240p:240:400"), openStockPlayers(t)
	encode(t, c.RTMPURL, "s=160x90:r=0.5", withoutSound)
	awaitSegments(t, c, 3)
	players.watchWith("hls.js", c)
	awaitSegments(t, c, 6)
	const buffered = `((b) => b.length > 0 && b.end(0) - b.start(0) >= 4)(document.querySelector("video").buffered)`
	require.Equal(t, "true", players.eval(buffered), "the pictures were pushed together")
}

func TestHLSJSOutlastsALongOutageOfTheLedger(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "hls.js gave up") {
		return
	}
	n := startNetwork(t, usualWindowSpec)
	c, players := n.createChannel("news", "--ladder", "240p:240:400"), openStockPlayers(t)
	playFilm(t, 0, 60, "-f", "flv", c.RTMPURL)
	awaitSegments(t, c, 3)
	players.watchWith("hls.js", c)
	players.reach(1)
	n.Ledgers[0].Kill()
	require.Empty(t, players.errorWithin("hls.js", 2*time.Minute), "hls.js gave up")
}

func TestChromiumOutlastsAnEncoderThatDropsAsItStarts(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, usualWindowSpec)
	c, players := n.createChannel("news", "--ladder", "240p:240:400"), openStockPlayers(t)
	encoder := playFilm(t, 0, 30, "-f", "flv", c.RTMPURL)
	awaitSegments(t, c, 1)
	encoder.Kill()
	players.watchWith("chromium", c)
	require.Empty(t, players.errorWithin("chromium", 40*time.Second), "Chromium gave up")
	playFilm(t, 30, 40, "-f", "flv", c.RTMPURL)
	require.Empty(t, players.reach(36)["chromium"].Error)
}

func TestFFmpegTakesSoundThatBeginsMidway(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "ffmpeg missed the sound") {
		return
	}
	n := startNetwork(t, usualWindowSpec)
	c, saved := n.createChannel("news", "--ladder", "240p:240:400"), filepath.Join(t.TempDir(), "saved.ts")
	silent := encode(t, c.RTMPURL, "s=160x90:r=30", withoutSound)
	awaitSegments(t, c, 4)
	viewer := background(t, exec.Command("ffmpeg", "-v", "error", "-nostdin", "-i", c.PlaylistURL, "-c", "copy", saved))
	eventually(t, "ffmpeg to begin", func() bool { found, _ := filepath.Glob(saved); return found != nil })
	silent.Kill()
	playFilm(t, 0, 6, "-f", "flv", c.RTMPURL)
	eventually(t, "ffmpeg to finish", func() bool { return viewer.State() != nil })
	tracks, err := exec.Command("ffprobe", "-v", "error", "-show_entries", "stream=codec_type", saved).Output()
	require.NoError(t, err)
	require.Contains(t, string(tracks), "audio", "ffmpeg missed the sound")
}

// One viewer is stopped at about one gap in seven. So there are eight, on links of different delays, and up to eight gaps.
func TestShakaCrossesGapsOnALadder(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "Shaka's video failed") {
		return
	}
	n := startNetwork(t, usualWindowSpec)
	ladder, players := n.createChannel("ladder"), openStockPlayers(t)
	playFilm(t, 0, 170, "-f", "flv", ladder.RTMPURL)
	awaitSegments(t, ladder, 3)
	players.eval(fmt.Sprintf("watchWithShakas(%q, [30, 100, 100, 200, 300, 300, 450, 600])", ladder.PlaylistURL))
	makers := slices.Concat(n.Workers, n.Referees)
	for range 8 {
		time.Sleep(9 * time.Second)
		require.Equal(t, "0", players.eval("shakaFailures"), "Shaka's video failed")
		for _, w := range makers {
			w.Pause()
		}
		awaitPlaylist(t, ladder.PlaylistURL, "240p", "a gap", func(m *m3u8.Media) bool { return m.Segments[len(m.Segments)-1].Gap })
		for _, w := range makers {
			w.Resume()
		}
	}
}
