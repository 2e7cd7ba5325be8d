package h26x

import (
	"bytes"
	"math/bits"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// A reader takes the fields of a NAL unit, less its emulation prevention bytes. Past the end it reads zeros, and is cut.
type reader struct {
	rest        []byte
	word        uint64
	left, zeros int
	// at counts the bits that have been read.
	at  int
	cut bool
}

// bits reads up to 32.
func (r *reader) bits(n int) int {
	for r.left < n {
		var next byte
		if len(r.rest) == 0 {
			r.cut = true
		} else if next, r.rest = r.rest[0], r.rest[1:]; next == 3 && r.zeros >= 2 {
			r.zeros = 0
			continue
		}
		if r.zeros++; next != 0 {
			r.zeros = 0
		}
		r.word, r.left = r.word<<8|uint64(next), r.left+8
	}
	r.left, r.at = r.left-n, r.at+n
	return int(r.word >> r.left & (1<<n - 1))
}

func (r *reader) flag() bool { return r.bits(1) == 1 }

func (r *reader) skip(n int) {
	for ; n > 0; n -= 32 {
		r.bits(min(n, 32))
	}
}

// golomb reads an unsigned Exp-Golomb code. It also passes over a signed one.
func (r *reader) golomb() int {
	zeros := 0
	for ; !r.flag(); zeros++ {
		if zeros == 31 {
			r.cut = true
			return 0
		}
	}
	return 1<<zeros - 1 + r.bits(zeros)
}

// upTo reads such a code, and takes one that is out of range for the end of what can be trusted.
func (r *reader) upTo(most int) int {
	n := r.golomb()
	if n > most {
		r.cut = true
		return 0
	}
	return n
}

func (r *reader) skipGolombs(n int) {
	for ; n > 0 && !r.cut; n-- {
		r.golomb()
	}
}

// indexBits is the length of a field that picks one of so many.
func indexBits(choices int) int { return bits.Len(uint(max(choices, 1) - 1)) }

// overwrite returns a unit without its emulation prevention, and with the low bits of a value in the field that begins at that bit.
func overwrite(unit nal, at, size, value int) []byte {
	plain := h264.EmulationPreventionRemove(unit)
	for i := at; i < min(at+size, 8*len(plain)); i++ {
		shift := 7 - i%8
		plain[i/8] = plain[i/8]&^(1<<shift) | byte(value>>(at+size-1-i)&1)<<shift
	}
	return plain
}

// A writer makes the payload of a NAL unit.
type writer struct {
	payload []byte
	free    int
}

func (w *writer) bits(n, value int) {
	for n--; n >= 0; n-- {
		if w.free == 0 {
			w.payload, w.free = append(w.payload, 0), 8
		}
		w.free--
		w.payload[len(w.payload)-1] |= byte(value>>n&1) << w.free
	}
}

func (w *writer) golombs(values ...int) {
	for _, v := range values {
		w.bits(2*bits.Len(uint(v+1))-1, v+1)
	}
}

// appendTo ends the unit, and adds it to a frame.
func (w *writer) appendTo(frame []byte) []byte {
	w.bits(1, 1)
	return appendEscaped(frame, w.payload)
}

// appendEscaped adds a start code and a unit, with the bytes that keep any of that from being taken for a start code.
func appendEscaped(frame, unit []byte) []byte {
	frame = append(frame, startCode...)
	for _, b := range unit {
		if b <= 3 && bytes.HasSuffix(frame, []byte{0, 0}) {
			frame = append(frame, 3)
		}
		frame = append(frame, b)
	}
	return frame
}
