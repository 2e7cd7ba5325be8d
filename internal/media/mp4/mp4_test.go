package mp4_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mp4"
	"github.com/tombola-live/tombola/internal/testutil/samples"
)

// segment encodes a second of video with B-frames, and its sound.
func segment(t *testing.T, size, flags string) string {
	return samples.Encode(t, "segment.ts", "-f lavfi -i testsrc2=r=30:s="+size+" -f lavfi -i sine=r=48000 -t 1 -c:v libx264 -pix_fmt yuv420p -c:a aac "+flags)
}

func join(t *testing.T, segments ...string) (string, error) {
	var file mp4.File
	for _, path := range segments {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		if err := file.Add(data, true); err != nil {
			return "", err
		}
	}
	pieces, err := file.Finish()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "joined.mp4")
	return path, os.WriteFile(path, slices.Concat(pieces...), 0o600)
}

// frames returns the hash of each that ffmpeg decodes of a track.
func frames(t *testing.T, track string, paths ...string) (hashes []string) {
	for _, path := range paths {
		text, err := exec.Command("ffmpeg", "-v", "error", "-i", path, "-map", "0:"+track, "-autoscale", "0", "-fps_mode", "passthrough", "-f", "framemd5", "-").CombinedOutput()
		require.NoError(t, err, "%s", text)
		for line := range strings.Lines(string(text)) {
			if line[0] != '#' {
				hashes = append(hashes, line[strings.LastIndex(line, " "):])
			}
		}
	}
	return hashes
}

func TestAFileKeepsEveryFrameAcrossAWrapABreakAndANewSize(t *testing.T) {
	segments := []string{segment(t, "160x90", "-output_ts_offset 95441.8"), segment(t, "96x128", ""), segment(t, "160x90", "-output_ts_offset 500")}
	joined, err := join(t, segments...)
	require.NoError(t, err)
	require.Len(t, frames(t, "v", joined), 90)
	require.Equal(t, frames(t, "v", segments...), frames(t, "v", joined))
	require.Len(t, frames(t, "a", joined), len(frames(t, "a", segments...)))
	text, err := exec.Command("ffprobe", "-v", "error", "-show_entries", "stream=duration", "-of", "csv=p=0", joined).Output()
	require.NoError(t, err)
	for field := range strings.FieldsSeq(string(text)) {
		seconds, _ := strconv.ParseFloat(strings.Trim(field, ","), 64)
		require.InDelta(t, 3, seconds, 0.25)
	}
}

func TestAChangeOfSampleRateIsRefusedByName(t *testing.T) {
	_, err := join(t, segment(t, "160x90", ""), segment(t, "160x90", "-ar 44100"))
	require.ErrorContains(t, err, "sample rate")
}

func TestATrackThatBeginsMidwayKeepsItsFramesAndItsTime(t *testing.T) {
	for track, without := range map[string]string{"a": "-an", "v": "-vn"} {
		both := segment(t, "160x90", "")
		joined, err := join(t, segment(t, "160x90", without), both)
		require.NoError(t, err)
		require.Len(t, frames(t, track, joined), len(frames(t, track, both)), track)
		text, err := exec.Command("ffprobe", "-v", "error", "-select_streams", track, "-show_entries", "stream=start_time", "-of", "csv=p=0", joined).Output()
		require.NoError(t, err)
		start, _ := strconv.ParseFloat(strings.Trim(string(text), ",\n"), 64)
		require.InDelta(t, 1, start, 0.15, track)
	}
}
