package transcode

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A Shape is what a playlist says of a rendition. Without video, it has no size.
type Shape struct {
	Width, Height uint16
	// Codecs is in the form of RFC 6381.
	Codecs string
}

// MaxBytes bounds a rendition, with room to spare for any honest one.
func (e *Expectation) MaxBytes(profile proof.Profile) int {
	// Each unit may waste most of two packets, and the tables and a stamp take three.
	size := e.info.Audio.Bytes + (3+2*len(e.times)+2*len(e.info.Audio.Units))*mpegts.PacketBytes
	switch {
	case len(e.times) == 0:
	case e.info.Filler:
		size += e.fillerBytes(profile)
	case e.copies:
		size += 3 * e.info.Video.Bytes // The first frame is rewritten, with parameter sets added.
	default:
		// The encoder's buffer holds 2 s. On noise it can overshoot by a little in every macroblock.
		width, height := e.size(profile)
		size += int(profile.Kbps)*(int(e.durationMs)+overrunMs+2000)/8 + len(e.times)*(512+width*height/256)
	}
	return min(size+size/16, proof.MaxOutputBytes)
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
	if err := mpegts.Match(output, &got, &e.info.Audio); err != nil {
		return Shape{}, fmt.Errorf("the output's audio is not the source's, or its packets are not as an engine writes them: %w", err)
	}
	return Shape{uint16(got.Picture.Width), uint16(got.Picture.Height), got.Codecs()}, nil
}

func (e *Expectation) checkVideo(profile proof.Profile, got *mpegts.Info) error {
	units := got.Video.Units
	if len(units) != len(e.times) {
		return fmt.Errorf("the output has %d video frames, not %d", len(units), len(e.times))
	}
	if len(units) == 0 {
		return nil
	}
	codec, picture := mpegts.H264, got.Picture
	if e.copies {
		codec = e.info.Video.Codec
	}
	if got.Video.Codec != codec || got.Filler != e.info.Filler {
		return fmt.Errorf("the output's video is not %s of the source's kind", codec)
	}
	if width, height := e.size(profile); picture.Width != width || picture.Height != height {
		return fmt.Errorf("the output's picture is %dx%d, not %dx%d", picture.Width, picture.Height, width, height)
	}
	if e.copies {
		for i, kept := range e.keptUnits() {
			if want := e.info.Video.Units[kept]; units[i].PTS != want.PTS || units[i].DTS != want.DTS {
				return wrongTime(i, units[i], want.PTS)
			}
		}
		return nil
	}
	if !picture.Refresh || picture.PixelWidth != picture.PixelHeight {
		return errors.New("the output does not begin with a keyframe of square pixels")
	}
	for i, unit := range units {
		if unit.PTS != e.times[i] || unit.DTS != unit.PTS {
			return wrongTime(i, unit, e.times[i])
		}
	}
	return nil
}

// keptUnits indexes the frames that are kept, in decoding order.
func (e *Expectation) keptUnits() []int {
	return slices.Sorted(slices.Values(e.shown[e.leadIn : e.leadIn+len(e.times)]))
}

func wrongTime(i int, got mpegts.Unit, want mpegts.Time) error {
	return fmt.Errorf("the output's frame %d is decoded at %d and shown at %d; the source shows it at %d", i, got.DTS, got.PTS, want)
}
