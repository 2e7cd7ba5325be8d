// Package samples makes, with ffmpeg, small streams of the kinds that real encoders send. It is for tests.
package samples

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// A Sample is a stream, and what a playlist of it must hold.
type Sample struct {
	// Name ends in .flv for RTMP, and in .ts for the other protocols.
	Name                              string
	Frames, Segments, Discontinuities int
	// Captions says that every frame has one.
	Captions bool
	// parts are ffmpeg's arguments for files that are joined end to end.
	parts []string
}

const (
	wide    = "-f lavfi -i testsrc2=s=320x180:r=30 "
	upright = "-f lavfi -i testsrc2=s=180x320:r=30 "
	tone    = "-f lavfi -i sine=f=440:r=48000 "
	x264    = " -c:v libx264 -preset veryfast -pix_fmt yuv420p -sc_threshold 0 -c:a aac "
	x265    = " -c:v libx265 -preset ultrafast -c:a aac -x265-params log-level=error:pools=1:"
	both    = wide + tone + x264
)

func of(name string, frames, segments, discontinuities int, parts ...string) Sample {
	return Sample{Name: name, Frames: frames, Segments: segments, Discontinuities: discontinuities, parts: parts}
}

// All has several streams of each kind.
var All = []Sample{
	// Keyframes far apart or uneven.
	of("long-gop.flv", 600, 10, 0, both+"-t 20 -g 250"),
	of("ten-second-gop.ts", 360, 6, 0, both+"-t 12 -g 300 -bf 0"),
	of("uneven-gop.flv", 360, 6, 0, both+"-t 12 -g 999 -force_key_frames 0,0.3,3.1,3.4,9.7"),
	of("ntsc.flv", 240, 4, 0, "-f lavfi -i testsrc2=s=320x180:r=30000/1001 "+tone+x264+"-t 8 -g 60"),
	of("short-end.flv", 128, 3, 0, both+"-t 4.25 -g 60"),

	// Frames out of display order.
	of("b-frames.flv", 240, 4, 0, both+"-t 8 -g 60 -bf 8 -x264-params b-adapt=0"),
	of("b-frames-long-gop.ts", 240, 4, 0, both+"-t 8 -g 250 -bf 16 -x264-params b-adapt=0"),
	of("open-gop.flv", 240, 4, 0, both+"-t 8 -g 60 -bf 3 -x264-params b-adapt=0:open-gop=1"),
	of("slides.flv", 12, 6, 0, "-f lavfi -i testsrc2=s=320x180:r=1 "+x264+"-t 12 -g 10 -bf 3 -x264-params b-adapt=0"),

	// Timestamps that outgrow their field: 24 bits in RTMP, and 33 in MPEG-TS.
	of("hour-five.flv", 360, 6, 0, both+"-t 12 -g 60 -output_ts_offset 16772"),
	of("day-two.ts", 240, 4, 1, both+"-t 8 -g 150 -output_ts_offset 95439"),

	// Tracks that are missing, start late or stop.
	of("video-only.flv", 240, 4, 0, wide+x264+"-t 8 -g 60"),
	of("audio-only.flv", 0, 5, 0, "-f lavfi -i sine=f=440:r=44100 -t 8 -c:a aac"),
	of("audio-only.ts", 0, 3, 0, tone+"-t 5 -c:a aac"),
	of("late-audio.flv", 240, 4, 0, wide+"-itsoffset 3 "+tone+x264+"-t 8 -g 60"),
	of("audio-stops.flv", 240, 4, 0, wide+"-t 3 "+tone+x264+"-t 8 -g 60"),
	of("late-video.flv", 150, 4, 0, "-itsoffset 3 -t 5 "+wide+"-t 7.9 "+tone+x264+"-g 60 -fps_mode passthrough"),

	// Other codecs and profiles.
	of("hevc.ts", 120, 2, 0, wide+tone+"-t 4"+x265+"keyint=60"),
	of("hevc-long-gop.ts", 240, 4, 0, wide+tone+"-t 8"+x265+"keyint=100"),
	of("ten-bit.ts", 120, 2, 0, both+"-t 4 -g 60 -pix_fmt yuv422p10le"),
	of("interlaced.ts", 120, 2, 0, both+"-t 4 -g 60 -flags +ildct+ilme"),
	{Name: "captions.ts", Frames: 180, Segments: 3, Captions: true, parts: []string{both + "-t 6 -g 100"}},

	// The picture or the sound changes shape.
	of("turned-phone.ts", 240, 4, 1, wide+x264+"-t 4 -g 60 -bf 0", upright+x264+"-t 4 -g 60 -bf 0 -output_ts_offset 4"),
	of("turned-mid-segment.ts", 180, 4, 1, both+"-t 3 -g 60", upright+tone+x264+"-t 3 -g 60 -output_ts_offset 3.07"),
	of("sdr-to-pq.ts", 120, 2, 1, wide+x264+"-t 2 -g 60 -bf 0", wide+x264+"-t 2 -g 60 -bf 0 -x264-params transfer=smpte2084 -output_ts_offset 2"),
	of("codec-change.ts", 120, 2, 1, both+"-t 2 -g 60", wide+tone+"-t 2 -output_ts_offset 2.07"+x265+"keyint=60"),
	of("sample-rate-change.ts", 240, 4, 1, both+"-t 4 -g 60", both+"-t 4 -g 60 -ar 44100 -output_ts_offset 4.07"),

	// Timestamps that jump.
	of("clock-restart.ts", 240, 4, 1, wide+x264+"-t 4 -g 60 -bf 0", wide+x264+"-t 4 -g 60 -bf 0"),
	of("clock-restart-with-audio.ts", 180, 4, 1, both+"-t 3 -g 60", both+"-t 3 -g 60"),
	of("clock-leap.ts", 240, 4, 1, both+"-t 4 -g 250", both+"-t 4 -g 250 -output_ts_offset 3600"),
	of("audio-clock-restart.ts", 0, 4, 1, tone+"-t 3 -c:a aac", tone+"-t 3 -c:a aac"),
}

