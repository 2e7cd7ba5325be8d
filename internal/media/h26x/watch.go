package h26x

import (
	"bytes"
	"fmt"
)

// unitHeadBytes holds the ids in a slice's header or a picture parameter set.
const unitHeadBytes = 32

// A Watch searches a track for a picture that is laid out unlike the first, for which alone a transcoder is set up and paid.
// It reads every byte, because a decoder finds a start code anywhere. It trusts no decoder to replace a parameter set:
// an id that has once stood for another layout always does.
type Watch struct {
	codec Codec
	first layout
	// sequences says, by id, which other layout a set has had. uses has a bit for each sequence that a picture parameter set has named.
	sequences map[int]string
	uses      map[int]uint32

	// unit is the start of the current one, of which wanted more bytes are needed. zeros counts those that ended the last piece.
	unit          []byte
	wanted, zeros int
	err           error
}

// A layout is what decides where a decoded picture's samples lie, how a scaler reads them, and how many such pictures are kept.
type layout struct {
	width, height                      int
	chroma, depth, matrix              uint8
	interlaced, fullRange, rangeStated bool
	buffers, bufferBytes               int
}

func layoutOf(p Picture, c Coding) layout {
	return layout{p.Width, p.Height, c.Chroma, c.Depth, c.Color.Matrix, c.Interlaced, c.FullRange, c.RangeStated, c.Buffers, c.BufferBytes}
}

func (l layout) String() string {
	s := fmt.Sprintf("%dx%d %s in %d bits", l.width, l.height, [...]string{"grey", "4:2:0", "4:2:2", "4:4:4"}[l.chroma], l.depth)
	if l.matrix == 0 {
		s += " RGB"
	} else if l.matrix != Unspecified {
		s += fmt.Sprint(" of colour matrix ", l.matrix)
	}
	if l.fullRange {
		s += " in full range"
	} else if l.rangeStated {
		s += " in limited range"
	}
	if l.interlaced {
		s += " interlaced"
	}
	return fmt.Sprintf("%s with %d buffers", s, l.buffers)
}

// NewWatch returns a watch for a track whose first frame is so described.
func NewWatch(codec Codec, p Picture, c Coding) *Watch {
	return &Watch{codec: codec, first: layoutOf(p, c), sequences: map[int]string{}, uses: map[int]uint32{}}
}

// Add takes the next piece of a frame.
func (w *Watch) Add(piece []byte) {
	for len(piece) > 0 {
		end := w.startCodeEnd(piece)
		if w.wanted > 0 {
			w.collect(piece[:end])
		}
		if end == len(piece) {
			w.zeros = w.zerosBefore(piece, end)
			return
		}
		w.endUnit()
		piece, w.wanted, w.zeros = piece[end+1:], unitHeadBytes, 0
	}
}

// startCodeEnd returns where the last byte of the first start code is, or else the length.
func (w *Watch) startCodeEnd(piece []byte) int {
	for at := 0; ; at++ {
		found := bytes.IndexByte(piece[at:], 1)
		if found < 0 {
			return len(piece)
		}
		if at += found; w.zerosBefore(piece, at) == 2 {
			return at
		}
	}
}

// zerosBefore counts no more than two.
func (w *Watch) zerosBefore(piece []byte, at int) (zeros int) {
	for ; zeros < 2; zeros++ {
		if zeros == at {
			return min(zeros+w.zeros, 2)
		} else if piece[at-1-zeros] != 0 {
			break
		}
	}
	return zeros
}

func (w *Watch) collect(part []byte) {
	if len(w.unit) == 0 && len(part) > 0 && nal(part[:1]).role(w.codec) == roleSequence {
		w.wanted = maxHeldBytes
	}
	part = part[:min(len(part), w.wanted)]
	w.unit, w.wanted = append(w.unit, part...), w.wanted-len(part)
}

// EndFrame reports whether any picture so far may be unlike the first.
func (w *Watch) EndFrame() error {
	w.endUnit()
	return w.err
}

func (w *Watch) endUnit() {
	unit := nal(bytes.TrimRight(w.unit, "\x00"))
	if w.unit, w.wanted = w.unit[:0], 0; len(unit) == 0 || w.err != nil {
		return
	}
	switch role := unit.role(w.codec); {
	case role == roleSequence:
		w.noteSequence(unit)
	case role == roleParameters:
		set := readPPS(w.codec, unit)
		w.uses[set.id] |= 1 << set.sps
	case role.isSlice() && len(w.sequences) > 0:
		uses := w.uses[readSlice(w.codec, unit).pps]
		for id := range 32 {
			if other, changed := w.sequences[id]; changed && uses>>id&1 != 0 {
				w.err = fmt.Errorf("the picture changes inside the segment, from %s to %s; begin a new segment at that keyframe", w.first, other)
			}
		}
	}
}

func (w *Watch) noteSequence(unit nal) {
	set, err := readSPS(w.codec, unit)
	if err != nil {
		w.sequences[set.id] = "one that cannot be read"
		return
	}
	got := layoutOf(set.Picture, set.Coding)
	covered := got
	if covered.buffers = max(got.buffers, w.first.buffers); covered != w.first {
		w.sequences[set.id] = got.String()
	}
}
