package engine

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/turns"
	"github.com/tombola-live/tombola/proof"
)

var found = sync.OnceValues(findInstallation)

// installed returns an engine of its own, which takes any program for its ffmpeg.
func installed(t testing.TB) *ffmpeg {
	tier.System(t)
	in, err := found()
	require.NoError(t, err)
	engine := in.ffmpeg
	engine.inspect, engine.turns = nil, turns.New(float64(runtime.GOMAXPROCS(0)))
	return &engine
}

func command(t testing.TB, input []byte, args string) []byte {
	t.Helper()
	tier.System(t)
	var log bytes.Buffer
	cmd := exec.Command("ffmpeg", strings.Fields("-v error "+args)...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &log
	output, err := cmd.Output()
	require.NoError(t, err, log.String())
	require.Empty(t, log.String())
	return output
}

// generate encodes a tone, and a grey picture whose brightness tells each frame's number.
func generate(t testing.TB, options string) []byte {
	t.Helper()
	return command(t, nil, "-f lavfi -i color=s=16x16:r=30,geq=lum=20+3*mod(N\\,70):cb=128:cr=128,scale=320:180,setsar=1 -f lavfi -i sine=r=44100 -c:a aac -threads 1 "+options+" -f mpegts -")
}

// requireFrames decodes a rendition, and demands exactly these frames of generate's.
func requireFrames(t *testing.T, output []byte, first, count int) {
	t.Helper()
	pictures := command(t, output, "-f mpegts -i - -map 0:v -fps_mode passthrough -s 2x2 -pix_fmt yuv420p -f rawvideo -")
	require.Len(t, pictures, 6*count)
	for i := range count {
		require.InDelta(t, 20+3*((first+i)%70), pictures[6*i], 1.1, "frame %d", i)
	}
}

func TestEachKindOfSource(t *testing.T) {
	const x264, x265 = "-c:v libx264 -crf 10 -sc_threshold 0 ", "-c:v libx265 -preset ultrafast -x265-params log-level=none:crf=10:scenecut=0"
	for _, c := range []struct {
		name, options   string
		preRoll, frames uint32
		width, height   uint16
	}{
		{"plain", x264 + "-t 2 -bf 0", 0, 60, 214, 120},
		{"long group", x264 + "-t 10 -g 300", 240, 60, 214, 120},
		{"B-frames cut anywhere", x264 + "-t 2 -bf 8 -x264-params b-adapt=0", 13, 29, 214, 120},
		{"one frame", x264 + "-t 0.03", 0, 1, 214, 120},
		{"timestamps that wrap", x264 + "-t 2 -output_ts_offset 95441.3", 5, 55, 214, 120},
		{"video only", x264 + "-t 2 -an", 0, 60, 214, 120},
		{"HEVC", x265 + " -t 2", 7, 50, 214, 120},
		{"ten bits", x265 + " -t 1 -pix_fmt yuv420p10le", 0, 30, 214, 120},
		{"upright", x264 + "-t 1 -vf transpose", 0, 30, 120, 214},
		{"small", x264 + "-t 1 -s 96x54", 0, 30, 96, 54},
		{"odd sides", x264 + "-t 1 -vf scale=101:57,setsar=1 -pix_fmt yuv444p", 0, 30, 100, 56},
		{"wide pixels", x264 + "-t 1 -vf scale=240:180,setsar=4/3", 0, 30, 214, 120},
		{"interlaced", x264 + "-t 1 -flags +ildct+ilme", 0, 30, 214, 120},
		{"a keyframe in the middle", x264 + "-t 2 -g 20", 0, 60, 214, 120},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			data := generate(t, c.options)
			e := expect(t, FFmpeg, data, c.preRoll, c.frames)
			output := run(t, installed(t), e, small)
			shape, err := e.Check(small, output)
			require.NoError(t, err)
			require.Equal(t, [2]uint16{c.width, c.height}, [2]uint16{shape.Width, shape.Height})
			require.Equal(t, c.name != "video only", strings.Contains(shape.Codecs, "mp4a.40.2"))
			require.Equal(t, scan(t, data).Audio.Frames(), scan(t, output).Audio.Frames())
			requireFrames(t, output, int(c.preRoll), int(c.frames))

			copied := run(t, builtin{}, expect(t, Builtin, data, c.preRoll, c.frames), small)
			require.Len(t, scan(t, copied).Video.Units, int(c.frames))
		})
	}
}

