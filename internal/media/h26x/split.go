package h26x

import "bytes"

// HeadBytes is how much of a unit a Splitter needs: its header, and the first bit of a slice.
const HeadBytes = 3

// A Splitter finds where one picture ends in Annex B data, which may come in pieces of any size. Its zero value is ready.
type Splitter struct {
	scanned int
	// pictured says that a slice has been seen. If others have followed the last one, they begin at prefix.
	pictured, followed bool
	prefix             int
}

// Next returns where the second picture begins, or -1 if that has not come. It reads only what has been added since it last returned -1.
func (s *Splitter) Next(codec Codec, data []byte) int {
	for {
		found := bytes.Index(data[s.scanned:], startCode[1:])
		if found < 0 {
			s.scanned = max(s.scanned, len(data)-2)
			return -1
		}
		at := s.scanned + found
		unit := nal(data[at+3:])
		if len(unit) < HeadBytes {
			s.scanned = at
			return -1
		}
		s.scanned = at + 3
		role := unit.role(codec)
		if s.pictured && !s.followed && (role.isSlice() || unit.leads(codec)) {
			s.followed, s.prefix = true, at
		}
		switch end := s.prefix; {
		case s.pictured && (role == roleDelimiter || role.isSlice() && unit.beginsPicture(codec)):
			*s = Splitter{}
			return len(bytes.TrimRight(data[:end], "\x00"))
		case role.isSlice():
			s.pictured, s.followed = true, false
		}
	}
}

// Pictured reports whether a slice has been seen since Next last found a picture.
func (s *Splitter) Pictured() bool { return s.pictured }

// leads reports whether the unit belongs to the picture after it.
func (n nal) leads(codec Codec) bool {
	if role := n.role(codec); role.isSet() || role == roleDelimiter {
		return true
	}
	return codec == H264 && n[0]&31 == 6 || codec == HEVC && n[0]>>1&63 == 39
}

// Continues reports whether data goes on with a picture: in the middle of a unit, or at a later slice if it has that picture's timestamp.
func Continues(codec Codec, data []byte, sameTime bool) bool {
	rest := bytes.TrimLeft(data, "\x00")
	if len(rest) < 2 || rest[0] != 1 || len(data)-len(rest) < 2 {
		return len(rest) > 0
	}
	unit := nal(rest[1:])
	return sameTime && unit.role(codec).isSlice() && !unit.beginsPicture(codec)
}

// EndOfPicture returns how much of data belongs to the picture that it continues.
func EndOfPicture(codec Codec, data []byte) int {
	if end := (&Splitter{pictured: true}).Next(codec, data); end >= 0 {
		return end
	}
	return len(data)
}
