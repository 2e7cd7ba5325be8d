package mpegts

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

// Match requires that a segment, of which Scan gave info, is byte for byte what a Writer makes of its own
// video frames and of this audio, under these descriptors. A Stamp may follow. It copies and reads no video.
func Match(segment []byte, info *Info, audio *Track, descriptors string) error {
	m := matcher{writer: writer{out: make([]byte, 0, 2*PacketBytes)}, rest: segment}
	m.tables(info.Video.Codec, audio.Codec, descriptors)
	if !m.take(m.out) {
		return errors.New("the tables differ")
	}
	video, pictures, sounds := info.Video.Units, stream{pid: videoPID}, stream{pid: audioPID}
	var sound []byte
	for v, a := 0, 0; v < len(video) || a < len(audio.Units); {
		if a == len(audio.Units) || v < len(video) && VideoFirst(video[v].DTS, audio.Units[a].DTS) {
			if !m.unit(&pictures, video[v], nil) {
				return fmt.Errorf("the packets of video frame %d differ", v)
			}
			v++
		} else {
			if sound = audio.AppendHead(sound[:0], a, audio.Units[a].bytes); !m.unit(&sounds, audio.Units[a], sound) {
				return fmt.Errorf("audio frame %d differs", a)
			}
			a++
		}
	}
	if len(m.rest) == PacketBytes && m.take(Stamp(m.out[:0], [markBytes]byte(m.rest[PacketBytes-markBytes:]))) || len(m.rest) == 0 {
		return nil
	}
	return errors.New("other packets follow the last frame")
}

// A matcher writes one packet at a time, and holds it against the next that it has been given.
type matcher struct {
	writer
	rest []byte
}

func (m *matcher) take(want []byte) (ok bool) {
	m.rest, ok = bytes.CutPrefix(m.rest, want)
	return ok
}

// unit takes the packets of a unit. With nil data, their payload may be anything.
func (m *matcher) unit(s *stream, unit AccessUnit, data []byte) bool {
	m.out = m.out[:0]
	room, left := m.first(s, Frame{PTS: unit.PTS, DTS: unit.DTS, Key: unit.Key}, unit.bytes), unit.bytes
	for {
		if len(m.rest) < PacketBytes || !m.take(m.out[:PacketBytes-len(room)]) {
			return false
		}
		if data == nil {
			m.rest = m.rest[len(room):]
			left -= m.skipFull(s, left-len(room))
		} else if !m.take(data[len(data)-left:][:len(room)]) {
			return false
		}
		if left -= len(room); left == 0 {
			return true
		}
		m.out = m.out[:0]
		room = m.next(s, nil, left)
	}
}

// skipFull takes the packets that are all payload, which are nearly all, up to limit bytes of it. It returns how many bytes.
func (m *matcher) skipFull(s *stream, limit int) (skipped int) {
	header, rest, packets := syncByte<<24|uint32(s.pid)<<8|0x10, m.rest, s.packets
	for limit-skipped >= bodyBytes && len(rest) >= PacketBytes && binary.BigEndian.Uint32(rest) == header|uint32(packets&15) {
		rest, packets, skipped = rest[PacketBytes:], packets+1, skipped+bodyBytes
	}
	m.rest, s.packets = rest, packets
	return skipped
}
