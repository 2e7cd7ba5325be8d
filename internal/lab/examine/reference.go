package examine

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/proof"
)

// The yardstick is ffmpeg as anyone would run it, with the engine's preset and frame rates, and one thread for each stream.
// It does not go through the engine, so that it stays put when the engine changes.
const (
	referenceInput  = `-filter_threads 1 -threads 1 -f mpegts -i pipe:0`
	referenceOutput = `-map 0 -vf framestep=%[5]d,scale=-2:min(ih\,%[1]d) -fps_mode passthrough -c:a copy -c:v libx264 -preset veryfast -threads 1 -bf 0
		-b:v %[2]dk -maxrate %[2]dk -bufsize %[3]dk -g %[4]d -sc_threshold 0 -f null -`
	// wholeRuns is how many segments each median is taken over.
	wholeRuns = 5
)

// Cores are the workers'.
type Cores struct {
	Count int
	// Names has their numbers, and Launcher goes before a command that is to run on them. Both are empty if they are the whole machine.
	Names, Launcher []string
}

// Measure times ffmpeg alone on a clip. Whole segments are made on cores that are mostly idle, which gives the floor.
func Measure(ctx context.Context, cores Cores, name scenario.Clip, clip *footage.Clip) (*record.Reference, error) {
	stream, ladder := footage.Stream{Clip: clip}, proof.DefaultLadder()
	segment := func(i int) []byte { return footage.Whole(stream.Segment(uint64(i))) }
	r, few := &record.Reference{Clip: name.Name(), Cores: uint32(cores.Count)}, max(1, cores.Count/3)
	var err error
	if r.Top, _, err = cores.each(ctx, name, wholeRuns, few, ladder[:1], segment); err != nil {
		return nil, err
	}
	if r.Ladder, r.LadderCPU, err = cores.each(ctx, name, wholeRuns, few, ladder, segment); err != nil {
		return nil, err
	}
	r.ContinuousCPU, err = Continuous(ctx, cores, name, clip)
	return r, err
}

// Continuous returns the CPU that one continuous ladder takes for a second of a clip, as fast as it can go. It runs one on every core,
// since cores that share a cache or a socket slow each other.
func Continuous(ctx context.Context, cores Cores, name scenario.Clip, clip *footage.Clip) (time.Duration, error) {
	loop, segments := footage.Stream{Clip: clip}.Loop()
	_, cpu, err := cores.each(ctx, name, cores.Count, cores.Count, proof.DefaultLadder(), func(int) []byte { return loop })
	return cpu / (time.Duration(segments) * scenario.VideoPeriod / time.Second), err
}

func plainArgs(name scenario.Clip, profiles []proof.Profile) []string {
	_, _, fps := name.Picture()
	args := strings.Fields(referenceInput)
	for _, p := range profiles {
		step := int(p.FrameStep(uint32(1000 * fps)))
		args = append(args, strings.Fields(fmt.Sprintf(referenceOutput, p.Height, p.Kbps, 2*p.Kbps, fps*int(scenario.VideoPeriod.Seconds())/step, step))...)
	}
	return args
}

// each returns the median time, and the median CPU time, of several runs.
func (c Cores) each(
	ctx context.Context, name scenario.Clip, runs, atOnce int, profiles []proof.Profile, input func(i int) []byte,
) (wall, cpu time.Duration, err error) {
	args := plainArgs(name, profiles)
	walls, cpus := make([]time.Duration, runs), make([]time.Duration, runs)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range runs {
		group.Go(func() (err error) {
			walls[i], cpus[i], err = c.time(ctx, footage.Command(ctx, input(i), args...))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, 0, fmt.Errorf("measure ffmpeg on %s: %w", name.Format, err)
	}
	return median(walls), median(cpus), nil
}

func (c Cores) time(ctx context.Context, ffmpeg *exec.Cmd) (wall, cpu time.Duration, err error) {
	args := slices.Concat(c.Launcher, ffmpeg.Args)
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Stdin = ffmpeg.Stdin
	began := time.Now()
	if output, err := cmd.CombinedOutput(); err != nil {
		return 0, 0, fmt.Errorf("%w: %s", err, output)
	}
	return time.Since(began), cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(), nil
}

func median(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2]
}
