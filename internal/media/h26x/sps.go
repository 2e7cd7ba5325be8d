package h26x

import (
	"errors"
	"fmt"
)

// This file and sps_hevc.go read sequence parameter sets. Like a decoder, they insist on what precedes the video
// usability information, and take as much of that as is there. Encoders often cut it short, or get its end wrong.

// An sps is a sequence parameter set.
type sps struct {
	Description
	id                      int
	codedWidth, codedHeight int
	// These give the layout of a slice's header. orderBits is 0 if that has no picture order count.
	frameNumberBits, orderBits int
	separatePlanes             bool
	// inOrder says that frames are shown as they are decoded, each by its frame number.
	inOrder bool
	// orderOffsets says that each slice corrects the order which its frame number gives. pairs says that macroblocks come in twos, as frames or fields.
	orderOffsets, pairs bool
	// macroblocks counts HEVC's coding tree units too.
	macroblocks int
	// nearestReferences has, for each of HEVC's reference sets, how far back its latest picture is, or 0.
	nearestReferences []int
}

var errCutShort = errors.New("it is cut short, or has a field out of range")

func readSPS(codec Codec, unit nal) (s sps, err error) {
	s.Picture.PixelWidth, s.Picture.PixelHeight, s.Coding.Color = 1, 1, Color{Unspecified, Unspecified, Unspecified}
	if codec == HEVC {
		err = s.readHEVC(unit)
	} else {
		err = s.readH264(unit)
	}
	if err != nil {
		return s, fmt.Errorf("malformed %s sequence parameter set: %w", codec, err)
	}
	if p := s.Picture; min(p.Width, p.Height) < 1 || max(p.Width, p.Height) > 1<<15 {
		return s, fmt.Errorf("the %s picture has the impossible size %dx%d", codec, p.Width, p.Height)
	}
	if p := s.Picture; max(s.codedWidth-p.Width, s.codedHeight-p.Height) > maxMargin {
		return s, fmt.Errorf("the %s picture is coded as %dx%d and cropped to %dx%d; crop it before the encoder", codec, s.codedWidth, s.codedHeight, p.Width, p.Height)
	}
	halfSamples := [...]int{2, 3, 4, 6}[s.Coding.Chroma]
	s.Coding.BufferBytes = s.codedWidth * s.codedHeight * halfSamples / 2 * int((s.Coding.Depth+7)/8)
	return s, nil
}

// maxMargin bounds the pixels that cropping hides on each axis. They are decoded, but no price or cap counts them.
const maxMargin = 256

// maxSize bounds a size in pixels or macroblocks, so that no sum overflows.
const maxSize = 1 << 20

func (s *sps) readH264(unit nal) error {
	r := &reader{rest: unit[1:]}
	profile, _, level := r.bits(8), r.bits(8), r.bits(8)
	s.id, s.Coding.Chroma, s.Coding.Depth = r.upTo(31), 1, 8
	switch profile {
	case 100, 110, 122, 244, 44, 83, 86, 118, 128, 134, 135, 138, 139, 144:
		s.readSampling(r)
		s.Coding.Depth += uint8(r.upTo(8))
		r.golomb() // The depth of chroma.
		if r.skip(1); r.flag() {
			skipScalingLists(r, 8+4*int(s.Coding.Chroma/3))
		}
	}
	s.frameNumberBits = 4 + r.upTo(12)
	switch r.upTo(2) {
	case 0:
		s.orderBits = 4 + r.upTo(12)
	case 1:
		s.orderOffsets = !r.flag()
		r.skipGolombs(2)
		r.skipGolombs(r.upTo(255))
	default:
		s.inOrder = true
	}
	references := min(r.golomb(), MaxReorder)
	r.skip(1)
	columns, rows, fields := 1+r.upTo(maxSize), 1+r.upTo(maxSize), 1
	if s.Coding.Interlaced = !r.flag(); s.Coding.Interlaced {
		fields, s.pairs = 2, r.flag()
	}
	r.skip(1)
	s.Picture.Width, s.Picture.Height, s.macroblocks = 16*columns, 16*rows*fields, columns*rows*fields
	s.crop(r, fields)
	usability := r.flag()
	if r.cut {
		return errCutShort
	}
	s.Name = fmt.Sprintf("avc1.%x", []byte(unit[1:4]))
	s.Coding.Reorder, s.Coding.Unstated = levelFrames(level, s.macroblocks), true
	if usability {
		s.readDisplay(r)
		s.readReorder(r)
	}
	s.Coding.Buffers = 1 + min(references+s.Coding.Reorder, MaxReorder)
	return nil
}

