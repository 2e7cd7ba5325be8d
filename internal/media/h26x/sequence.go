package h26x

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
)

// maxHeldBytes bounds a track's parameter sets, and apart from them the messages that wait for a picture.
const maxHeldBytes = 64 << 10

// A Sequence follows a live video track. It finds the keyframes, and gives each the
// parameter sets, which some encoders send only once.
type Sequence struct {
	// Buffer, if set, returns an empty buffer with that much room, for a unit's data.
	Buffer func(bytes int) []byte

	codec Codec
	// sets has the newest parameter set of each role and id. Its keys sort in the order that a decoder needs.
	sets      map[int]nal
	sequences map[int]*sps
	pictures  map[int]pps
	// active is the one that the last picture used, or a newer that has taken its place.
	active *sps
	held   []byte
	// changed has the keys of the picture parameter sets that are new since the last keyframe. Every picture
	// until the next is given them, so that none depends on a picture that may be dropped.
	changed []int
	// sawKey says that a keyframe has come, with or without the parameter sets to decode it.
	sawKey bool
	// turn holds since the last keyframe, and stated will from the next.
	turn, stated Orientation
	// statements counts the pictures that have given one.
	statements int
	// statedAtKey says that the last keyframe was among them, and statedSince that a later picture was.
	statedAtKey, statedSince bool
	// anchor is the order of the picture from which the next is counted.
	anchor int64
	// losses is as of the last picture, and lossesBefore as of the one before.
	losses, lossesBefore losses
}

// A Unit is a coded frame or field, fit for MPEG-TS.
type Unit struct {
	Data []byte
	Key  bool
	// IDR says that nothing before it is needed, or shown after it.
	IDR bool
	Description
	// Order rises with the time at which pictures are shown. It is known only if Ordered is set.
	Order   int64
	Ordered bool
	// AfterLoss says that a frame which it needs never came, and that it has been made to use an earlier one.
	AfterLoss bool

	frameNumber   int
	field, bottom bool
}

// IsField reports whether the unit is half of a frame.
func (u *Unit) IsField() bool { return u.field }

// Pair adds the next unit to a field if it is the frame's other half, and reports whether it was.
func (u *Unit) Pair(next *Unit) bool {
	if !u.field || !next.field || next.bottom == u.bottom || next.frameNumber != u.frameNumber {
		return false
	}
	u.Data, u.field = appendNALs(u.Data, H264, next.Data, func(r nalRole) bool { return r != roleDelimiter }), false
	return true
}

// LacksParameters reports whether a keyframe has come, but no sequence parameter set.
func (s *Sequence) LacksParameters() bool { return s.sawKey && s.active == nil }

// Drop says that the last picture will not reach the decoder.
func (s *Sequence) Drop() { s.losses = s.lossesBefore }

// Complete returns a copy of one picture in Annex B. For data without a picture it returns
// a unit without data, and puts that in front of the next.
func (s *Sequence) Complete(codec Codec, data []byte) (Unit, error) {
	if codec != s.codec {
		*s = Sequence{Buffer: s.Buffer, codec: codec, sets: map[int]nal{}, sequences: map[int]*sps{}, pictures: map[int]pps{}}
	}
	_, rest, more := bytes.Cut(data, startCode[1:])
	for more && len(rest) > 0 {
		// Only the units before the first slice are scanned to their end.
		if nal(rest).role(codec).isSlice() {
			return s.picture(rest), nil
		}
		var unit []byte
		unit, rest, more = bytes.Cut(rest, startCode[1:])
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) == 0 {
			continue
		}
		if err := s.note(unit); err != nil {
			return Unit{}, err
		}
	}
	return Unit{}, nil
}

func (s *Sequence) note(unit nal) error {
	switch role := unit.role(s.codec); {
	case role == roleDelimiter:
	case role.isSet():
		return s.keep(unit, role)
	case len(s.held)+len(unit) <= maxHeldBytes:
		s.held = append(append(s.held, startCode...), unit...)
	}
	return nil
}

func setKey(role nalRole, id int) int { return int(role)<<8 | id }

