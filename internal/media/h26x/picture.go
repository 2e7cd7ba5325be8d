package h26x

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// A Picture is the shape of a video frame.
type Picture struct {
	Width, Height int
	// PixelWidth to PixelHeight is the shape of one pixel.
	PixelWidth, PixelHeight int
	// Refresh says that the frame is an IDR or other random access picture.
	Refresh bool
}

// Coding is what a transcoder must know of a track, beside its picture.
type Coding struct {
	Color Color
	// Reorder is the most frames that a decoder holds back, to put them in display order.
	Reorder int
	// Unstated says that the track does not give that number, so Reorder is all that its level allows.
	Unstated bool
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
func Describe(codec Codec, frame []byte) (d Description, err error) {
	var sequence nal
	for unit := range nals(frame) {
		switch role := unit.role(codec); role {
		case roleSequence:
			sequence = unit
		case roleSlice, roleRefresh:
			d.Picture.Refresh = role == roleRefresh
			err = d.readSequence(codec, sequence)
			return d, err
		}
	}
	return d, fmt.Errorf("the first frame of %s has %w", codec, ErrNoPicture)
}

func (d *Description) readSequence(codec Codec, sequence nal) error {
	if len(sequence) < 4 {
		return fmt.Errorf("the first frame of %s has no sequence parameter set; a segment must begin at a keyframe", codec)
	}
	read := d.readH264
	if codec == HEVC {
		read = d.readHEVC
	}
	d.Picture.PixelWidth, d.Picture.PixelHeight, d.Coding.Color = 1, 1, Color{Unspecified, Unspecified, Unspecified}
	if err := read(sequence); err != nil {
		return fmt.Errorf("malformed %s sequence parameter set: %w", codec, err)
	}
	if p := d.Picture; min(p.Width, p.Height) < 1 || max(p.Width, p.Height) > 1<<15 {
		return fmt.Errorf("the %s picture has the impossible size %dx%d", codec, p.Width, p.Height)
	}
	return nil
}

func (d *Description) readH264(sequence nal) error {
	var sps h264.SPS
	if err := sps.Unmarshal(sequence); err != nil {
		return err
	}
	d.Picture.Width, d.Picture.Height = sps.Width(), sps.Height()
	if v := sps.VUI; v != nil {
		d.Picture.setPixel(v.AspectRatioIdc, v.SarWidth, v.SarHeight)
		if v.ColourDescriptionPresentFlag {
			d.Coding.Color = Color{v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients}
		}
	}
	if sps.VUI != nil && sps.VUI.BitstreamRestriction != nil {
		d.Coding.Reorder = int(min(sps.VUI.BitstreamRestriction.MaxNumReorderFrames, MaxReorder))
	} else {
		d.Coding.Reorder, d.Coding.Unstated = levelFrames(sps.LevelIdc, d.Picture), true
	}
	d.Name = fmt.Sprintf("avc1.%x", []byte(sequence[1:4]))
	return nil
}

// MaxReorder is the most frames that a decoder of either codec holds back.
const MaxReorder = 16

// bufferMacroblocks is the size of H.264's decoded picture buffer at each level from 3, by table A-1.
var bufferMacroblocks = map[uint8]int{30: 8100, 31: 18000, 32: 20480, 40: 32768, 41: 32768, 42: 34816, 50: 110400, 51: 184320, 52: 184320}

// levelFrames returns how many such pictures that buffer holds, at most.
func levelFrames(level uint8, p Picture) int {
	room, known := bufferMacroblocks[level]
	if !known || min(p.Width, p.Height) < 1 {
		return MaxReorder
	}
	return min(room/max((p.Width+15)/16*((p.Height+15)/16), 1), MaxReorder)
}

func (d *Description) readHEVC(sequence nal) error {
	var sps h265.SPS
	if err := sps.Unmarshal(sequence); err != nil {
		return err
	}
	d.Picture.Width, d.Picture.Height = sps.Width(), sps.Height()
	if v := sps.VUI; v != nil {
		d.Picture.setPixel(v.AspectRatioIdc, v.SarWidth, v.SarHeight)
		if v.ColourDescriptionPresentFlag {
			d.Coding.Color = Color{v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients}
		}
	}
	for _, frames := range sps.MaxNumReorderPics {
		d.Coding.Reorder = max(d.Coding.Reorder, int(min(frames, MaxReorder)))
	}
	level := sps.ProfileTierLevel
	var compatible uint32
	for bit, set := range level.GeneralProfileCompatibilityFlag {
		if set {
			compatible |= 1 << bit
		}
	}
	// The constraint flags are 6 bytes that follow the header, the profile and the compatibility flags.
	raw := h264.EmulationPreventionRemove(sequence)
	d.Name = fmt.Sprintf("hvc1.%d.%X.%c%d", level.GeneralProfileIdc, compatible, "LH"[level.GeneralTierFlag&1], level.GeneralLevelIdc)
	for _, flags := range bytes.TrimRight(raw[min(8, len(raw)):min(14, len(raw))], "\x00") {
		d.Name += fmt.Sprintf(".%02X", flags)
	}
	return nil
}

// pixelShapes is table E-1 of both H.264 and HEVC.
var pixelShapes = [...][2]int{
	{1, 1}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11},
	{80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1},
}

func (p *Picture) setPixel(index uint8, width, height uint16) {
	if int(index) < len(pixelShapes) {
		p.PixelWidth, p.PixelHeight = pixelShapes[index][0], pixelShapes[index][1]
	} else if width > 0 && height > 0 {
		p.PixelWidth, p.PixelHeight = int(width), int(height)
	}
}
