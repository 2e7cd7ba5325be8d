package h26x

import (
	"bytes"
	"iter"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// The types of SEI message that are read.
const (
	seiRegistered    = 4
	seiRecoveryPoint = 6
	seiOrientation   = 47
)

// messages yields the type and payload of each SEI message that a NAL unit has for the picture after it.
func (n nal) messages(codec Codec) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		var rest []byte
		if codec == H264 && n[0]&31 == 6 {
			rest = h264.EmulationPreventionRemove(n[1:])
		} else if codec == HEVC && n[0]>>1&63 == 39 && len(n) > 2 {
			rest = h264.EmulationPreventionRemove(n[2:])
		}
		number := func() (n int) {
			for b := byte(0xff); b == 0xff && len(rest) > 0; rest = rest[1:] {
				b = rest[0]
				n += int(b)
			}
			return n
		}
		for len(rest) > 2 {
			kind := number()
			size := number()
			size = min(size, len(rest))
			if !yield(kind, rest[:size]) {
				return
			}
			rest = rest[size:]
		}
	}
}

// orientation reads the unit's display orientation message, to the nearest quarter turn.
func (n nal) orientation(codec Codec) (o Orientation, stated bool) {
	for kind, payload := range n.messages(codec) {
		if kind != seiOrientation {
			continue
		}
		r := reader{rest: payload}
		if cancelled := r.flag(); cancelled {
			return Orientation{}, true
		}
		across, down := r.bits(1), r.bits(1)
		return Orientation{Mirrored: across != down, Turns: ((r.bits(16)+1<<13)>>14 + 2*down) & 3}, !r.cut
	}
	return o, false
}

// WithoutOrientation returns a frame without the units that have such a message. It scans only up to the first slice.
func WithoutOrientation(codec Codec, frame []byte) []byte {
	for at := 0; ; {
		found := bytes.Index(frame[at:], startCode[1:])
		if at += found + 3; found < 0 || at == len(frame) || nal(frame[at:]).role(codec).isSlice() {
			return frame
		}
		if unit, _, _ := bytes.Cut(frame[at:], startCode[1:]); len(unit) > 0 {
			if _, stated := nal(unit).orientation(codec); stated {
				return appendNALsIf(nil, frame, func(n nal) bool { _, stated := n.orientation(codec); return !stated })
			}
		}
	}
}

// appendOrientation adds a message that says so.
func appendOrientation(frame []byte, codec Codec, o Orientation) []byte {
	w := writer{payload: []byte{6, seiOrientation, 3}}
	if codec == HEVC {
		w.payload = []byte{39 << 1, 1, seiOrientation, 3}
	}
	mirror := 0
	if o.Mirrored {
		mirror = 0b010
	}
	w.bits(3, mirror)
	w.bits(16, o.Turns<<14)
	// It persists, and then the message ends.
	w.bits(5, map[Codec]int{H264: 0b01001, HEVC: 0b11000}[codec])
	return w.appendTo(frame)
}

const (
	// captionPrefix marks CEA-608 and 708 data, as ATSC A/53 registers it.
	captionPrefix = "\xb5\x00\x31GA94\x03"
	// maxCaptionBytes holds two full messages, which is one for each field.
	maxCaptionBytes = 250
)

func isCaption(kind int, payload []byte) bool {
	return kind == seiRegistered && bytes.HasPrefix(payload, []byte(captionPrefix))
}

// WithoutCaptions returns an access unit with all its other messages. If it has no captions, that is the frame itself.
func WithoutCaptions(codec Codec, frame []byte) []byte {
	if !bytes.Contains(frame, []byte(captionPrefix)) {
		return frame
	}
	number := func(to []byte, n int) []byte {
		return append(append(to, bytes.Repeat([]byte{0xff}, n/0xff)...), byte(n%0xff))
	}
	var out []byte
	for unit := range nals(frame) {
		var others []byte
		captioned := false
		for kind, payload := range unit.messages(codec) {
			if isCaption(kind, payload) {
				captioned = true
			} else {
				others = append(number(number(others, kind), len(payload)), payload...)
			}
		}
		if !captioned {
			out = append(append(out, startCode...), unit...)
		} else if header := map[Codec]int{H264: 1, HEVC: 2}[codec]; others != nil {
			out = appendEscaped(out, slices.Concat(unit[:header], others, []byte{0x80}))
		}
	}
	return out
}

// Captions returns an access unit's captions as an H.264 NAL unit with its start code, or nil if it has none.
func Captions(codec Codec, frame []byte) []byte {
	var messages []byte
	for unit := range nals(frame) {
		for kind, payload := range unit.messages(codec) {
			if isCaption(kind, payload) && len(messages)+len(payload) <= maxCaptionBytes {
				messages = append(append(messages, seiRegistered, byte(len(payload))), payload...)
			}
		}
	}
	if messages == nil {
		return nil
	}
	return appendEscaped(nil, slices.Concat([]byte{6}, messages, []byte{0x80}))
}

// WithCaptions returns an H.264 access unit with what Captions returned put before its first slice.
func WithCaptions(frame, captions []byte) []byte {
	if len(captions) == 0 {
		return frame
	}
	out := make([]byte, 0, len(frame)+len(captions))
	for unit := range nals(frame) {
		if unit.role(H264).isSlice() {
			out, captions = append(out, captions...), nil
		}
		out = append(append(out, startCode...), unit...)
	}
	return out
}
