package h26x

import (
	"bytes"
	"iter"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// The types of SEI message that are read.
const (
	seiRegistered    = 4
	seiRecoveryPoint = 6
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

const (
	// captionPrefix marks CEA-608 and 708 data, as ATSC A/53 registers it.
	captionPrefix = "\xb5\x00\x31GA94\x03"
	// maxCaptionBytes holds two full messages, which is one for each field.
	maxCaptionBytes = 250
)

// Captions returns an access unit's captions as an H.264 NAL unit with its start code, or nil if it has none.
func Captions(codec Codec, frame []byte) []byte {
	var messages []byte
	for unit := range nals(frame) {
		for kind, payload := range unit.messages(codec) {
			if kind == seiRegistered && bytes.HasPrefix(payload, []byte(captionPrefix)) && len(messages)+len(payload) <= maxCaptionBytes {
				messages = append(append(messages, seiRegistered, byte(len(payload))), payload...)
			}
		}
	}
	if messages == nil {
		return nil
	}
	out := []byte{0, 0, 0, 1, 6}
	for _, b := range append(messages, 0x80) {
		if b <= 3 && bytes.HasSuffix(out, []byte{0, 0}) {
			out = append(out, 3) // Or it could be taken for a start code.
		}
		out = append(out, b)
	}
	return out
}

// WithCaptions returns an H.264 access unit with what Captions returned put before its first slice.
func WithCaptions(frame, captions []byte) []byte {
	if len(captions) == 0 {
		return frame
	}
	out := make([]byte, 0, len(frame)+len(captions))
	for unit := range nals(frame) {
		if role := unit.role(H264); role == roleSlice || role == roleRefresh {
			out, captions = append(out, captions...), nil
		}
		out = append(append(out, startCode...), unit...)
	}
	return out
}