// Some encoders put their clock's rate where H.264 has the frame rate.
func TestTheRateThatASourceClaimsChangesNothing(t *testing.T) {
	t.Parallel()
	for _, frames := range []uint32{1, 30} {
		var outputs [][]byte
		for _, ticks := range []string{"60", "10", "180000"} {
			data := generate(t, "-t 1 -c:v libx264 -bf 0 -bsf:v h264_metadata=tick_rate="+ticks)
			outputs = append(outputs, run(t, installed(t), expect(t, FFmpeg, data, 0, frames), small))
		}
		require.Equal(t, [][]byte{outputs[0], outputs[0]}, outputs[1:], "%d frames", frames)
	}
}

func TestOpenGroups(t *testing.T) {
	for name, options := range map[string]string{
		"H.264": "-c:v libx264 -crf 10 -x264-params open-gop=1:keyint=30:bframes=3:b-adapt=0:scenecut=0",
		"HEVC":  "-c:v libx265 -x265-params log-level=none:crf=10:keyint=30:bframes=3:b-adapt=0:scenecut=0:repeat-headers=1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			track := scan(t, generate(t, "-t 3 -an "+options)).Video
			video := track.Frames()
			video = video[1+slices.IndexFunc(video[1:], func(f mpegts.Frame) bool { return f.Key }):]
			decodable := slices.DeleteFunc(slices.Clone(video), func(f mpegts.Frame) bool { return f.PTS < video[0].PTS })
			require.Less(t, len(decodable), len(video))
			for _, frames := range [][]mpegts.Frame{video, decodable} {
				e := expect(t, FFmpeg, mpegts.Write(track.Codec, frames, nil), uint32(len(frames)-len(decodable)), 60)
				requireFrames(t, run(t, installed(t), e, small), 30, 60)
			}
		})
	}
}

// A stream may end at any frame, and so while the decoder still holds some from just after an open group's keyframe.
func TestAnOpenGroupThatEndsSoonAfterItsKeyframe(t *testing.T) {
	track := scan(t, generate(t, "-t 2 -an -c:v libx264 -preset veryfast -crf 10 -x264-params open-gop=1:keyint=37:bframes=5:b-adapt=0:scenecut=0:ref=1")).Video
	video := track.Frames()
	video = video[1+slices.IndexFunc(video[1:], func(f mpegts.Frame) bool { return f.Key }):]
	video = slices.DeleteFunc(slices.Clone(video), func(f mpegts.Frame) bool { return f.PTS < video[0].PTS })
	for n := 1; n <= 10; n++ {
		t.Run(strconv.Itoa(n), func(t *testing.T) {
			t.Parallel()
			last := slices.MaxFunc(video[:n], func(a, b mpegts.Frame) int { return int(a.PTS.Sub(b.PTS)) })
			e := expect(t, FFmpeg, mpegts.Write(track.Codec, video[:n], nil), uint32(n-1), 1)
			requireFrames(t, run(t, installed(t), e, small), 37+int(last.PTS.Sub(video[0].PTS)/3000), 1)
		})
	}
}

func TestUnevenAndRepeatedTimestamps(t *testing.T) {
	video := scan(t, generate(t, "-t 1 -an -c:v libx264 -crf 10 -bf 0")).Video.Frames()
	for i := range video {
		video[i].PTS = mpegts.Time(i / 2 * (i / 2) * 900)
		video[i].DTS = video[i].PTS
	}
	output := scan(t, run(t, installed(t), expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 0, 30), small))
	for i, unit := range output.Video.Units {
		require.Equal(t, video[i].PTS, unit.PTS)
	}
}

func TestAudioOnly(t *testing.T) {
	data := generate(t, "-t 2 -vn")
	for name, engine := range map[string]Engine{Builtin: builtin{}, FFmpeg: installed(t)} {
		e := expect(t, name, data, 0, 0)
		output := run(t, engine, e, small)
		shape, err := e.Check(small, output)
		require.NoError(t, err)
		require.Equal(t, validate.Shape{Codecs: "mp4a.40.2"}, shape)
		require.Equal(t, command(t, data, "-i - -f md5 -"), command(t, output, "-i - -f md5 -"))
	}
}

func TestNoiseStaysWithinTheSizeBound(t *testing.T) {
	data := command(t, nil, "-f lavfi -i color=s=640x360:r=30,noise=alls=100:allf=t -t 1 -c:v libx264 -preset ultrafast -qp 30 -f mpegts -")
	for _, kbps := range []uint32{1, 50, 20_000} {
		run(t, installed(t), expect(t, FFmpeg, data, 0, 30), proof.Profile{Height: 360, Kbps: kbps})
	}
}