// Named returns one of All.
func Named(name string) Sample {
	return All[slices.IndexFunc(All, func(s Sample) bool { return s.Name == name })]
}

// RTMP reports whether the sample is sent by RTMP.
func (s Sample) RTMP() bool { return strings.HasSuffix(s.Name, ".flv") }

// Make writes the sample. It returns its path, and those of its parts, each of which a plain decoder can read.
func (s Sample) Make(t testing.TB) (path string, parts []string) {
	t.Helper()
	var joined []byte
	for _, arguments := range s.parts {
		part := Encode(t, s.Name, arguments)
		data, err := os.ReadFile(part)
		require.NoError(t, err)
		joined, parts = append(joined, data...), append(parts, part)
	}
	if s.Captions {
		joined = captioned(t, joined)
	}
	path = filepath.Join(t.TempDir(), s.Name)
	require.NoError(t, os.WriteFile(path, joined, 0o600))
	return path, parts
}

// Encode runs ffmpeg with the arguments, and returns the path of its output.
func Encode(t testing.TB, name, arguments string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	FFmpeg(t, append(strings.Fields(arguments), "-threads", "1", path)...)
	return path
}

// FFmpeg runs ffmpeg, which must succeed, and returns its output.
func FFmpeg(t testing.TB, arguments ...string) []byte {
	t.Helper()
	return run(t, "ffmpeg", append([]string{"-v", "error", "-nostdin"}, arguments...)...)
}

func run(t testing.TB, program string, arguments ...string) []byte {
	t.Helper()
	tier.System(t)
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, arguments...)
	cmd.Stderr = &complaints
	output, err := cmd.Output()
	require.NoError(t, err, "%s: %s", cmd, &complaints)
	return output
}

// A Frame is a picture or a block of sound that ffprobe decoded.
type Frame struct {
	Kind          string `json:"media_type"`
	Width, Height int
	Time          Seconds `json:"pts_time"`
}

// Seconds is a timestamp.
type Seconds float64

// UnmarshalText reads the number that ffprobe puts in a string.
func (s *Seconds) UnmarshalText(text []byte) error {
	value, err := strconv.ParseFloat(string(text), 64)
	*s = Seconds(value)
	return err
}

// Decode returns the frames of the files, in display order.
func Decode(t testing.TB, paths ...string) (video, audio []Frame) {
	t.Helper()
	for _, path := range paths {
		var probed struct{ Frames []Frame }
		output := run(t, "ffprobe", "-v", "error", "-show_entries", "frame=media_type,width,height,pts_time", "-of", "json", path)
		require.NoError(t, json.Unmarshal(output, &probed))
		for _, frame := range probed.Frames {
			if frame.Kind == "video" {
				video = append(video, frame)
			} else {
				audio = append(audio, frame)
			}
		}
	}
	return video, audio
}

// CaptionMark starts the captions in a frame (ATSC A/53).
const CaptionMark = "GA94\x03"

// captioned puts two characters of CEA-608 in every frame.
func captioned(t testing.TB, stream []byte) []byte {
	info, err := mpegts.Scan(stream)
	require.NoError(t, err)
	video := info.Video.Frames()
	for i := range video {
		// The message goes before the frame's only slice, which is its last unit.
		at := bytes.LastIndex(video[i].Data, []byte{0, 0, 1})
		message := fmt.Appendf(nil, "\x00\x00\x01\x06\x04\x0e\xb5\x00\x31%s\x41\xff\xfc\xc8\xe9\xff\x80", CaptionMark)
		video[i].Data = slices.Insert(video[i].Data, at, message...)
	}
	return mpegts.Write(mpegts.H264, video, info.Audio.Frames())
}
