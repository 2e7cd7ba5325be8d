// Package h26x reads the NAL units and parameter sets of H.264 and HEVC, without decoding any picture.
package h26x

import (
	"bytes"
	"iter"
)

// A Codec is H.264 or HEVC, by its stream type in MPEG-TS.
type Codec uint8

// The codecs.
const (
	H264 Codec = 0x1b
	HEVC Codec = 0x24
)

func (c Codec) String() string {
	if c == HEVC {
		return "HEVC"
	}
	return "H.264"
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

// Units splits an Annex B frame into its NAL units, without their start codes.
func Units(frame []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) { nals(frame)(func(n nal) bool { return yield(n) }) }
}

// FirstSets returns a frame's first parameter set of each kind, or nil. Only HEVC has a VPS.
func FirstSets(codec Codec, frame []byte) (vps, sps, pps []byte) {
	first := map[nalRole]nal{}
	for unit := range nals(frame) {
		if role := unit.role(codec); first[role] == nil {
			first[role] = unit
		}
	}
	return first[roleVideoSet], first[roleSequence], first[roleParameters]
}

type nalRole uint8

const (
	roleOther nalRole = iota
	roleSlice
	roleRefresh
	roleVideoSet
	roleSequence
	roleParameters
	roleDelimiter
	roleUserData
)

func (r nalRole) isSet() bool { return r == roleVideoSet || r == roleSequence || r == roleParameters }

func (r nalRole) isSlice() bool { return r == roleSlice || r == roleRefresh }

func (n nal) role(codec Codec) nalRole {
	if codec == HEVC {
		switch kind := n[0] >> 1 & 63; {
		case n[0]&1 != 0 || len(n) > 1 && n[1]>>3 != 0: // Another layer, such as a second view or transparency.
		case kind >= 16 && kind <= 21:
			return roleRefresh
		case kind < 10:
			return roleSlice
		case kind == 33:
			return roleSequence
		case kind == 32:
			return roleVideoSet
		case kind == 34:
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
	out = appendNALs(out, codec, from, nalRole.isSet)
	return appendNALs(out, codec, frame, func(r nalRole) bool { return r != roleDelimiter })
}

// WithoutUserData returns an H.264 frame without the message in which an encoder names its build. Captions stay.
func WithoutUserData(frame []byte) []byte {
	return appendNALs(nil, H264, frame, func(r nalRole) bool { return r != roleUserData })
}

func appendNALs(out []byte, codec Codec, frame []byte, keep func(nalRole) bool) []byte {
	return appendNALsIf(out, frame, func(n nal) bool { return keep(n.role(codec)) })
}

func appendNALsIf(out, frame []byte, keep func(nal) bool) []byte {
	for unit := range nals(frame) {
		if keep(unit) {
			out = append(append(out, startCode...), unit...)
		}
	}
	return out
}

// OrderStep is by how much a unit's Order rises from one frame to the next. H.264 counts fields.
func (c Codec) OrderStep() int64 {
	if c == H264 {
		return 2
	}
	return 1
}
