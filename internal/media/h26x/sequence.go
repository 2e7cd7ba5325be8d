package h26x

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
)

// maxHeldBytes bounds a track's parameter sets, and apart from them the messages that wait for a picture.
const maxHeldBytes = 64 << 10

// A Sequence follows a live video track. It finds the keyframes, and gives each the
// parameter sets, which some encoders send only once.
type Sequence struct {
	codec   Codec
	picture Picture
	// sets has the newest parameter set of each type and id. Its keys sort in the order that a decoder needs.
	sets map[uint32]nal
	held []byte
	// sawKey says that a keyframe has come, with or without the parameter sets to decode it.
	sawKey bool
}

// LacksParameters reports whether a keyframe has come, but no sequence parameter set.
func (s *Sequence) LacksParameters() bool { return s.sawKey && s.picture.Width == 0 }

// Picture returns the shape that the newest sequence parameter set gives.
func (s *Sequence) Picture() Picture { return s.picture }

// Complete returns a copy of an Annex B frame, fit for MPEG-TS. It returns nil
// for data without a picture, and puts that in front of the next.
func (s *Sequence) Complete(codec Codec, data []byte) (frame []byte, key bool, err error) {
	if codec != s.codec {
		*s = Sequence{codec: codec, sets: map[uint32]nal{}}
	}
	recovers := false
	_, rest, more := bytes.Cut(data, startCode[1:])
	for more && len(rest) > 0 {
		// Only the units before the first slice are scanned to their end.
		if role := nal(rest).role(codec); role == roleSlice || role == roleRefresh {
			key = role == roleRefresh || recovers && intra(rest)
			s.sawKey, key = s.sawKey || key, key && s.picture.Width > 0
			return s.assemble(rest, key), key, nil
		}
		var unit []byte
		unit, rest, more = bytes.Cut(rest, startCode[1:])
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) == 0 {
			continue
		}
		recovers = recovers || codec == H264 && recoveryPoint(unit)
		if err := s.note(unit); err != nil {
			return nil, false, err
		}
	}
	return nil, false, nil
}

func (s *Sequence) note(unit nal) error {
	switch role := unit.role(s.codec); role {
	case roleDelimiter:
		return nil
	case roleSequence, roleParameters:
		return s.keep(unit, role)
	}
	if len(s.held)+len(unit) <= maxHeldBytes {
		s.held = append(append(s.held, startCode...), unit...)
	}
	return nil
}

func (s *Sequence) keep(unit nal, role nalRole) error {
	key := s.setKey(unit, role)
	if bytes.Equal(s.sets[key], unit) {
		return nil
	}
	if role == roleSequence {
		var info Description
		if err := info.readSequence(s.codec, unit); err != nil {
			return err
		}
		if info.Picture != s.picture && s.picture.Width > 0 {
			maps.DeleteFunc(s.sets, func(k uint32, _ nal) bool { return k>>8 > key>>8 })
		}
		s.picture = info.Picture
	}
	s.sets[key] = bytes.Clone(unit)
	total := len(s.held)
	for _, set := range s.sets {
		total += len(set)
	}
	if total > 2*maxHeldBytes {
		return fmt.Errorf("the %s parameter sets have more than %d KiB", s.codec, maxHeldBytes>>10)
	}
	// A set that changes between keyframes must reach the decoder with the next picture.
	s.held = append(append(s.held, startCode...), unit...)
	return nil
}

// setKey is a parameter set's type, then its id. Encoders use one sequence parameter set at a time.
func (s *Sequence) setKey(unit nal, role nalRole) uint32 {
	kind, header := uint32(unit[0]&31), 1
	if s.codec == HEVC {
		kind, header = uint32(unit[0]>>1&63), 2
	}
	if role == roleSequence || kind == 32 || len(unit) <= header {
		return kind << 8
	}
	id, _ := bits.ReadGolombUnsigned(unit[header:], new(int))
	return kind<<8 | id&0xff
}

func (s *Sequence) assemble(picture []byte, key bool) []byte {
	head := append(make([]byte, 0, 512), 0, 0, 0, 1, 9, 0xf0)
	if s.codec == HEVC {
		head = append(head[:4], 35<<1, 1, 0x50)
	}
	if key {
		for _, k := range slices.Sorted(maps.Keys(s.sets)) {
			head = append(append(head, startCode...), s.sets[k]...)
		}
	}
	head = appendNALs(head, s.codec, s.held, func(r nalRole) bool { return !key || r != roleSequence && r != roleParameters })
	s.held = s.held[:0]
	return bytes.Join([][]byte{head, startCode, picture}, nil)
}

// recoveryPoint reports whether an H.264 unit has the message that marks an open GOP's keyframe.
func recoveryPoint(unit nal) bool {
	for kind := range unit.messages(H264) {
		if kind == seiRecoveryPoint {
			return true
		}
	}
	return false
}

// intra reports whether an H.264 slice refers to no other picture.
func intra(slice []byte) bool {
	at := 8
	_, _ = bits.ReadGolombUnsigned(slice, &at) // Its first macroblock.
	kind, err := bits.ReadGolombUnsigned(slice, &at)
	return err == nil && kind%5 == 2
}
