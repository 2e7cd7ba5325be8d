package aac

import "encoding/binary"

// Config returns the AudioSpecificConfig, by which FLV declares a track of this format.
func (f Format) Config() []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(f.ObjectType())<<11|uint16(f>>10&15)<<7|uint16(f.Layout())<<3)
}

// Header returns that of an empty frame of this format, for SilenceLike.
func (f Format) Header() []byte { return []byte{0xff, 0xf1, byte(f >> 8), byte(f) & 0xc0, 0, 0, 0} }
