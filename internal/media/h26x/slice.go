package h26x

// A pps is the start of a picture parameter set.
type pps struct {
	id, sps int
	// An HEVC slice has that many bits before its type, and after it.
	bitsBefore, bitsAfter int
	// dependents says that one may go on with the header of the one before.
	dependents bool
}

func readPPS(codec Codec, unit nal) (p pps) {
	r := reader{rest: unit.payload(codec)}
	p.id, p.sps = r.upTo(255), r.upTo(31)
	if codec == HEVC {
		p.dependents = r.flag()
		p.bitsAfter = r.bits(1)
		p.bitsBefore = r.bits(3)
	}
	return p
}

// payload is what follows the unit's header.
func (n nal) payload(codec Codec) []byte {
	if codec == HEVC {
		return n[min(2, len(n)):]
	}
	return n[1:]
}

// beginsPicture reports whether a slice is the first of its picture. Both codecs say so with their first bit.
func (n nal) beginsPicture(codec Codec) bool {
	payload := n.payload(codec)
	return len(payload) > 0 && payload[0]&0x80 != 0
}

// A slice is the header of a slice, up to its picture order count.
type slice struct {
	reader
	codec Codec
	pps   int
	// intra says that it refers to no other picture. For HEVC it is known only of an IDR picture.
	intra bool
	// restarts says that the order is counted afresh, and anchors that later counts are relative to this one.
	restarts, anchors bool
	// later says that it is not the first of an HEVC picture.
	later bool

	// finish sets the rest.
	frameNumber, order int
	field, bottom      bool
	dependent          bool
}

// readSlice reads as far as it can without the parameter sets.
func readSlice(codec Codec, unit nal) slice {
	s := slice{reader: reader{rest: unit.payload(codec)}, codec: codec}
	if codec == H264 {
		s.golomb() // Its first macroblock.
		s.intra = s.golomb()%5 == 2
		s.restarts, s.anchors = unit[0]&31 == 5, unit[0]&0x60 != 0
	} else {
		kind := unit[0] >> 1 & 63
		if s.later = !s.flag(); kind >= 16 && kind <= 23 {
			s.skip(1)
		}
		leading, discardable := kind >= 6 && kind <= 9, kind < 16 && kind&1 == 0
		s.restarts, s.anchors = kind >= 16 && kind <= 20, !leading && !discardable && len(unit) > 1 && unit[1]&7 == 1
		s.intra = kind == 19 || kind == 20
	}
	s.pps = s.upTo(255)
	return s
}

// finish reads on, and reports whether the header was whole.
func (s *slice) finish(sequence *sps, picture pps) bool {
	if s.codec == HEVC {
		if s.intra {
			return !s.cut // An IDR picture's count is 0.
		}
		if s.later {
			if s.dependent = picture.dependents && s.flag(); s.dependent {
				return !s.cut
			}
			s.skip(indexBits(sequence.macroblocks))
		}
		s.skip(picture.bitsBefore)
		s.golomb()
		s.skip(picture.bitsAfter)
	}
	if sequence.separatePlanes {
		s.skip(2)
	}
	if s.codec == H264 {
		s.frameNumber = s.bits(sequence.frameNumberBits)
		s.field = sequence.Coding.Interlaced && s.flag()
		if s.bottom = s.field && s.flag(); s.restarts {
			s.golomb()
		}
	}
	s.order = s.bits(sequence.orderBits)
	return !s.cut
}
