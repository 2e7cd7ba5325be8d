package h26x

import (
	"errors"
	"slices"
)

// A Repeater shows the last picture of an H.264 track again, without an encoder. It puts in a frame whose macroblocks are
// all skipped, and renumbers those that follow. The track must be progressive, without B-frames, and use one reference.
type Repeater struct {
	// key is the last keyframe, whose parameter sets are read when they are first needed.
	key      []byte
	sequence sps
	// frames counts those since then, and added the repeats among them.
	frames, added int
}

// Pass takes the track's next frame, and returns it as it must now be.
func (r *Repeater) Pass(frame []byte, key bool) []byte {
	if key {
		*r = Repeater{key: frame}
	}
	if r.frames++; r.added == 0 {
		return frame
	}
	var out []byte
	for unit := range nals(frame) {
		if !unit.role(H264).isSlice() {
			out = append(append(out, startCode...), unit...)
			continue
		}
		out = appendEscaped(out, overwrite(unit, 8+readSlice(H264, unit).at, r.sequence.frameNumberBits, r.frames-1))
	}
	return out
}

// Repeat returns a frame that shows the last one again.
func (r *Repeater) Repeat() ([]byte, error) {
	if r.added == 0 {
		sets := slices.DeleteFunc(slices.Collect(nals(r.key)), func(n nal) bool { return n.role(H264) != roleSequence })
		var err error
		if r.sequence, err = activeSPS(H264, sets[:min(1, len(sets))], nil, nil); err != nil {
			return nil, err
		}
		if !r.sequence.inOrder || r.sequence.Coding.Interlaced {
			return nil, errors.New("a picture cannot be repeated in a track that has fields or may have B-frames")
		}
	}
	const allPredicted = 5
	picture := writer{payload: []byte{0x41}}
	picture.golombs(0, allPredicted, plainPPS)
	picture.bits(r.sequence.frameNumberBits, r.frames)
	picture.bits(3, 0) // The references are the usual ones, and are marked as usual.
	picture.golombs(0, noDeblocking, r.sequence.macroblocks)
	r.frames, r.added = r.frames+1, r.added+1
	return picture.appendTo(appendPlainPPS([]byte{0, 0, 0, 1, 9, 0xf0}, &r.sequence)), nil
}
