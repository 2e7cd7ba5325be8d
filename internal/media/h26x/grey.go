package h26x

import (
	"errors"
	"slices"
)

// This file writes H.264 without an encoder.

const (
	// plainPPS is the id of the picture parameter set for that, which spares a picture the track's arithmetic coding.
	plainPPS     = 1
	noDeblocking = 1
)

func appendPlainPPS(frame []byte, sequence *sps) []byte {
	set := writer{payload: []byte{0x68}}
	set.golombs(plainPPS, sequence.id)
	set.bits(2, 0)       // Variable-length codes.
	set.golombs(0, 0, 0) // One slice group, and one reference in each list.
	set.bits(3, 0)       // No weights.
	set.golombs(0, 0, 0) // The quantizers.
	set.bits(3, 0b100)   // Slices say whether they are deblocked.
	return set.appendTo(frame)
}

// GreyBefore returns so many grey pictures, which are numbered as the frames that lead up to an H.264 keyframe.
func GreyBefore(key []byte, count int) (frames [][]byte, _ error) {
	var track Sequence
	unit, err := track.Complete(H264, key)
	if err != nil {
		return nil, err
	} else if track.active == nil {
		return nil, errors.New("its first frame has no sequence parameter set")
	}
	sets := appendPlainPPS(slices.Concat(startCode, track.sets[setKey(roleSequence, track.active.id)]), track.active)
	sets = append(sets, 0, 0, 1, 6, seiRecoveryPoint, 1, 0b1100_0100, 0x80) // Each is whole at once.
	for back := count; back > 0; back-- {
		frames = append(frames, appendGrey(slices.Clip(sets), track.active, unit.frameNumber-back, int(unit.Order)-2*back))
	}
	return frames, nil
}

func appendGrey(frame []byte, sequence *sps, frameNumber, order int) []byte {
	const allIntra, flat = 7, 3
	picture := writer{payload: []byte{0x41}}
	picture.golombs(0, allIntra, plainPPS)
	picture.bits(sequence.frameNumberBits, frameNumber)
	if sequence.Coding.Interlaced {
		picture.bits(1, 0) // It is no field.
	}
	picture.bits(sequence.orderBits, order)
	if sequence.orderOffsets {
		picture.golombs(0)
	}
	picture.bits(1, 0) // The references are marked as usual.
	picture.golombs(0, noDeblocking)
	// After its type, a macroblock says how its chroma is predicted, unless that is coded as luma is. It keeps its quantizer, and has no coefficients.
	zeros := make([]int, [...]int{2, 3, 3, 4}[sequence.Coding.Chroma])
	for i := range sequence.macroblocks {
		if sequence.pairs && i%2 == 0 {
			picture.bits(1, 0)
		}
		picture.golombs(flat)
		picture.golombs(zeros...)
	}
	return picture.appendTo(frame)
}
