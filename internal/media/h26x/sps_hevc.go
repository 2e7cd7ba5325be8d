package h26x

import (
	"bytes"
	"fmt"
	"math/bits"
)

func (s *sps) readHEVC(unit nal) error {
	r := &reader{rest: unit[min(2, len(unit)):]}
	r.skip(4)
	subLayers := r.bits(3)
	r.skip(1)
	s.readProfile(r, subLayers)
	s.id = r.upTo(15)
	s.readSampling(r)
	width, height := r.upTo(maxSize), r.upTo(maxSize)
	s.Picture.Width, s.Picture.Height = width, height
	s.crop(r, 1)
	s.Coding.Depth = uint8(8 + r.upTo(8))
	r.golomb() // The depth of chroma.
	s.orderBits = 4 + r.upTo(12)
	if !r.flag() {
		subLayers = 0 // Only the highest gives its buffer.
	}
	for range 1 + subLayers {
		s.Coding.Buffers = max(s.Coding.Buffers, 1+min(r.golomb(), MaxReorder))
		s.Coding.Reorder = max(s.Coding.Reorder, min(r.golomb(), MaxReorder))
		r.golomb()
	}
	if r.cut {
		return errCutShort
	}
	side := 8 << (r.upTo(3) + r.upTo(3))
	s.macroblocks = (width + side - 1) / side * ((height + side - 1) / side)
	s.skipTools(r)
	if r.flag() && !r.cut {
		s.readDisplay(r)
		// Each field is then a picture, with half of the frame's lines.
		if r.skip(1); r.flag() && !r.cut {
			s.Picture.PixelHeight *= 2
		}
	}
	return nil
}

// readProfile makes the codec's name (ISO/IEC 14496-15, annex E).
func (s *sps) readProfile(r *reader, subLayers int) {
	r.skip(2)
	tier, profile, compatible := r.bits(1), r.bits(5), bits.Reverse32(uint32(r.bits(32)))
	var constraints [6]byte
	for i := range constraints {
		constraints[i] = byte(r.bits(8))
	}
	s.Name = fmt.Sprintf("hvc1.%d.%X.%c%d", profile, compatible, "LH"[tier], r.bits(8))
	for _, flags := range bytes.TrimRight(constraints[:], "\x00") {
		s.Name += fmt.Sprintf(".%02X", flags)
	}
	if subLayers > 0 {
		// Each may have a profile and a level of its own.
		present := r.bits(16) >> (16 - 2*subLayers)
		r.skip(88*bits.OnesCount(uint(present&0xaaaa)) + 8*bits.OnesCount(uint(present&0x5555)))
	}
}

// skipTools passes over what lies between the size of a coding tree unit and the usability information.
func (s *sps) skipTools(r *reader) {
	r.skipGolombs(4) // The sizes of transforms.
	if scaled := r.flag(); scaled && r.flag() {
		for size, lists := range [...]int{6, 6, 6, 2} {
			for range lists {
				if r.flag() {
					r.skipGolombs([...]int{16, 64, 65, 65}[size])
				} else {
					r.golomb()
				}
			}
		}
	}
	if r.skip(2); r.flag() { // PCM.
		r.skip(8)
		r.skipGolombs(2)
		r.skip(1)
	}
	s.readReferenceSets(r)
	if r.flag() { // Long-term references.
		r.skip(r.upTo(32) * (s.orderBits + 1))
	}
	r.skip(2)
}

// readReferenceSets reads the short-term sets. One may be predicted from the one before, with a flag for each of its pictures.
func (s *sps) readReferenceSets(r *reader) {
	pictures := 0
	s.nearestReferences = make([]int, r.upTo(64))
	for set := range s.nearestReferences {
		if set == 0 || !r.flag() {
			earlier := r.upTo(MaxReorder)
			pictures = earlier + r.upTo(MaxReorder)
			for i := range pictures {
				if distance := 1 + r.golomb(); i == 0 && earlier > 0 {
					s.nearestReferences[set] = distance
				}
				r.skip(1)
			}
			continue
		}
		r.skip(1)
		r.golomb()
		candidates := pictures + 1
		for pictures = 0; candidates > 0; candidates-- {
			if used := r.flag(); used || r.flag() {
				pictures++
			}
		}
	}
}
