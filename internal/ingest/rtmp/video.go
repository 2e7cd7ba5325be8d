package rtmp

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

var startCode = []byte{0, 0, 0, 1}

var errConfig = errors.New("the video's configuration record is cut short")

// video returns a configuration record as a frame that has only parameter sets.
func (r *tagReader) video(codec mpegts.Codec, t tag, msg *rawmessage.Message) (_ mpegts.Codec, f mpegts.Frame, err error) {
	offsetMs := 0
	switch {
	case t.packet == packetConfig && len(t.payload) > 0:
		f.Data, err = r.config(codec, t.payload)
		return codec, f, err
	case t.packet == packetFrame && len(t.payload) > 3:
		offsetMs, t.payload = int(int32(number(t.payload[:3])<<8)>>8), t.payload[3:]
	case t.packet != packetFrameNoOffset:
		return codec, f, nil
	}
	f.DTS = r.stamp(msg)
	f.PTS = f.DTS.Add(int64(offsetMs) * mpegts.TicksPerMs)
	annexB(&f, t.payload, r.lengthBytes, r.startCodes)
	return codec, f, nil
}

// config reads an avcC or hvcC record (ISO/IEC 14496-15).
func (r *tagReader) config(codec mpegts.Codec, record []byte) (sets []byte, err error) {
	// No record begins with a 0. Some encoders send their parameter sets as they are, and perhaps their frames too.
	if r.startCodes = bytes.HasPrefix(record, startCode) || bytes.HasPrefix(record, startCode[1:]); r.startCodes {
		r.lengthBytes = 4
		return record, nil
	}
	// Each list of sets starts with a count. For HEVC a type comes first, and the count has two bytes.
	lengthAt, lists, head := 4, 2, 1
	if codec == mpegts.HEVC {
		lengthAt, head = 21, 3
	}
	if len(record) < lengthAt+2 {
		return nil, errConfig
	}
	r.lengthBytes, record = int(record[lengthAt]&3)+1, record[lengthAt+1:]
	if codec == mpegts.HEVC {
		lists, record = int(record[0]), record[1:]
	}
	for ; lists > 0 && len(record) >= head; lists-- {
		count := int(record[head-1])
		if codec == mpegts.H264 && lists == 2 {
			count &= 31
		}
		for record = record[head:]; count > 0; count-- {
			if len(record) < 2 || len(record) < 2+number(record[:2]) {
				return nil, errConfig
			}
			end := 2 + number(record[:2])
			sets, record = append(append(sets, 0, 0, 0, 1), record[2:end]...), record[end:]
		}
	}
	return sets, nil
}

// annexB sets f's data to the frame, with a start code in place of the length before each unit.
// With the usual four bytes, it needs no copy.
// A length that overruns the frame is damage, and the unit gets all that is left.
func annexB(f *mpegts.Frame, frame []byte, lengthBytes int, expected bool) {
	if lengthBytes == 0 {
		lengthBytes = 4 // No record came: the parameter sets are in the frames.
	}
	if hasStartCodes(frame, lengthBytes, expected) {
		f.Data = frame
		return
	}
	for rest := frame; len(rest) >= lengthBytes; {
		end := lengthBytes + number(rest[:lengthBytes])
		end, f.Damaged = min(end, len(rest)), end > len(rest)
		f.LastUnit = end - lengthBytes
		if lengthBytes == 4 {
			binary.BigEndian.PutUint32(rest, 1)
			f.Data = frame[:len(f.Data)+end]
		} else if end > lengthBytes {
			f.Data = append(append(f.Data, 0, 0, 0, 1), rest[lengthBytes:end]...)
		}
		rest = rest[end:]
	}
}

// hasStartCodes reports whether an encoder has left its frame in Annex B: it begins like that, and its lengths do not add up.
// A code of three bytes also begins a common length, so it counts only where codes are expected.
func hasStartCodes(frame []byte, lengthBytes int, expected bool) bool {
	if !bytes.HasPrefix(frame, startCode) && (!expected || !bytes.HasPrefix(frame, startCode[1:])) {
		return false
	}
	at := 0
	for at+lengthBytes <= len(frame) {
		at += lengthBytes + number(frame[at:at+lengthBytes])
	}
	return at != len(frame)
}
