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
	return e.check(new(mpegts.Scanner), profile, output, e.pictures(profile), &e.Info.Audio)
}

// check requires that the output has just these pictures and this audio. The scanner may have read a start of it.
func (e *Expectation) check(scanner *mpegts.Scanner, profile proof.Profile, output []byte, pictures []mpegts.AccessUnit, audio *mpegts.Track) (Shape, error) {
	if limit := e.MaxBytes(profile); len(output) > limit {
		return Shape{}, fmt.Errorf("the output has %d bytes; the limit is %d", len(output), limit)
	}
	got, err := scanner.Extend(output)
	if err != nil {
		return Shape{}, fmt.Errorf("the output is malformed: %w", err)
	}
	if err := e.checkVideo(profile, &got, pictures); err != nil {
		return Shape{}, err
	}
	if err := mpegts.Match(output, &got, audio, e.Form.Descriptors); err != nil {
		return Shape{}, fmt.Errorf("the output's audio is not the source's, or its packets are not as an engine writes them: %w", err)
	}
	return shapeOf(&got, e.frameRateOf(profile)), nil
}

func (e *Expectation) checkVideo(profile proof.Profile, got *mpegts.Info, pictures []mpegts.AccessUnit) error {
	units := got.Video.Units
	if len(units) != len(pictures) {
		return fmt.Errorf("the output has %d video frames, not %d", len(units), len(pictures))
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
	if !e.Form.Copied && (!picture.Refresh || picture.PixelWidth != picture.PixelHeight || picture.Orientation != (h26x.Orientation{})) {
		return errors.New("the output does not begin with an upright keyframe of square pixels")
	}
	for i, unit := range units {
		if want := pictures[i]; unit.PTS != want.PTS || unit.DTS != want.DTS {
			return fmt.Errorf("the output's frame %d is decoded at %d and shown at %d; the source shows it at %d", i, unit.DTS, unit.PTS, want.PTS)
		}
	}
	return nil
}

// pictures returns the timestamps of a rendition's video frames, in decoding order.
func (e *Expectation) pictures(profile proof.Profile) []mpegts.AccessUnit {
	pictures := make([]mpegts.AccessUnit, 0, len(e.Times))
	if e.Form.Copied {
		for _, kept := range e.KeptUnits() {
			pictures = append(pictures, e.Info.Video.Units[kept])
		}
		return pictures
	}
	for _, slot := range e.Slots(profile) {
		pictures = append(pictures, mpegts.AccessUnit{PTS: slot.Time, DTS: slot.Time})
	}
	return pictures
}

// KeptUnits indexes the frames that are kept, in decoding order.
func (e *Expectation) KeptUnits() []int {
	return slices.Sorted(slices.Values(e.Shown[e.PreRoll : e.PreRoll+len(e.Times)]))
}
