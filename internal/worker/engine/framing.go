package engine

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"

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

// readFLV hands on each H.264 frame in Annex B form, without its timestamps. It stops at the end of r, even inside a frame.
func readFLV(r io.Reader, each func(mpegts.Frame)) error {
	const (
		fileHeaderBytes, tagHeaderBytes, videoHeaderBytes, backPointerBytes = 9, 11, 5, 4
		videoTag, codedFrame, keyframe                                      = 9, 1, 1
	)
	in := bufio.NewReader(r)
	if start, err := in.Peek(3); err == nil && string(start) != "FLV" {
		return errors.New("ffmpeg's output is not FLV")
	}
	_, _ = in.Discard(fileHeaderBytes)
	for {
		var header [backPointerBytes + tagHeaderBytes]byte
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return unlessEOF(err)
		}
		kindAndLength := binary.BigEndian.Uint32(header[backPointerBytes:])
		tag := make([]byte, kindAndLength&0xffffff)
		if _, err := io.ReadFull(in, tag); err != nil {
			return unlessEOF(err)
		}
		if kindAndLength>>24 != videoTag || len(tag) <= videoHeaderBytes || tag[1] != codedFrame {
			continue
		}
		for rest := tag[videoHeaderBytes:]; len(rest) > 0; {
			if len(rest) < 4 || int64(binary.BigEndian.Uint32(rest)) > int64(len(rest)-4) {
				return errors.New("ffmpeg's output has a malformed frame")
			}
			length := binary.BigEndian.Uint32(rest)
			binary.BigEndian.PutUint32(rest, 1) // A start code.
			rest = rest[4+length:]
		}
		each(mpegts.Frame{Key: tag[0]>>4 == keyframe, Data: tag[videoHeaderBytes:]})
	}
}

func unlessEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}
