package validate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// MaxBytes bounds a rendition, with room to spare for any honest one.
func (e *Expectation) MaxBytes(profile proof.Profile) int {
	audio := e.Info.Audio.Bytes + 2*len(e.Info.Audio.Units)*mpegts.PacketBytes
	return e.Form.MaxBytes(profile, Extent{e.Info.Picture, len(e.Times), len(e.Data), e.Source.DurationMs, audio})
}

// Check reads an output's headers and holds them against the source: its size, tracks, picture and
// timestamps. Every byte outside the video frames must be what an engine writes, the source's audio included.
// It cannot tell whether the pictures are right.
func (e *Expectation) Check(profile proof.Profile, output []byte) (Shape, error) {
	if limit := e.MaxBytes(profile); len(output) > limit {
		return Shape{}, fmt.Errorf("the output has %d bytes; the limit is %d", len(output), limit)
	}
	got, err := mpegts.Scan(output)
	if err != nil {
		return Shape{}, fmt.Errorf("the output is malformed: %w", err)
	}
	if err := e.checkVideo(profile, &got); err != nil {
		return Shape{}, err
	}
	if err := mpegts.Match(output, &got, &e.Info.Audio, e.Form.Descriptors); err != nil {
		return Shape{}, fmt.Errorf("the output's audio is not the source's, or its packets are not as an engine writes them: %w", err)
	}
	frameRate := e.Source.Header().FrameRate
	if !e.Form.Copied {
		frameRate = profile.FrameRate(frameRate)
	}
	return shapeOf(&got, frameRate), nil
}

func (e *Expectation) checkVideo(profile proof.Profile, got *mpegts.Info) error {
	units, frames := got.Video.Units, e.Slots(profile)
	if len(units) != len(frames) {
		return fmt.Errorf("the output has %d video frames, not %d", len(units), len(frames))
	}
	if len(units) == 0 {
		return nil
	}
	codec, picture := mpegts.H264, got.Picture
	if e.Form.Copied {
		codec = e.Info.Video.Codec
	}
	if got.Video.Codec != codec || got.Descriptors != e.Form.Descriptors {
		return fmt.Errorf("the output's video is not %s of the source's kind", codec)
	}
	if width, height := e.Size(profile); picture.Width != width || picture.Height != height {
		return fmt.Errorf("the output's picture is %dx%d, not %dx%d", picture.Width, picture.Height, width, height)
	}
	if e.Form.Copied {
		for i, kept := range e.KeptUnits() {
			if want := e.Info.Video.Units[kept]; units[i].PTS != want.PTS || units[i].DTS != want.DTS {
				return wrongTime(i, units[i], want.PTS)
			}
		}
		return nil
	}
	if !picture.Refresh || picture.PixelWidth != picture.PixelHeight || picture.Orientation != (h26x.Orientation{}) {
		return errors.New("the output does not begin with an upright keyframe of square pixels")
	}
	for i, unit := range units {
		if want := frames[i].Time; unit.PTS != want || unit.DTS != want {
			return wrongTime(i, unit, want)
		}
	}
	return nil
}

// KeptUnits indexes the frames that are kept, in decoding order.
func (e *Expectation) KeptUnits() []int {
	return slices.Sorted(slices.Values(e.Shown[e.PreRoll : e.PreRoll+len(e.Times)]))
}

func wrongTime(i int, got mpegts.AccessUnit, want mpegts.Time) error {
	return fmt.Errorf("the output's frame %d is decoded at %d and shown at %d; the source shows it at %d", i, got.DTS, got.PTS, want)
}
