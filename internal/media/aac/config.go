package aac

import "encoding/binary"

// Config returns the AudioSpecificConfig, by which FLV declares a track of this format.
func (f Format) Config() []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(f.ObjectType())<<11|uint16(f>>10&15)<<7|uint16(f.Layout())<<3)
}
