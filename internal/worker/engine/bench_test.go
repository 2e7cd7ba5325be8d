package engine_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/scenario"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

var footageFile = flag.String("footage", "", "a video file for the benchmarks, in place of the lab's own picture")

const clipSegments = 3

var formats = []scenario.Clip{{Format: "720p30", Kbps: 4000}, {Format: "1080p60", Kbps: 8000}}

// sources returns the segments of the lab's clip in that format.
func sources(b *testing.B, format scenario.Clip) (sources []*validate.Expectation) {
	format.Footage = *footageFile
	dir := b.TempDir()
	plan := &scenario.Scenario{Video: scenario.Video{ClipSegments: clipSegments}, Channels: map[string]scenario.Channels{"": {Encoder: scenario.Encoder{Clip: format}}}}
	require.NoError(b, footage.Make(b.Context(), dir, plan))
	clips, err := footage.Load(dir, plan)
	require.NoError(b, err)
	_, _, fps := format.Picture()
	for i := range uint64(clipSegments) {
		data := footage.Whole(footage.Stream{Clip: clips[format]}.Segment(i))
		info, err := mpegts.Scan(data)
		require.NoError(b, err)
		var meter segment.ShareMeter
		for _, frame := range info.Video.Frames() {
			meter.Add(frame.Data, frame.Key, int64(1000*mpegts.TicksPerMs/fps))
		}
		source, err := engine.Expect(engine.FFmpeg, &proof.Source{DurationMs: 2000, Frames: uint32(2 * fps), KeyframeShare: meter.Percent()}, data)
		require.NoError(b, err)
		sources = append(sources, source)
	}
	return sources
}

// plainly has ffmpeg alone make renditions, with lookahead and a keyframe every two seconds.
func plainly(b *testing.B, data []byte, format scenario.Clip, profiles ...proof.Profile) (wall, cpu time.Duration) {
	_, _, fps := format.Picture()
	args := "-filter_threads 1 -threads 1 -i pipe:0"
	for _, p := range profiles {
		step := int(p.FrameStep(uint32(1000 * fps)))
		args += fmt.Sprintf(` -an -vf framestep=%[5]d,scale=-2:%[1]d -fps_mode passthrough -c:v libx264 -preset veryfast -threads 1 -bf 0
			-b:v %[2]dk -maxrate %[2]dk -bufsize %[3]dk -g %[4]d -sc_threshold 0 -f null -`, p.Height, p.Kbps, 2*p.Kbps, 2*fps/step, step)
	}
	cmd, began := footage.Command(b.Context(), data, strings.Fields(args)...), time.Now()
	require.NoError(b, cmd.Run())
	return time.Since(began), cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
}

// live sends a source's frames at their capture times, in the chunks of a Stream. It returns the wait from the last.
func live(b *testing.B, design engine.Design, source *validate.Expectation) (wait, cpu time.Duration) {
	header, ladder, prefixes := source.Source.Header(), proof.DefaultLadder(), enginetest.Prefixes(source)
	var done sync.WaitGroup
	var parts []engine.Transcoder
	for _, count := range design.Starts {
		var renditions []engine.Rendition
		for _, profile := range ladder[:count] {
			done.Add(1)
			renditions = append(renditions, engine.Rendition{Ctx: b.Context(), Profile: profile, Done: func(_ []byte, err error) {
				assert.NoError(b, err)
				done.Done()
			}})
		}
		parts, ladder = append(parts, design.Engine.Start(&header, renditions, func(uint32, [][]byte) {})), ladder[count:]
	}
	stream, sent, began := segment.New(header.NominalMs, len(source.Data)), 0, time.Now()
	var scanner mpegts.Scanner
	awaitCapture := func(data []byte) {
		info, err := scanner.Extend(data)
		require.NoError(b, err)
		time.Sleep(time.Until(began.Add(time.Duration(len(info.Video.Units)-1) * 2 * time.Second / time.Duration(len(source.Times)))))
	}
	for _, p := range prefixes {
		awaitCapture(p.Data)
		stream.Append(p.Data[sent:], p.Frames, p.Ms)
		sent = len(p.Data)
		for _, part := range parts {
			part.Write(stream.Snapshot().Prefix)
		}
	}
	awaitCapture(source.Data)
	ended := time.Now()
	for _, part := range parts {
		part.Close(source)
	}
	done.Wait()
	wait = time.Since(ended)
	for _, part := range parts {
		cpu += part.Used()
	}
	return wait, cpu
}

func median(values []time.Duration) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2].Seconds()
}

// BenchmarkWait times the default ladder. The designs take turns with ffmpeg alone, so that a busy machine slows all alike.
func BenchmarkWait(b *testing.B) {
	for _, format := range formats {
		b.Run(format.Format, func(b *testing.B) {
			segments, designs, ladder := sources(b, format), engine.Designs(b), proof.DefaultLadder()
			var all []byte
			for _, source := range segments {
				all = append(all, source.Data...)
			}
			var tops, ladders []time.Duration
			waits, cpus := make([][]time.Duration, len(designs)), make([][]time.Duration, len(designs))
			for b.Loop() {
				source := segments[len(tops)%len(segments)]
				top, _ := plainly(b, source.Data, format, ladder[0])
				_, continuous := plainly(b, all, format, ladder...)
				tops, ladders = append(tops, top), append(ladders, continuous/clipSegments)
				for i, design := range designs {
					wait, cpu := live(b, design, source)
					waits[i], cpus[i] = append(waits[i], wait), append(cpus[i], cpu)
				}
			}
			b.Logf("ffmpeg alone: the top rendition of a segment takes %.2f s, and a continuous ladder %.2f CPU-s for each", median(tops), median(ladders))
			for i, design := range designs {
				b.Logf("%-22s wait %4.0f ms (%.2f of that), %.2f CPU-s (%3.0f%% as efficient)", design.Name,
					1000*median(waits[i]), median(waits[i])/median(tops), median(cpus[i]), 100*median(ladders)/median(cpus[i]))
			}
		})
	}
}
