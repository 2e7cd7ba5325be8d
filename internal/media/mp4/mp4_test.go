package mp4_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mp4"
	"github.com/tombola-live/tombola/internal/media/mpegts"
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
	return save(t, &file), nil
}

func save(t *testing.T, file *mp4.File) string {
	pieces, err := file.Finish()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "joined.mp4")
	require.NoError(t, os.WriteFile(path, slices.Concat(pieces...), 0o600))
	return path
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

func TestBFramesThatFollowPicturesWithNoneAreShownOnTime(t *testing.T) {
	var file mp4.File
	for i, flags := range []string{"-bf 0", "-bf 3", "-bf 0"} {
		data, err := os.ReadFile(segment(t, "160x90", flags+" -an -output_ts_offset "+strconv.Itoa(10+i)))
		require.NoError(t, err)
		require.NoError(t, file.Add(data, false))
	}
	text, err := exec.Command("ffprobe", "-v", "error", "-show_entries", "frame=pts", "-of", "default=nw=1:nk=1", save(t, &file)).Output()
	require.NoError(t, err)
	times := strings.Fields(string(text))
	require.Len(t, times, 90)
	for i, at := range times {
		require.Equal(t, strconv.Itoa(3000*i), at)
	}
}

func TestEachFormOfADTSGivesItsSound(t *testing.T) {
	plain := segment(t, "160x90", "-vn -pes_payload_size 0 -muxdelay 0")
	data, err := os.ReadFile(plain)
	require.NoError(t, err)
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	sum := []byte{0xab, 0xcd}
	for name, c := range map[string]struct {
		checksums bool
		body      func(a, b []byte) []byte
	}{
		"two blocks": {false, func(a, b []byte) []byte { return slices.Concat(a, b) }},
		"two blocks with checksums": {true, func(a, b []byte) []byte {
			return slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(a)+2)), sum, a, sum, b, sum)
		}},
	} {
		w := mpegts.NewWriter(0, mpegts.AAC, "", 0)
		for pair := range slices.Chunk(info.Audio.Frames()[:40], 2) {
			frame := slices.Concat(pair[0].Data[:7], c.body(pair[0].Data[7:], pair[1].Data[7:]))
			frame[4], frame[5], frame[6] = byte(len(frame)>>3), byte(len(frame)<<5), frame[6]|1
			if c.checksums {
				frame[1] &^= 1
			}
			w.Audio(mpegts.Frame{PTS: pair[0].PTS, DTS: pair[0].PTS, Data: frame})
		}
		var file mp4.File
		require.NoError(t, file.Add(w.Bytes(), false), name)
		require.Equal(t, frames(t, "a", plain)[:40], frames(t, "a", save(t, &file)), name)
	}
}

func TestALeapThatNothingAnnouncedIsNotFilledWithHoursOfSilence(t *testing.T) {
	var file mp4.File
	for _, offset := range []string{"10", "20000"} {
		data, err := os.ReadFile(segment(t, "160x90", "-output_ts_offset "+offset))
		require.NoError(t, err)
		require.NoError(t, file.Add(data, false))
	}
	text, err := exec.Command("ffprobe", "-v", "error", "-show_entries", "format=duration", "-of", "csv=p=0", save(t, &file)).Output()
	require.NoError(t, err)
	require.Regexp(t, `^2\.`, string(text))
}

func TestAFileKeepsEveryFrameOfACameraWhoseSPSIsCutShort(t *testing.T) {
	t.Parallel()
	whole := segment(t, "160x90", "")
	data, err := os.ReadFile(whole)
	require.NoError(t, err)
	info, err := mpegts.Scan(data)
	require.NoError(t, err)
	want := frames(t, "v", whole)
	for _, missing := range []int{1, 2, 4} {
		video := info.Video.Frames()
		_, sps, _ := h26x.FirstSets(h26x.H264, video[0].Data)
		video[0].Data = bytes.Replace(video[0].Data, sps, sps[:len(sps)-missing], 1)
		var file mp4.File
		require.NoError(t, file.Add(mpegts.Write(mpegts.H264, video, nil), true))
		path := save(t, &file)
		got := frames(t, "v", path)
		require.Equal(t, want, got[max(len(got)-len(want), 0):], "ffmpeg first complains of the SPS, as it does of the camera's")
		saved, err := os.ReadFile(path)
		require.NoError(t, err)
		require.False(t, bytes.Contains(saved, slices.Concat(sps[:len(sps)-missing], []byte{0xff})), "its header has no field that was made up")
	}
}