func TestCaptionsSurvive(t *testing.T) {
	caption := func(i int) []byte { return []byte{'G', 'A', '9', '4', 3, 0x41, 0, 0xfc, 0x80 + byte(i), 0xc1, 0xff} }
	video := scan(t, generate(t, "-t 1 -an -c:v libx264 -bf 0")).Video.Frames()
	for i := range video {
		const delimiterBytes = 6
		message := slices.Concat([]byte{0, 0, 1, 6, 4, 14, 0xb5, 0, 0x31}, caption(i), []byte{0x80})
		video[i].Data = slices.Insert(video[i].Data, delimiterBytes, message...)
	}
	output := run(t, installed(t), expect(t, FFmpeg, mpegts.Write(mpegts.H264, video, nil), 10, 20), small)
	for i, frame := range scan(t, output).Video.Frames() {
		require.True(t, bytes.Contains(frame.Data, caption(10+i)), "frame %d", i)
		require.NotContains(t, string(frame.Data), "x264")
	}
}

func TestSameBytesTogetherAndApart(t *testing.T) {
	t.Parallel()
	e, ladder := expect(t, FFmpeg, clip.Segment(2), 10, 45), []proof.Profile{proof.DefaultLadder()[2], proof.DefaultLadder()[3], small}
	outputs, err := runAll(t.Context(), installed(t), e, ladder...)
	require.NoError(t, err)
	for i, together := range outputs {
		require.Equal(t, proof.Sum(together), proof.Sum(run(t, installed(t), e, ladder[i])))
	}
}

func TestSameBytesWithoutVectorInstructions(t *testing.T) {
	t.Parallel()
	e, plain := expect(t, FFmpeg, clip.Segment(2), 0, 60), installed(t)
	plain.path = script(t, `for a; do shift; set -- "$@" "${a/scenecut=0/scenecut=0:asm=0}"; done; exec `+plain.path+` -cpuflags 0 "$@"`)
	require.Equal(t, proof.Sum(run(t, installed(t), e, small)), proof.Sum(run(t, plain, e, small)))
}

// Each step hides one more instruction set from ffmpeg and from x264, as an older processor would. The renditions have each kind of search.
func TestSameBytesWithEachInstructionSetHidden(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("it names the instruction sets of x86")
	}
	t.Parallel()
	data := command(t, nil, "-f lavfi -i testsrc2=s=960x540:r=30,noise=c0s=8:c0f=t -frames 6 -c:v libx264 -preset veryfast -f mpegts -")
	source, err := Expect(FFmpeg, &proof.Source{DurationMs: 200, Frames: 6, KeyframeShare: 10}, data)
	require.NoError(t, err)
	ladder, hidden := proof.DefaultLadder()[1:], ""
	want, err := runAll(t.Context(), installed(t), source, ladder...)
	require.NoError(t, err)
	for _, step := range []struct {
		hide, left string
		has        bool
	}{
		{"-avx512", "AVX2", cpu.X86.HasAVX2}, {"-avx2-fma3-bmi2", "AVX", cpu.X86.HasAVX}, {"-avx", "SSE4.2", cpu.X86.HasSSE42},
		{"-sse4.2-sse4.1", "SSSE3", cpu.X86.HasSSSE3}, {"-ssse3-sse3", "SSE2", true},
	} {
		if hidden += step.hide; !step.has {
			continue
		}
		older := installed(t)
		older.path = script(t, `for a; do shift; set -- "$@" "${a/scenecut=0/scenecut=0:asm=`+step.left+`}"; done; exec `+older.path+` -cpuflags `+hidden+` "$@"`)
		got, err := runAll(t.Context(), older, source, ladder...)
		require.NoError(t, err)
		require.Equal(t, proof.Sum(slices.Concat(want...)), proof.Sum(slices.Concat(got...)), "with %s at most", step.left)
	}
}

func TestOneCancelledRenditionSparesTheOthers(t *testing.T) {
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	done := make(chan error)
	StartWhole(installed(t), expect(t, FFmpeg, clip.Segment(0), 0, 10), []Rendition{
		{Ctx: cancelled, Profile: small, Done: func([]byte, error) {}},
		{Ctx: t.Context(), Profile: small, Done: func(_ []byte, err error) { done <- err }},
	})
	require.NoError(t, <-done)
}

// script writes a stand-in for ffmpeg, or a wrapper around it.
func script(t *testing.T, body string) string {
	tier.System(t)
	path := filepath.Join(t.TempDir(), "ffmpeg")
	// A process that another test forks meanwhile would keep the file open for writing, and so not runnable.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(path, []byte("#!/usr/bin/env bash\n"+body+"\n"), 0o700))
	return path
}