func (s *sps) readSampling(r *reader) {
	s.Coding.Chroma = uint8(r.upTo(3))
	s.separatePlanes = s.Coding.Chroma == 3 && r.flag()
}

func skipScalingLists(r *reader, lists int) {
	for list := range lists {
		if !r.flag() {
			continue
		}
		size := 16
		if list >= 6 {
			size = 64
		}
		// A scale of 0 repeats the last to the end.
		for scale := 8; size > 0 && scale != 0; size-- {
			if code := r.golomb(); code&1 == 1 {
				scale = (scale + (code+1)/2) & 0xff
			} else {
				scale = (scale - code/2) & 0xff
			}
		}
	}
}

// crop reads the margins, which count chroma samples in that many fields.
func (s *sps) crop(r *reader, fields int) {
	if s.codedWidth, s.codedHeight = s.Picture.Width, s.Picture.Height; !r.flag() {
		return
	}
	across, down := [...]int{1, 2, 2, 1}[s.Coding.Chroma], [...]int{1, 2, 1, 1}[s.Coding.Chroma]*fields
	s.Picture.Width -= across * (r.upTo(maxSize) + r.upTo(maxSize))
	s.Picture.Height -= down * (r.upTo(maxSize) + r.upTo(maxSize))
}

// pixelShapes is table E-1 of both H.264 and HEVC.
var pixelShapes = [...][2]int{
	{1, 1}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11},
	{80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1},
}

// readDisplay reads the start of the usability information, which both codecs share.
func (s *sps) readDisplay(r *reader) {
	const stated = 255
	if r.flag() {
		var shape [2]int
		if index := r.bits(8); index == stated {
			shape = [2]int{r.bits(16), r.bits(16)}
		} else if index < len(pixelShapes) {
			shape = pixelShapes[index]
		}
		if min(shape[0], shape[1]) > 0 && !r.cut {
			s.Picture.PixelWidth, s.Picture.PixelHeight = shape[0], shape[1]
		}
	}
	if r.flag() {
		r.skip(1) // Overscan.
	}
	if s.Coding.RangeStated = r.flag(); s.Coding.RangeStated {
		r.skip(3)
		if s.Coding.FullRange = r.flag(); r.flag() {
			if color := (Color{uint8(r.bits(8)), uint8(r.bits(8)), uint8(r.bits(8))}); !r.cut {
				s.Coding.Color = color
			}
		}
	}
	if r.flag() {
		r.skipGolombs(2) // Where chroma lies.
	}
}

// readReorder reads the rest of H.264's usability information.
func (s *sps) readReorder(r *reader) {
	if r.flag() {
		r.skip(65) // The timing.
	}
	buffering := false
	for range 2 {
		if r.flag() {
			schedules := 1 + r.upTo(31)
			for r.skip(8); schedules > 0; schedules-- {
				r.skipGolombs(2)
				r.skip(1)
			}
			r.skip(20)
			buffering = true
		}
	}
	if buffering {
		r.skip(1)
	}
	if r.skip(1); r.flag() {
		r.skip(1)
		r.skipGolombs(4)
		// One more field follows, and a bit that ends the unit.
		frames := r.upTo(MaxReorder)
		if r.golomb(); r.flag() && !r.cut {
			s.Coding.Reorder, s.Coding.Unstated = frames, false
		}
	}
}

// MaxReorder is the most frames that a decoder of either codec holds back.
const MaxReorder = 16

// bufferMacroblocks is the size of H.264's decoded picture buffer at each level from 3, by table A-1.
var bufferMacroblocks = map[int]int{30: 8100, 31: 18000, 32: 20480, 40: 32768, 41: 32768, 42: 34816, 50: 110400, 51: 184320, 52: 184320}

// levelFrames returns how many pictures of that many macroblocks the buffer holds, at most.
func levelFrames(level, macroblocks int) int {
	if room, known := bufferMacroblocks[level]; known {
		return min(room/macroblocks, MaxReorder)
	}
	return MaxReorder
}
