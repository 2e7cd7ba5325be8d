package engine

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/proof"
)

// ffmpeg runs one process for all renditions of a source. The process sees the video alone, on an
// even clock. The true timestamps and the audio are put back here, where no build can differ.
type ffmpeg struct {
	path    string
	timeout time.Duration
	// memoryBytes bounds the process's heap, for each rendition and once more for the decoder.
	memoryBytes uint64
	// inspect, if set, sees each process once it has loaded its libraries. An error ends the run.
	inspect func(pid int) error
}

func newFFmpeg() (*ffmpeg, error) {
	path, err := exec.LookPath("ffmpeg")
	if err != nil {
		return nil, fmt.Errorf("this network's engine is ffmpeg; install version 5.1 or later, with libx264: %w", err)
	}
	return &ffmpeg{path: path, timeout: 30 * time.Second, memoryBytes: 1 << 30}, nil
}

// Transcode implements Engine.
func (f *ffmpeg) Transcode(source *validate.Expectation, renditions []Rendition) {
	videos := make([][]byte, len(renditions))
	var failure error
	if len(source.Times) > 0 {
		videos, failure = f.encode(source, renditions)
	}
	for i, r := range renditions {
		if failure != nil {
			r.Done(nil, failure)
		} else {
			r.Done(assemble(source, r.Profile, videos[i]))
		}
	}
}

// encode runs for as long as any of the renditions is wanted.
func (f *ffmpeg) encode(source *validate.Expectation, renditions []Rendition) ([][]byte, error) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), f.timeout, fmt.Errorf("ffmpeg took more than %v", f.timeout))
	defer cancel()
	var abandoned atomic.Int32
	clock := clockOf(source)
	args, limits := strings.Fields(inputFlags), make([]int, len(renditions))
	for i, r := range renditions {
		defer context.AfterFunc(r.Ctx, func() {
			if int(abandoned.Add(1)) == len(renditions) {
				cancel()
			}
		})()
		args = append(args, outputArgs(source, r.Profile, clock, firstOutputFD+i)...)
		limits[i] = source.MaxBytes(r.Profile)
	}
	return f.run(ctx, args, videoOn(source, clock), limits, func(s Starvation) {
		for _, r := range renditions {
			if r.Starved != nil {
				r.Starved(s)
			}
		}
	})
}

// Every flag that touches the bytes is part of the network's rules. Encoder threads would make them vary.
// Without fps, x264 takes its level and its first bit budget from a rate that the source's headers may have wrong.
const (
	inputFlags = `-nostdin -hide_banner -v error -xerror -copyts -filter_threads 1 -threads 1
		-protocol_whitelist pipe -codec_whitelist h264,hevc -max_pixels 17000000 -noautorotate -f mpegts -i pipe:0`
	outputFlags = `-map 0:v:0 -vf trim=start_pts=%d:end_pts=%d,scale=%d:%d:flags=bicubic+accurate_rnd+bitexact,setsar=1
		-pix_fmt yuv420p -fps_mode passthrough -enc_time_base 1:90000
		-c:v libx264 -preset veryfast -threads 1 -bf 0 -b:v %[5]dk -maxrate %[5]dk -bufsize %[6]dk -a53cc 1
		-x264-params scenecut=0:cpu-independent=1:fps=90000/%[8]d -flags +bitexact -fflags +bitexact -map_metadata -1
		-protocol_whitelist pipe -f mpegts pipe:%[7]d`
)

func outputArgs(e *validate.Expectation, profile proof.Profile, clock evenClock, fd int) []string {
	width, height := e.Size(profile)
	from, to := clock.at(e.PreRoll), clock.at(e.PreRoll+len(e.Times))
	return strings.Fields(fmt.Sprintf(outputFlags, from, to, width, height, profile.Kbps, 2*uint64(profile.Kbps), fd, clock))
}

// An evenClock is the ticks between frames. It spares ffmpeg timestamps that wrap, repeat or jitter.
type evenClock int64

func clockOf(e *validate.Expectation) evenClock {
	perSecond := (len(e.Times)*1000 + int(e.DurationMs)/2) / int(e.DurationMs)
	return evenClock(1000 * mpegts.TicksPerMs / min(max(perSecond, 1), 240))
}

func (c evenClock) at(frame int) mpegts.Time {
	return mpegts.Time(c) * mpegts.Time(mpegts.MaxUnits+frame)
}

// videoOn returns the frames that the kept ones may need, timed by their order of display.
func videoOn(e *validate.Expectation, clock evenClock) []byte {
	track := &e.Info.Video
	rank, delay := make([]int, len(e.Shown)), 0
	for shown, unit := range e.Shown {
		rank[unit], delay = shown, max(delay, unit-shown)
	}
	var frames []mpegts.Frame
	for unit := range slices.Max(e.KeptUnits()) + 1 {
		// The leading frames of an open group refer to the group before, and nothing later refers to them.
		if rank[unit] >= min(rank[0], e.PreRoll) {
			frame := track.Frame(unit)
			frame.PTS, frame.DTS = clock.at(rank[unit]), clock.at(unit-delay)
			frames = append(frames, frame)
		}
	}
	return mpegts.Write(track.Codec, frames, nil)
}

// assemble joins the encoded video, if there is any, with the source's timestamps and audio.
func assemble(e *validate.Expectation, profile proof.Profile, encoded []byte) ([]byte, error) {
	var video []mpegts.Frame
	if len(e.Times) > 0 {
		info, err := mpegts.Scan(encoded)
		if video = info.Video.Frames(); err != nil || len(video) != len(e.Times) {
			return nil, fmt.Errorf("%w: %d of its %d frames could be decoded", ErrBadSource, len(video), len(e.Times))
		}
		for i, t := range e.Times {
			video[i].PTS, video[i].DTS = t, t
		}
		video[0].Data = h26x.WithoutUserData(video[0].Data)
	}
	return checked(e, profile, mpegts.Write(mpegts.H264, video, e.Info.Audio.Frames()))
}
