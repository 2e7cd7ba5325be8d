package engine

import (
	"context"
	"embed"
	"fmt"
	"io/fs"
	"path"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

//go:generate sh -c "cd awkward && ./make-sources.sh"
//go:embed awkward/*.mpegts
var awkward embed.FS

// A sample is a source of the self-test. It is made into one rendition of its own size, and one that is scaled.
type sample struct {
	name                        string
	data                        []byte
	durationMs, preRoll, frames uint32
	height                      uint16
}

func clipSample() sample { return sample{"clip", clip.Segment(0), clip.SegmentMs, 15, 30, 360} }

func builtinSamples() []sample {
	noise, frames := filler.Source(1, 0, 8192, 200)
	return []sample{clipSample(), {"filler", noise, 200, 0, frames, 360}}
}

func ffmpegSamples() []sample {
	samples := []sample{clipSample()}
	files, _ := fs.Glob(awkward, "awkward/*") // They are part of the program.
	for _, file := range files {
		data, _ := awkward.ReadFile(file)
		samples = append(samples, sample{strings.TrimSuffix(path.Base(file), ".mpegts"), data, 200, 0, 6, 96})
	}
	return samples
}

// selfTest returns a hash of what an engine of that kind makes of each sample.
func selfTest(ctx context.Context, kind string, engine Engine, samples []sample) ([]proof.Hash, error) {
	hashes := make([]proof.Hash, len(samples))
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(min(runtime.GOMAXPROCS(0), 4))
	for i, s := range samples {
		runs.Go(func() (err error) {
			if hashes[i], err = s.transcode(ctx, kind, engine); err != nil {
				return fmt.Errorf("the %s engine failed its self-test, on the source %q: %w", kind, s.name, err)
			}
			return nil
		})
	}
	return hashes, runs.Wait()
}

func (s sample) transcode(ctx context.Context, kind string, engine Engine) (proof.Hash, error) {
	source, err := Expect(kind, &proof.Source{Hash: proof.Sum(s.data), DurationMs: s.durationMs, LeadIn: s.preRoll, Frames: s.frames}, s.data)
	if err != nil {
		return proof.Hash{}, err
	}
	outputs, err := runAll(ctx, engine, source,
		proof.Profile{Name: "whole", Height: s.height, Kbps: 700}, proof.Profile{Name: "scaled", Height: s.height * 2 / 3, Kbps: 100})
	return proof.Sum(slices.Concat(outputs...)), err
}
