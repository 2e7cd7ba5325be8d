package mpegts

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"strconv"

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

// A nal is one network abstraction layer unit, without its start code. It is never empty.
type nal []byte

var startCode = []byte{0, 0, 0, 1}

// nals splits an Annex B frame.
func nals(frame []byte) iter.Seq[nal] {
	return func(yield func(nal) bool) {
		_, rest, more := bytes.Cut(frame, startCode[1:])
		for more {
			var unit []byte
			unit, rest, more = bytes.Cut(rest, startCode[1:])
			if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && !yield(unit) {
				return
			}
		}
	}
}

type nalRole uint8

const (
	roleOther nalRole = iota
	roleSlice
	roleRefresh
	roleSequence
	roleParameters
	roleDelimiter
	roleUserData
)

func (n nal) role(codec Codec) nalRole {
	if codec == HEVC {
		switch kind := n[0] >> 1 & 63; {
		case kind >= 16 && kind <= 21:
			return roleRefresh
		case kind < 32:
			return roleSlice
		case kind == 33:
			return roleSequence
		case kind == 32 || kind == 34:
			return roleParameters
		case kind == 35:
			return roleDelimiter
		}
		return roleOther
	}
	switch kind := n[0] & 31; {
	case kind == 5:
		return roleRefresh
	case kind >= 1 && kind <= 4:
		return roleSlice
	case kind == 7:
		return roleSequence
	case kind == 8:
		return roleParameters
	case kind == 9:
		return roleDelimiter
	case kind == 6 && len(n) > 1 && n[1] == 5:
		return roleUserData
	}
	return roleOther
}

// WithParameters returns the frame with the parameter sets of another put before its own units.
func WithParameters(codec Codec, frame, from []byte) []byte {
	out := appendNALs(nil, codec, frame, func(r nalRole) bool { return r == roleDelimiter })
	out = appendNALs(out, codec, from, func(r nalRole) bool { return r == roleSequence || r == roleParameters })
	return appendNALs(out, codec, frame, func(r nalRole) bool { return r != roleDelimiter })
}

// WithoutUserData returns an H.264 frame without the message in which an encoder names its build. Captions stay.
func WithoutUserData(frame []byte) []byte {
	return appendNALs(nil, H264, frame, func(r nalRole) bool { return r != roleUserData })
}

func appendNALs(out []byte, codec Codec, frame []byte, keep func(nalRole) bool) []byte {
	for unit := range nals(frame) {
		if keep(unit.role(codec)) {
			out = append(append(out, startCode...), unit...)
		}
	}
	return out
}

// describeVideo reads no more of the first frame than it takes to reach a slice.
func (i *Info) describeVideo() error {
	for limit := 128; ; limit *= 16 {
		var sequence nal
		for unit := range nals(i.Video.prefix(0, limit)) {
			switch role := unit.role(i.Video.Codec); role {
			case roleSequence:
				sequence = unit
			case roleSlice, roleRefresh:
				i.Picture.Refresh = role == roleRefresh
				return i.readSequence(sequence)
			}
		}
		if limit >= i.Video.Units[0].bytes {
			return fmt.Errorf("the first frame of %s has no picture", i.Video.Codec)
		}
	}
}

func (i *Info) readSequence(sequence nal) error {
	if len(sequence) < 4 {
		return fmt.Errorf("the first frame of %s has no sequence parameter set; a segment must begin at a keyframe", i.Video.Codec)
	}
	read := i.readH264
	if i.Video.Codec == HEVC {
		read = i.readHEVC
	}
	i.Picture.PixelWidth, i.Picture.PixelHeight = 1, 1
	if err := read(sequence); err != nil {
		return fmt.Errorf("malformed %s sequence parameter set: %w", i.Video.Codec, err)
	}
	if p := i.Picture; min(p.Width, p.Height) < 1 || max(p.Width, p.Height) > 1<<15 {
		return fmt.Errorf("the %s picture has the impossible size %dx%d", i.Video.Codec, p.Width, p.Height)
	}
	return nil
}

func (i *Info) readH264(sequence nal) error {
	var sps h264.SPS
	if err := sps.Unmarshal(sequence); err != nil {
		return err
	}
	i.Picture.Width, i.Picture.Height = sps.Width(), sps.Height()
	if v := sps.VUI; v != nil {
		i.Picture.setPixel(v.AspectRatioIdc, v.SarWidth, v.SarHeight)
	}
	i.Video.Name = fmt.Sprintf("avc1.%x", []byte(sequence[1:4]))
	return nil
}

func (i *Info) readHEVC(sequence nal) error {
	var sps h265.SPS
	if err := sps.Unmarshal(sequence); err != nil {
		return err
	}
	i.Picture.Width, i.Picture.Height = sps.Width(), sps.Height()
	if v := sps.VUI; v != nil {
		i.Picture.setPixel(v.AspectRatioIdc, v.SarWidth, v.SarHeight)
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
	i.Video.Name = fmt.Sprintf("hvc1.%d.%X.%c%d", level.GeneralProfileIdc, compatible, "LH"[level.GeneralTierFlag&1], level.GeneralLevelIdc)
	for _, flags := range bytes.TrimRight(raw[min(8, len(raw)):min(14, len(raw))], "\x00") {
		i.Video.Name += fmt.Sprintf(".%02X", flags)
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

func (i *Info) describeAudio() error {
	header := i.Audio.prefix(0, 7)
	if len(header) < 7 || header[0] != 0xff || header[1]&0xf6 != 0xf0 {
		return errors.New("the AAC does not begin with an ADTS header")
	}
	i.Audio.Name = "mp4a.40." + strconv.Itoa(int(header[2]>>6)+1)
	return nil
}
