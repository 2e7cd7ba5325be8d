package engine

import (
	"encoding/binary"
	"errors"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// Frames go to ffmpeg in IVF and come back in FLV. Both give a frame's length before it,
// where MPEG-TS shows that a frame has ended only when the next begins.

// inputMagic begins an IVF file. The pipeline writes it first, to see when a process has started.
const inputMagic = "DKIF"

// inputOrigin is the time of the first frame. No other is earlier by as much.
const inputOrigin int64 = 1 << 32

// inputHeader returns the rest of the file's header.
func (r *recipe) inputHeader() []byte {
	const headerBytes, ticksPerSecond = 32 - len(inputMagic), 1000 * mpegts.TicksPerMs
	header := append(make([]byte, 0, headerBytes), "\x00\x00\x20\x00H264"...) // The command line names the true codec.
	header = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(header, uint16(r.picture.Width)), uint16(r.picture.Height))
	header = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(header, ticksPerSecond), 1)
	return header[:headerBytes]
}

// inputFrame frames one of a track's access units.
func inputFrame(track *mpegts.Track, frame mpegts.Frame) [][]byte {
	// ffmpeg would start its filters again wherever the message comes or goes, and lose their count of frames.
	data, ticks := h26x.WithoutOrientation(h26x.Codec(track.Codec), frame.Data), frame.PTS.Sub(track.Units[0].PTS)
	header := binary.LittleEndian.AppendUint32(make([]byte, 0, 12), uint32(len(data)))
	return [][]byte{binary.LittleEndian.AppendUint64(header, uint64(inputOrigin+ticks)), data}
}

// An flvReader finds the H.264 frames in what has come of one output.
type flvReader struct {
	// rest is what has not been read, and begun says that the file's header has.
	rest  []byte
	begun bool
}

// read adds data, and returns the frames that it completes, in Annex B form and without their timestamps.
func (r *flvReader) read(data []byte) (frames []mpegts.Frame, _ error) {
	const (
		fileHeaderBytes, tagHeaderBytes, videoHeaderBytes, backPointerBytes = 9, 11, 5, 4
		videoTag, codedFrame, keyframe                                      = 9, 1, 1
	)
	if r.rest = append(r.rest, data...); !r.begun && len(r.rest) >= fileHeaderBytes {
		if string(r.rest[:3]) != "FLV" {
			return nil, errors.New("ffmpeg's output is not FLV")
		}
		r.rest, r.begun = r.rest[fileHeaderBytes:], true
	}
	for len(r.rest) >= backPointerBytes+tagHeaderBytes {
		kindAndLength := binary.BigEndian.Uint32(r.rest[backPointerBytes:])
		end := backPointerBytes + tagHeaderBytes + int(kindAndLength&0xffffff)
		if end > len(r.rest) {
			break
		}
		tag := r.rest[backPointerBytes+tagHeaderBytes : end : end]
		if r.rest = r.rest[end:]; kindAndLength>>24 != videoTag || len(tag) <= videoHeaderBytes || tag[1] != codedFrame {
			continue
		}
		for rest := tag[videoHeaderBytes:]; len(rest) > 0; {
			if len(rest) < 4 || int64(binary.BigEndian.Uint32(rest)) > int64(len(rest)-4) {
				return nil, errors.New("ffmpeg's output has a malformed frame")
			}
			length := binary.BigEndian.Uint32(rest)
			binary.BigEndian.PutUint32(rest, 1) // A start code.
			rest = rest[4+length:]
		}
		frames = append(frames, mpegts.Frame{Key: tag[0]>>4 == keyframe, Data: tag[videoHeaderBytes:]})
	}
	return frames, nil
}
