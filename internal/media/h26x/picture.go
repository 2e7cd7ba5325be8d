package h26x

import (
	"errors"
	"fmt"
	"slices"
)

// A Picture is the shape of a video frame.
type Picture struct {
	Width, Height int
	// PixelWidth to PixelHeight is the shape of one pixel.
	PixelWidth, PixelHeight int
	// Refresh says that the frame is an IDR or other random access picture.
	Refresh bool
	Orientation
}

// An Orientation says how a picture is to be shown: mirrored from left to right or not, and then turned.
type Orientation struct {
	Mirrored bool
	// Turns counts quarter turns anticlockwise, from 0 to 3.
	Turns int
}

// Coding is what a transcoder must know of a track, beside its picture.
type Coding struct {
	Color Color
	// FullRange says that black is 0, and not 16 in 8 bits. RangeStated says that the track tells which.
	FullRange, RangeStated bool
	// Interlaced says that a frame may be two fields.
	Interlaced bool
	// Chroma is 0 for grey, and 1 to 3 for 4:2:0, 4:2:2 and 4:4:4. Depth is the bits of a luma sample.
	Chroma, Depth uint8
	// Reorder is the most frames that a decoder holds back, to put them in display order.
	Reorder int
	// Unstated says that the track does not give that number, so Reorder is all that its level allows.
	Unstated bool
	// Buffers is the most pictures that a decoder keeps at once, and BufferBytes the samples of one before it is cropped.
	Buffers, BufferBytes int
}

// Color holds the code points of ITU-T H.273.
type Color struct{ Primaries, Transfer, Matrix uint8 }

// Unspecified is the code point that says nothing.
const Unspecified = 2

// A Description is what a keyframe's sequence parameter set says of its track.
type Description struct {
	Picture Picture
	Coding  Coding
	// Name is the codec's RFC 6381 name, with its profile.
	Name string
}

// ErrNoPicture reports an access unit, or the start of one, that has no slice.
var ErrNoPicture = errors.New("no picture")

// Describe reads the first access unit of a track, in Annex B form, as far as its first slice.
func Describe(codec Codec, frame []byte) (Description, error) {
	var sequenceRoom, pictureRoom [2]nal
	sequences, pictures, turn := sequenceRoom[:0], pictureRoom[:0], Orientation{}
	for unit := range nals(frame) {
		switch role := unit.role(codec); role {
		case roleSequence:
			sequences = append(sequences, unit)
		case roleParameters:
			pictures = append(pictures, unit)
		case roleSlice, roleRefresh:
			s, err := activeSPS(codec, sequences, pictures, unit)
			s.Picture.Refresh, s.Picture.Orientation = role == roleRefresh, turn
			return s.Description, err
		default:
			if stated, ok := unit.orientation(codec); ok {
				turn = stated
			}
		}
	}
	return Description{}, fmt.Errorf("the first frame of %s has %w", codec, ErrNoPicture)
}

// activeSPS reads the sequence parameter set that a slice uses, or the last if that cannot be told.
func activeSPS(codec Codec, sequences, pictures []nal, first nal) (sps, error) {
	if len(sequences) == 0 {
		return sps{}, fmt.Errorf("the first frame of %s has no sequence parameter set; a segment must begin at a keyframe", codec)
	}
	if len(sequences) > 1 {
		header, id := readSlice(codec, first), -1
		for _, unit := range pictures {
			if p := readPPS(codec, unit); p.id == header.pps && !header.cut {
				id = p.sps
			}
		}
		const ids = 32 // Any more only repeat one.
		for _, unit := range slices.Backward(sequences[max(0, len(sequences)-ids):]) {
			if s, err := readSPS(codec, unit); err == nil && s.id == id {
				return s, nil
			}
		}
	}
	return readSPS(codec, sequences[len(sequences)-1])
}
