package h26x

// This file bridges the loss of an HEVC frame in a track without B-frames. A decoder would put grey in its place, and the
// grey would last until the next keyframe. So the frames after it are renumbered, to refer to the picture before the loss.

// losses has the order of the last picture, and how much of the order has been bridged since the last keyframe.
type losses struct{ last, bridged int64 }

// bridge returns the slices of a picture with that order, renumbered for all losses since the last keyframe.
func (s *Sequence) bridge(slices []byte, header *slice, u *Unit) []byte {
	last := s.losses.last
	if s.losses.last = u.Order; u.Key {
		s.losses.bridged = 0
	} else if reference := u.Order - int64(header.nearestReference(s.active)); reference > last && reference < u.Order {
		s.losses.bridged, u.AfterLoss = s.losses.bridged+reference-last, true
	}
	if s.losses.bridged == 0 {
		return slices
	}
	var out []byte
	for unit := range nals(append(startCode[:4:4], slices...)) {
		if unit.role(HEVC).isSlice() {
			h := readSlice(HEVC, unit)
			if h.finish(s.active, s.pictures[h.pps]) && !h.dependent {
				out = appendEscaped(out, overwrite(unit, 16+h.at-s.active.orderBits, s.active.orderBits, int(u.Order-s.losses.bridged)))
				continue
			}
		}
		out = append(append(out, startCode...), unit...)
	}
	return out[len(startCode):]
}

// nearestReference reads on from the order count. It returns how far back the latest reference is, or 0 if that cannot be told.
func (s *slice) nearestReference(sequence *sps) (distance int) {
	sets := sequence.nearestReferences
	if s.flag() {
		if index := s.bits(indexBits(len(sets))); index < len(sets) {
			distance = sets[index]
		}
	} else if predicted := len(sets) > 0 && s.flag(); !predicted && s.golomb() > 0 {
		s.golomb() // The later references.
		distance = 1 + s.golomb()
	}
	if s.cut {
		return 0
	}
	return distance
}
