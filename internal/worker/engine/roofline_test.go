package engine_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

// checkedShare of the renditions are made again, each alone: 5% by a worker, and 1% by a referee.
const checkedShare = 0.06

// ladderArgs has one ffmpeg make the default ladder. For the floor it scales in steps, and has the cheapest x264 whose picture was found to be fit to watch.
func ladderArgs(fps int, floor bool) (args string) {
	if floor {
		args = fmt.Sprintf(` -filter_complex scale=-2:720,split[0][a];[a]framestep=%d,split[b][c];[b]scale=-2:480,split[1][d];[c]scale=-2:360[2];[d]scale=-2:240[3]`, fps/30)
	}
	for i, p := range proof.DefaultLadder() {
		step := int(p.FrameStep(uint32(1000 * fps)))
		if floor {
			args += fmt.Sprintf(" -map [%d] -x264-params subme=%d:me=dia:weightp=0:aq-mode=0:rc-lookahead=0:partitions=%s", i, min(i, 1), []string{"i8x8", "p8x8,i8x8"}[i/2])
		} else {
			args += fmt.Sprintf(" -an -vf framestep=%d,scale=-2:%d", step, p.Height)
		}
		args += fmt.Sprintf(" -fps_mode passthrough -c:v libx264 -preset veryfast -threads 1 -bf 0 -b:v %[1]dk -maxrate %[1]dk -bufsize %dk -g %d -sc_threshold 0 -f null -",
			p.Kbps, 2*p.Kbps, 2*fps/step)
	}
	return args
}

// continuously returns the CPU that one ffmpeg takes for each segment, less its start.
func continuously(b *testing.B, segments []*validate.Expectation, before, after string) time.Duration {
	var all []byte
	for _, source := range segments {
		all = append(all, source.Data...)
	}
	run := func(flags string) time.Duration {
		cmd := exec.CommandContext(b.Context(), "ffmpeg", strings.Fields("-v error -filter_threads 1 -filter_complex_threads 1 -threads 1 -probesize 100k "+flags+" -f mpegts -i -"+after)...)
		cmd.Stdin = bytes.NewReader(all)
		output, err := cmd.CombinedOutput()
		assert.NoError(b, err, string(output))
		return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
	return (run(before) - run("-t 0.01")) / time.Duration(len(segments))
}

// chunksOf returns what a gateway would send of a source, but for its end.
func chunksOf(source *validate.Expectation) (chunks []segment.Prefix) {
	stream, sent := segment.New(source.Source.DurationMs, len(source.Data)), 0
	for _, p := range enginetest.Prefixes(source) {
		stream.Append(p.Data[sent:], p.Frames, p.Ms)
		if sent = len(p.Data); len(stream.Snapshot().Data) == sent {
			chunks = append(chunks, p)
		}
	}
	return chunks
}

// asAWorker sends a source at its capture times, or whole if it has no chunks, and returns the CPU of the engine's processes and the wait from its end.
func asAWorker(b *testing.B, e engine.Engine, source *validate.Expectation, chunks []segment.Prefix, profiles ...proof.Profile) (cpu, wait time.Duration) {
	var done sync.WaitGroup
	var renditions []engine.Rendition
	for _, profile := range profiles {
		done.Add(1)
		renditions = append(renditions, engine.Rendition{Ctx: b.Context(), Profile: profile, Done: func(output []byte, err error) {
			assert.NoError(b, err)
			proof.Sum(output)
			done.Done()
		}})
	}
	header, began := source.Source.Header(), time.Now()
	transcoder := e.Start(&header, renditions, func(uint32, [][]byte) {})
	for _, p := range chunks {
		time.Sleep(time.Until(began.Add(time.Duration(p.Ms) * time.Millisecond)))
		transcoder.Write(p)
	}
	if len(chunks) > 0 {
		time.Sleep(time.Until(began.Add(time.Duration(source.Source.DurationMs) * time.Millisecond)))
	}
	ended := time.Now()
	transcoder.Close(source)
	done.Wait()
	return transcoder.Used(), time.Since(ended)
}

func ownCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRoofline holds the CPU of one channel, with this process's share and with checks, against plain ffmpeg and against the floor.
// All run at once, so that a busy machine slows them alike.
func BenchmarkRoofline(b *testing.B) {
	e, err := engine.New(&identity.Network{Engine: engine.FFmpeg})
	require.NoError(b, err)
	for _, format := range formats {
		b.Run(format.Format, func(b *testing.B) {
			segments, ladder := sources(b, format), proof.DefaultLadder()
			_, _, fps := format.Picture()
			var chunks [][]segment.Prefix
			for _, source := range segments {
				chunks = append(chunks, chunksOf(source))
			}
			var plain, floor, ffmpeg, own, checks, waits []time.Duration
			for b.Loop() {
				var others sync.WaitGroup
				others.Go(func() { plain = append(plain, continuously(b, segments, "-re", ladderArgs(fps, false))) })
				others.Go(func() {
					floor = append(floor, continuously(b, segments, engine.ProcessorFlags(), ladderArgs(fps, true)))
				})
				for i, source := range segments {
					before := ownCPU(b)
					cpu, wait := asAWorker(b, e, source, chunks[i], ladder...)
					ffmpeg, own, waits = append(ffmpeg, cpu), append(own, ownCPU(b)-before), append(waits, wait)
				}
				others.Wait()
				alone, before := make([]time.Duration, len(ladder)), ownCPU(b)
				for i, profile := range ladder {
					others.Go(func() { alone[i], _ = asAWorker(b, e, segments[0], chunks[0], profile) })
				}
				others.Wait()
				checks = append(checks, time.Duration(checkedShare*float64(sum(alone)+ownCPU(b)-before)))
			}
			ms := func(all []time.Duration) float64 { return 1000 * sum(all).Seconds() / float64(len(all)) }
			worker := ms(ffmpeg) + ms(own) + ms(checks)
			fmt.Printf("%s: ms of CPU a segment: plain %.0f, floor %.0f, worker %.0f (ffmpeg %.0f, Go %.0f, checks %.0f). %.2f times the floor, %.2f times plain's channels. Waits %.0f ms, and %v at most\n",
				format.Format, ms(plain), ms(floor), worker, ms(ffmpeg), ms(own), ms(checks), worker/ms(floor), ms(plain)/worker, 1000*median(waits), slices.Max(waits).Round(time.Millisecond))
		})
	}
}

func sum(all []time.Duration) (total time.Duration) {
	for _, d := range all {
		total += d
	}
	return total
}
