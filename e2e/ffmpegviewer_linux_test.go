package e2e

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/clip"
)

// stallAfter is how long a player lasts that holds two segments. Stock players hold three.
const stallAfter = 2 * clip.SegmentMs * time.Millisecond

// clipFile returns a file with so many segments of the clip.
func clipFile(t *testing.T, segments uint64) string {
	file := filepath.Join(t.TempDir(), "clip.ts")
	require.NoError(t, os.WriteFile(file, clipSegments(segments).Bytes(), 0o600))
	return file
}

// An ffmpegViewer decodes a live playlist from its first segment.
type ffmpegViewer struct {
	process *os.Process
	ended   chan error
	decoded atomic.Int64
	// The rest may be read after awaitEnd or stop. pictures are as pictureSums returns them.
	log         bytes.Buffer
	pictures    []string
	stalls      int
	longestWait time.Duration
}

func watchWithFFmpeg(t *testing.T, playlistURL string) *ffmpegViewer {
	v := &ffmpegViewer{ended: make(chan error, 1)}
	cmd := exec.CommandContext(t.Context(), "ffmpeg", "-v", "warning", "-nostdin", "-live_start_index", "0", "-threads", "1", "-i", playlistURL,
		"-an", "-fps_mode", "passthrough", "-flush_packets", "1", "-f", "framemd5", "-")
	cmd.Stderr = &v.log
	listing, err := cmd.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, cmd.Start())
	v.process = cmd.Process
	go func() {
		v.timePictures(bufio.NewScanner(listing))
		v.ended <- cmd.Wait()
	}()
	return v
}

func (v *ffmpegViewer) timePictures(lines *bufio.Scanner) {
	var last time.Time
	for lines.Scan() {
		line := lines.Text()
		if strings.HasPrefix(line, "#") {
			continue
		}
		if len(v.pictures) > 0 {
			wait := time.Since(last)
			v.longestWait = max(v.longestWait, wait)
			if wait > stallAfter {
				v.stalls++
			}
		}
		v.pictures, last = append(v.pictures, line[strings.LastIndex(line, ",")+1:]), time.Now()
		v.decoded.Add(1)
	}
}

func (v *ffmpegViewer) stop(t *testing.T) {
	_ = v.process.Kill() // If it has quit, the next line says so.
	assert.ErrorContains(t, <-v.ended, "killed", "ffmpeg quit by itself")
}

func (v *ffmpegViewer) awaitEnd(t *testing.T) {
	select {
	case err := <-v.ended:
		assert.NoError(t, err, "%s", &v.log)
	case <-bounded(t).Done():
		require.Fail(t, "still waiting for ffmpeg to reach the playlist's end")
	}
}
