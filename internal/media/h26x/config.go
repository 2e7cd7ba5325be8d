package h26x

import (
	"encoding/binary"
	"errors"
)

// DecoderConfig returns the record by which FLV and MP4 declare a track, from a keyframe's first parameter sets (ISO/IEC 14496-15).
// It says that each unit follows four bytes with its length.
func DecoderConfig(codec Codec, keyframe []byte) ([]byte, error) {
	vps, sps, pps := FirstSets(codec, keyframe)
	if len(sps) < 4 || pps == nil || codec == HEVC && vps == nil {
		return nil, errors.New("the keyframe lacks a parameter set")
	}
	if codec == H264 {
		record := appendSized([]byte{1, sps[1], sps[2], sps[3], 0xff, 0xe1}, sps)
		return appendSized(append(record, 1), pps), nil
	}
	track, err := Describe(codec, keyframe)
	if err != nil {
		return nil, err
	}
	const profileBytes = 12
	r := reader{rest: sps[2:]}
	layers, record := byte(r.bits(8)), []byte{1}
	for range profileBytes {
		record = append(record, byte(r.bits(8)))
	}
	depth := 0xf8 | (track.Coding.Depth - 8)
	record = append(record, 0xf0, 0, 0xfc, 0xfc|track.Coding.Chroma, depth, depth, 0, 0, (layers>>1&7+1)<<3|layers&1<<2|3, 3)
	for _, set := range [][]byte{vps, sps, pps} {
		record = appendSized(append(record, set[0]>>1&63, 0, 1), set)
	}
	return record, nil
}

func appendSized(record, set []byte) []byte {
	return append(binary.BigEndian.AppendUint16(record, uint16(len(set))), set...)
}

// AppendWithLengths appends an Annex B frame as FLV and MP4 hold it. It leaves out the delimiter, which only MPEG-TS wants.
func AppendWithLengths(out []byte, codec Codec, frame []byte) []byte {
	for unit := range nals(frame) {
		if unit.role(codec) != roleDelimiter {
			out = append(binary.BigEndian.AppendUint32(out, uint32(len(unit))), unit...)
		}
	}
	return out
}