func (s *Sequence) keep(unit nal, role nalRole) error {
	key := setKey(role, 0)
	switch role {
	case roleSequence:
		set, err := readSPS(s.codec, unit)
		if err != nil && s.active != nil {
			return nil // It is damaged, and the last one serves.
		} else if err != nil {
			return err
		}
		key += set.id
		if old := s.sequences[set.id]; old != nil && old.Picture != set.Picture {
			s.forgetPicturesOf(set.id)
		}
		if s.sequences[set.id] = &set; s.active == nil || s.active.id == set.id {
			s.active = &set
		}
	case roleParameters:
		set := readPPS(s.codec, unit)
		key, s.pictures[set.id] = key+set.id, set
	default:
		key += (&reader{rest: unit.payload(s.codec)}).bits(4)
	}
	if bytes.Equal(s.sets[key], unit) {
		return nil
	}
	s.sets[key] = bytes.Clone(unit)
	total := len(s.held)
	for _, set := range s.sets {
		total += len(set)
	}
	if total > 2*maxHeldBytes {
		return fmt.Errorf("the %s parameter sets have more than %d KiB", s.codec, maxHeldBytes>>10)
	}
	// Only a keyframe can take up another sequence, but the decoder must have it before the sets that rest on it.
	if role != roleParameters {
		s.held = append(append(s.held, startCode...), unit...)
	} else if !slices.Contains(s.changed, key) {
		s.changed = append(s.changed, key)
	}
	return nil
}

// forgetPicturesOf drops the picture parameter sets that rest on a sequence which has been replaced.
func (s *Sequence) forgetPicturesOf(sequence int) {
	for id, set := range s.pictures {
		if set.sps == sequence {
			delete(s.pictures, id)
			delete(s.sets, setKey(roleParameters, id))
		}
	}
}

// picture takes the slices of a picture, and all that follows them.
func (s *Sequence) picture(first nal) (u Unit) {
	header := readSlice(s.codec, first)
	s.lossesBefore = s.losses
	u.Key, u.IDR = first.role(s.codec) == roleRefresh, header.restarts
	// By the standard a message lapses here, but some tools write only one, and mean it to stay.
	// ffmpeg may write it behind each keyframe, where it belongs to the picture after.
	if header.restarts && s.statements > 1 && (s.statedAtKey || !s.statedSince) {
		s.stated = Orientation{}
	}
	before := s.statements
	for unit := range nals(s.held) {
		u.Key = u.Key || header.intra && recoveryPoint(unit)
		if turn, ok := unit.orientation(s.codec); ok {
			s.stated, s.statements = turn, s.statements+1
		}
	}
	if states := s.statements > before; u.Key {
		s.statedAtKey, s.statedSince = states, false
	} else if states {
		s.statedSince = true
	}
	if s.sawKey = s.sawKey || u.Key; s.active == nil {
		u.Key = false
		u.Data = s.assemble(first, false)
		return u
	}
	if u.Key {
		s.turn = s.stated
	}
	// Only a keyframe can change the sequence. Any other that seems to is damaged.
	if set, ok := s.pictures[header.pps]; ok && s.sequences[set.sps] != nil && (u.Key || set.sps == s.active.id) {
		if s.active = s.sequences[set.sps]; header.finish(s.active, set) && !header.dependent {
			u.frameNumber, u.field, u.bottom = header.frameNumber, header.field, header.bottom
			u.Order, u.Ordered = s.order(&header), s.active.orderBits > 0
			if s.codec == HEVC && s.active.Coding.Reorder == 0 {
				first = s.bridge(first, &header, &u)
			}
		}
	}
	u.Description, u.Data = s.active.Description, s.assemble(first, u.Key)
	u.Picture.Orientation = s.turn
	return u
}

// order extends a slice's picture order count, which has only its low bits.
func (s *Sequence) order(header *slice) int64 {
	const epoch = 1 << 32 // More than any count.
	if header.restarts {
		s.anchor = s.anchor&^(epoch-1) + 2*epoch
	}
	unused := 64 - s.active.orderBits
	order := s.anchor + (int64(header.order)-s.anchor)<<unused>>unused
	if header.anchors {
		s.anchor = order
	}
	return order
}

func (s *Sequence) assemble(picture []byte, key bool) []byte {
	head := append(make([]byte, 0, 512), 0, 0, 0, 1, 9, 0xf0)
	if s.codec == HEVC {
		head = append(head[:4], 35<<1, 1, 0x50)
	}
	sets := s.changed
	if key {
		sets, s.changed = slices.Sorted(maps.Keys(s.sets)), nil
	} else {
		head = appendNALs(head, s.codec, s.held, nalRole.isSet)
	}
	for _, k := range sets {
		if set, ok := s.sets[k]; ok {
			head = append(append(head, startCode...), set...)
		}
	}
	head = appendNALs(head, s.codec, s.held, func(r nalRole) bool { return !r.isSet() })
	if key && s.turn != (Orientation{}) {
		head = appendOrientation(head, s.codec, s.turn)
	}
	s.held = s.held[:0]
	var data []byte
	if size := len(head) + len(startCode) + len(picture); s.Buffer != nil {
		data = s.Buffer(size)
	} else {
		data = make([]byte, 0, size)
	}
	return append(append(append(data, head...), startCode...), picture...)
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
