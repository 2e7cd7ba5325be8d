package mpegts

import (
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	tablePAT = 0
	tablePMT = 2
)

func low13(b []byte) uint16 { return binary.BigEndian.Uint16(b) & 0x1fff }
func low12(b []byte) int    { return int(binary.BigEndian.Uint16(b) & 0xfff) }

// section returns the body of a table that fits one packet.
func section(payload []byte, table byte) ([]byte, error) {
	if len(payload) == 0 || len(payload) < 1+int(payload[0])+3 {
		return nil, errors.New("a table is cut short")
	}
	s := payload[1+int(payload[0]):]
	end := 3 + low12(s[1:])
	if s[0] != table || end < 12 || end > len(s) {
		return nil, errors.New("a table is malformed, or longer than one packet")
	}
	if tableSum(s[:end]) != 0 {
		return nil, errors.New("a table fails its checksum")
	}
	return s[8 : end-4], nil
}

func (s *scanner) readPAT(payload []byte) error {
	body, err := section(payload, tablePAT)
	if programs := programsOf(body); len(programs) > 0 {
		s.pmtPID = programs[0].pmtPID
	}
	return err
}

func (s *scanner) readPMT(payload []byte) error {
	body, err := section(payload, tablePMT)
	if err != nil {
		return err
	}
	return s.readStreams(body)
}

func (s *scanner) readStreams(body []byte) error {
	if len(body) < 4 || len(body) < 4+low12(body[2:]) {
		return errors.New("the program map is cut short")
	}
	descriptors := body[4 : 4+low12(body[2:])]
	s.mapped, s.Descriptors = true, string(descriptors)
	var foreigners []foreignCodec
	var convertible Track
	for body = body[4+len(descriptors):]; len(body) >= 5; body = body[min(len(body), 5+low12(body[3:])):] {
		codec, pid, track := Codec(body[0]), low13(body[1:]), &s.Video
		s.listed, s.listedAs = append(s.listed, pid), append(s.listedAs, codec)
		switch codec {
		case H264, HEVC:
		case AAC:
			track = &s.Audio
		default:
			own := body[5:min(len(body), 5+low12(body[3:]))]
			if other, known := foreign(codec, own); known {
				foreigners = append(foreigners, other)
				if s.converts && convertible.Codec == 0 {
					convertible = Track{Codec: convertedAs(other, own), pid: pid}
				}
			} else {
				s.data = append(s.data, pid)
			}
			continue
		}
		if s.isTaken(pid) {
			return fmt.Errorf("the program map gives %s the id %d, which is taken", codec, pid)
		}
		if track.Codec == 0 {
			track.Codec, track.pid = codec, pid
		} else if codec == AAC {
			s.otherAudio = append(s.otherAudio, pid)
		}
	}
	if s.Audio.Codec == 0 && convertible.Codec != 0 && !s.isTaken(convertible.pid) {
		s.Audio, s.converted = convertible, convertible
	}
	for _, other := range foreigners {
		if other.video && s.Video.Codec == 0 || !other.video && s.Audio.Codec == 0 {
			return other.refusal()
		}
	}
	return nil
}

func (s *scanner) isTaken(pid uint16) bool {
	return pid == patPID || pid == nullPID || pid == s.pmtPID || pid == s.Video.pid || pid == s.Audio.pid
}

// tables starts a stream: its PAT, then its PMT.
func (w *writer) tables(video, audio Codec, descriptors string) {
	w.table(patPID, tablePAT, []byte{0, 1, 0xe0 | pmtPID>>8, pmtPID & 0xff})
	if w.clockPID = videoPID; video == 0 {
		w.clockPID = audioPID
	}
	body := append(make([]byte, 0, 32), 0xe0|byte(w.clockPID>>8), byte(w.clockPID), 0xf0, byte(len(descriptors)))
	body = append(body, descriptors...)
	if video != 0 {
		body = append(body, byte(video), 0xe0|videoPID>>8, videoPID&0xff, 0xf0, 0)
	}
	if audio != 0 {
		body = append(body, byte(audio), 0xe0|audioPID>>8, audioPID&0xff, 0xf0, 0)
	}
	w.table(pmtPID, tablePMT, body)
}

func (w *writer) table(pid uint16, table byte, body []byte) {
	p := w.blank()
	s := p[:copy(p, []byte{syncByte, 0x40 | byte(pid>>8), byte(pid), 0x30, 1, flagDiscontinuity, 0})]
	start := len(s)
	s = append(append(s, table, 0xb0, byte(len(body)+9), 0, 1, 0xc1, 0, 0), body...)
	binary.BigEndian.PutUint32(p[len(s):], tableSum(s[start:]))
}

// tableSum is CRC-32/MPEG-2, whose bit order hash/crc32 does not offer.
func tableSum(data []byte) uint32 {
	sum := ^uint32(0)
	for _, b := range data {
		sum = sum<<8 ^ sumSteps[byte(sum>>24)^b]
	}
	return sum
}

var sumSteps = func() (steps [256]uint32) {
	for i := range steps {
		sum := uint32(i) << 24
		for range 8 {
			sum = sum<<1 ^ sum>>31*0x04c11db7
		}
		steps[i] = sum
	}
	return steps
}()
