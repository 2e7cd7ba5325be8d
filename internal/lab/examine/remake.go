package examine

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/tombola-live/tombola/internal/lab/footage"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// Pictures are compared as small grey thumbnails, which even the lowest rendition renders well.
const (
	thumbnails     = `-threads 1 -filter_threads 1 -f mpegts -i pipe:0 -map 0:a? -f null - -map 0:v -vf scale=64:36:flags=area,format=gray -fps_mode passthrough -f rawvideo pipe:1`
	thumbnailBytes = 64 * 36
	// minPSNR, in dB, lies between a rendition's worst picture and the likeness of two neighbouring pictures of grain.
	minPSNR = 32
)

// remake makes a source's outputs again, one at a time. The workers' engine does that, so it also decodes them
// with plain ffmpeg: an engine that is wrong everywhere in the same way passes every comparison of hashes.
func (x *examiner) remake(ctx context.Context, statement *proof.Source) ([]record.Output, error) {
	data, err := os.ReadFile(record.SourceFile(x.Dir, statement.Hash))
	if err != nil {
		return nil, err
	}
	source, unreadable := engine.Expect(engine.FFmpeg, statement, data)
	pictures, undecodable := footage.FFmpeg(ctx, data, strings.Fields(thumbnails)...)
	outputs := make([]record.Output, len(proof.DefaultLadder()))
	for i, profile := range proof.DefaultLadder() {
		defect := errors.Join(unreadable, undecodable)
		if defect == nil {
			output, err := engine.Run(ctx, x.Engine, source, profile)
			if err != nil && !errors.Is(err, engine.ErrBadSource) {
				return nil, fmt.Errorf("make %s position %d again: %w", statement.Channel, statement.Position, err)
			}
			if defect = err; err == nil {
				outputs[i].Hash, defect = proof.Sum(output), plays(ctx, output, thumbnailsOf(source, profile, pictures))
			}
		}
		if defect != nil {
			outputs[i].Defect = defect.Error()
		}
	}
	return outputs, ctx.Err()
}

// thumbnailsOf returns those of a source's thumbnails that a rendition must show.
func thumbnailsOf(source *validate.Expectation, profile proof.Profile, all []byte) (own []byte) {
	for _, unit := range source.Frames(profile) {
		if at := slices.Index(source.Shown, unit) * thumbnailBytes; at < len(all) {
			own = append(own, all[at:at+thumbnailBytes]...)
		}
	}
	return own
}

// plays decodes an output, and holds each of its pictures against the source's thumbnails.
func plays(ctx context.Context, output, want []byte) error {
	got, err := footage.FFmpeg(ctx, output, strings.Fields(thumbnails)...)
	if err != nil {
		return err
	}
	if len(got) != len(want) {
		return fmt.Errorf("it has %d pictures, and its source %d", len(got)/thumbnailBytes, len(want)/thumbnailBytes)
	}
	for at := 0; at < len(got); at += thumbnailBytes {
		squares := 0
		for i := at; i < at+thumbnailBytes; i++ {
			d := int(got[i]) - int(want[i])
			squares += d * d
		}
		if psnr := 10 * math.Log10(255*255*thumbnailBytes/float64(squares)); psnr < minPSNR {
			return fmt.Errorf("picture %d is unlike the source's, at %.1f dB", at/thumbnailBytes, psnr)
		}
	}
	return nil
}
