package mpegts

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

const (
	pmtPID   = 0x1000
	videoPID = 0x100
	audioPID = 0x101

	markBytes = 32
)

// A Frame is a unit with its bytes: Annex B for video, ADTS for audio.
type Frame struct {
	PTS, DTS Time
	Key      bool
	Data     []byte
	// Untimed marks audio from a Reader that came without a timestamp. It goes on where the audio before it ended.
	Untimed bool
	// Damaged marks video from an encoder of which a part is known to be missing.
	Damaged bool
	// LastUnit, if not 0, is the length of the last NAL unit, which its container gave. No other begins within it.
	LastUnit int
}

// Write makes a segment of one program. Either track may be empty, and each is in decoding order.
// Counters start afresh and say so, which lets segments that were written apart play in a row.
func Write(codec Codec, video, audio []Frame) []byte {
	audioCodec := AAC
	if len(video) == 0 {
		codec = 0
	}
	if len(audio) == 0 {
		audioCodec = 0
	}
	w := NewWriter(codec, audioCodec, "", 0)
	w.Interleave(video, audio)
	return w.Bytes()
}

// Interleave adds the frames of both tracks, in decoding order.
func (w *Writer) Interleave(video, audio []Frame) {
	packets := 1 // Room for a Stamp.
	for _, track := range [][]Frame{video, audio} {
		for _, frame := range track {
			packets += len(frame.Data)/bodyBytes + 2
		}
	}
	w.out = slices.Grow(w.out, packets*PacketBytes)
	for len(video)+len(audio) > 0 {
		if len(audio) == 0 || len(video) > 0 && VideoFirst(video[0].DTS, audio[0].DTS) {
			w.Video(video[0])
			video = video[1:]
		} else {
			w.Audio(audio[0])
			audio = audio[1:]
		}
	}
}

// VideoFirst reports whether, of two frames with these decoding times, Write puts the video before the audio.
func VideoFirst(video, audio Time) bool { return video.Sub(audio) <= 0 }

// A Writer makes a segment frame by frame.
type Writer struct {
	writer
	pictures, sounds stream
}

// NewWriter starts a segment of about sizeHint bytes with its PAT and PMT. The codec of a missing track is 0.
func NewWriter(video, audio Codec, descriptors string, sizeHint int) *Writer {
	w := &Writer{writer{out: make([]byte, 0, sizeHint)}, stream{pid: videoPID}, stream{pid: audioPID}}
	w.tables(video, audio, descriptors)
	return w
}

// StatePictureSizes has Video state each frame's size, if it is under 64 KiB. A live reader then need not wait for the next frame.
func (w *Writer) StatePictureSizes() { w.pictures.sized = true }

// Video adds a video frame.
func (w *Writer) Video(frame Frame) { w.frame(&w.pictures, frame) }

// Audio adds an audio frame.
func (w *Writer) Audio(frame Frame) { w.frame(&w.sounds, frame) }

// VideoInPlace adds a video frame that fills that many packets, and at least one.
// It begins with frame.Data, which must fit the first packet. fill writes the rest, a packet at a time.
func (w *Writer) VideoInPlace(frame Frame, packets int, fill func(room []byte)) {
	room := w.first(&w.pictures, frame, PacketBytes)
	fill(room[copy(room, frame.Data):])
	for range packets - 1 {
		fill(w.next(&w.pictures, nil, PacketBytes))
	}
}

// Bytes returns the segment so far. Later frames do not change it.
func (w *Writer) Bytes() []byte { return w.out }

// Use gives a writer whose bytes have been taken an empty buffer for the next.
func (w *Writer) Use(buffer []byte) { w.out = buffer }

// Take returns Bytes, and keeps none of them.
func (w *Writer) Take() (data []byte) {
	data, w.out = w.out, nil
	return data
}

// Stamp appends a packet that holds the mark, and that players skip.
func Stamp(segment []byte, mark [markBytes]byte) []byte {
	w := writer{out: segment}
	p := w.blank()
	copy(p, []byte{syncByte, nullPID >> 8, nullPID & 0xff, 0x10})
	copy(p[PacketBytes-len(mark):], mark[:])
	return w.out
}

type writer struct {
	out      []byte
	clockPID uint16
}

type stream struct {
	pid     uint16
	packets int
	sized   bool
}

var stuffing = bytes.Repeat([]byte{0xff}, PacketBytes)

// blank adds a packet that is all stuffing.
func (w *writer) blank() packet {
	w.out = append(w.out, stuffing...)
	return w.out[len(w.out)-PacketBytes:]
}

func (w *writer) frame(s *stream, frame Frame) {
	data := frame.Data
	data = data[copy(w.first(s, frame, len(data)), data):]
	// Nearly all packets are full, and need no stuffing.
	at, full := len(w.out), len(data)/bodyBytes
	w.out = slices.Grow(w.out, full*PacketBytes)[:at+full*PacketBytes]
	for rest := w.out[at:]; len(rest) > 0; rest, data = rest[PacketBytes:], data[bodyBytes:] {
		binary.BigEndian.PutUint32(rest, syncByte<<24|uint32(s.pid)<<8|0x10|uint32(s.packets&15))
		copy(rest[4:PacketBytes], data)
		s.packets++
	}
	if len(data) > 0 {
		copy(w.next(s, nil, len(data)), data)
	}
}

// first adds the packet that starts a frame of that many bytes, and returns the room that is left in it.
func (w *writer) first(s *stream, frame Frame, size int) []byte {
	field := make([]byte, 1, 7)
	if s.packets == 0 {
		field[0] |= flagDiscontinuity
	}
	if frame.Key {
		field[0] |= flagRandomAccess
	}
	if s.pid == w.clockPID {
		field[0] |= flagClock
		field = append(binary.BigEndian.AppendUint32(field, uint32(frame.DTS>>1)), byte(frame.DTS)<<7|0x7e, 0)
	}
	header := append(make([]byte, 0, 19), 0, 0, 1, 0xe0, 0, 0, 0x84, 0x80, 5)
	if frame.PTS == frame.DTS {
		header = appendTime(header, 2, frame.PTS)
	} else {
		header[7], header[8] = 0xc0, 10
		header = appendTime(appendTime(header, 3, frame.PTS), 1, frame.DTS)
	}
	if s.pid == audioPID {
		header[3] = 0xc0
	}
	if length := len(header) - 6 + size; (s.pid == audioPID || s.sized) && length <= math.MaxUint16 {
		binary.BigEndian.PutUint16(header[4:], uint16(length))
	}
	room := w.next(s, field, len(header)+size)
	w.out[len(w.out)-PacketBytes+1] |= 0x40
	return room[copy(room, header):]
}

// next adds a packet with this adaptation field, and returns its room for at most size bytes.
func (w *writer) next(s *stream, field []byte, size int) []byte {
	p := w.blank()
	p[0], p[1], p[2], p[3] = syncByte, byte(s.pid>>8), byte(s.pid), 0x10|byte(s.packets&15)
	s.packets++
	if field != nil {
		size = min(size, bodyBytes-1-len(field))
	}
	if size >= bodyBytes {
		return p[4:]
	}
	p[3] |= 0x20
	p[4], p[5] = byte(bodyBytes-1-size), 0
	copy(p[5:], field)
	return p[PacketBytes-size:]
}

func appendTime(b []byte, prefix byte, t Time) []byte {
	return append(b, prefix<<4|byte(t>>29)&0x0e|1, byte(t>>22), byte(t>>14)|1, byte(t>>7), byte(t<<1)|1)
}
