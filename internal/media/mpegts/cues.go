package mpegts

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
)

// This file reads a program's timed metadata and SCTE-35, and appends timed metadata to a segment.

// The types of stream that have cues.
const (
	ID3    Codec = 0x15
	SCTE35 Codec = 0x86
)

const (
	id3HeaderBytes = 10
	// maxID3Bytes is more than any caller takes. A longer tag is cut there.
	maxID3Bytes = 8 << 10
)

// A cueStream collects one PID's current message.
type cueStream struct {
	sections
	tag Frame
	// filling says that the tag has begun, and is not whole yet.
	filling bool
	// mayFollow says that a tag has ended, and that its PES packet may have another.
	mayFollow bool
}

// cueCodec returns 0 unless cues are wanted, and the PID has some.
func (r *Reader) cueCodec(pid uint16) Codec {
	if i := slices.Index(r.listed, pid); i >= 0 && r.OnCue != nil && (r.listedAs[i] == ID3 || r.listedAs[i] == SCTE35) {
		return r.listedAs[i]
	}
	return 0
}

// readCue never fails, so that damaged cues cannot stop the video.
func (r *Reader) readCue(codec Codec, p packet) {
	if r.cues == nil {
		r.cues = map[uint16]*cueStream{}
	}
	s := r.cues[p.pid()]
	if s == nil {
		s = &cueStream{sections: sections{private: true}}
		r.cues[p.pid()] = s
	}
	if codec == SCTE35 {
		_ = s.add(p, func(section []byte) error { r.OnCue(SCTE35, Frame{Data: section}); return nil })
		return
	}
	repeat, lost := s.next(p)
	if repeat {
		return
	}
	if s.filling && (lost || p.starts() && hasTimestamp(p.payload())) {
		s.filling = false
		r.OnCue(ID3, s.tag) // It is cut short, which the caller sees.
	}
	payload := p.payload()
	if s.mayFollow = s.mayFollow && !lost && !p.starts(); p.starts() {
		payload = s.begin(payload)
	}
	for len(payload) > 0 {
		if s.mayFollow && len(bytes.Trim(payload, "\x00\xff")) > 0 { // Some muxers pad the payload.
			s.tag.Data, s.filling, s.mayFollow = s.tag.Data[:0], true, false
		}
		if !s.filling {
			return
		}
		payload = s.fill(payload, r.OnCue)
	}
}

// fill adds to the tag, and returns what is left of the payload after its end.
func (s *cueStream) fill(payload []byte, onCue func(Codec, Frame)) []byte {
	s.tag.Data = append(s.tag.Data, payload...)
	size, has := ID3Size(s.tag.Data), len(s.tag.Data)
	if has < max(min(size, maxID3Bytes), id3HeaderBytes) {
		return nil
	}
	s.filling, s.mayFollow = false, size > 0 && size <= has
	onCue(ID3, Frame{PTS: s.tag.PTS, Untimed: s.tag.Untimed, Data: s.tag.Data[:min(size, has)]})
	if !s.mayFollow {
		return nil
	}
	return payload[len(payload)-(has-size):]
}

func hasTimestamp(pes []byte) bool { return len(pes) >= 14 && pes[7]&0x80 != 0 && pes[8] >= 5 }

// begin reads a PES header, and returns what follows it. A long tag may go on in a PES packet with no timestamp.
func (s *cueStream) begin(pes []byte) []byte {
	if len(pes) < 9 || len(pes) < pesHeaderBytes(pes) {
		return nil
	}
	if !s.filling {
		if s.tag, s.filling = (Frame{Data: s.tag.Data[:0], Untimed: !hasTimestamp(pes)}), true; !s.tag.Untimed {
			s.tag.PTS = readTime(pes[9:])
		}
	}
	payload := pes[pesHeaderBytes(pes):]
	if len(s.tag.Data) == 0 && strippedTag.Match(payload) {
		s.tag.Data = append(s.tag.Data, "ID3\x04\x00"...)
	}
	return payload
}

// strippedTag matches a tag without its first five bytes. ffmpeg 5 takes those for a header of the stream, and so sends that when it copies one.
var strippedTag = regexp.MustCompile(`^\x00\x00\x00[\x00-\x7f]{2}[A-Z][A-Z0-9]{3}`)

// ID3Size returns the length of the tag that data begins with, by its header, or 0 if it has none.
func ID3Size(data []byte) int {
	if len(data) < id3HeaderBytes || !bytes.HasPrefix(data, []byte("ID3")) {
		return 0
	}
	const hasFooter = 0x10
	size := 0
	for _, digit := range data[6:id3HeaderBytes] {
		size = size<<7 | int(digit&0x7f)
	}
	if data[5]&hasFooter != 0 {
		size += id3HeaderBytes
	}
	return id3HeaderBytes + size
}

// id3Stream is the metadata descriptor of a stream of ID3, and id3Program the pointer to it but for the program's number (ISO/IEC 13818-1, 2.6.58 to 2.6.61).
const (
	id3Format   = "\xff\xffID3 \xffID3 \x00"
	id3Stream   = "\x26\x0d" + id3Format + "\x0f"
	id3Program  = "\x25\x0f" + id3Format + "\x1f"
	firstID3PID = 0x102
)

// WithID3 returns a copy of a segment, or of a part, that ends with these tags. A PMT with their stream replaces its own if declareFirst
// is set, and otherwise comes just before them. It returns the segment itself if that has no PMT with room for the stream.
func WithID3(segment []byte, tags []Frame, declareFirst bool) []byte {
	var s scanner
	at := -PacketBytes
	for !s.mapped {
		if at += PacketBytes; at+PacketBytes > len(segment) || s.packet(segment[at:at+PacketBytes], at) != nil {
			return segment
		}
	}
	id3, old := stream{pid: firstID3PID}, packet(segment[at:at+PacketBytes])
	for id3.pid == s.pmtPID || slices.Contains(s.listed, id3.pid) {
		id3.pid++
	}
	table := append([]byte{syncByte, old[1], old[2], 0x30 | old[3]&15, 1, flagDiscontinuity, 0}, withID3Stream(old.payload(), id3.pid)...)
	if len(table) > PacketBytes {
		return segment
	}
	table = append(table, stuffing[len(table):]...)
	w := writer{out: slices.Concat(segment, table)}
	if declareFirst {
		w.out = w.out[:len(segment)]
		copy(w.out[at:], table)
	}
	for _, tag := range tags {
		pes := binary.BigEndian.AppendUint16([]byte{0, 0, 1, privateID}, uint16(8+len(tag.Data)))
		pes = append(appendTime(append(pes, 0x84, 0x80, 5), 2, tag.PTS), tag.Data...)
		field := []byte{0}
		if id3.packets == 0 {
			field[0] = flagDiscontinuity
		}
		pes = pes[copy(w.next(&id3, field, len(pes)), pes):]
		w.out[len(w.out)-PacketBytes+1] |= 0x40
		for len(pes) > 0 {
			pes = pes[copy(w.next(&id3, nil, len(pes)), pes):]
		}
	}
	return w.out
}

// withID3Stream takes the payload of a PMT that has been read, and returns its next version.
func withID3Stream(payload []byte, pid uint16) []byte {
	old := payload[1+int(payload[0]):]
	old = old[:3+low12(old[1:])-4]
	streams := 12 + low12(old[10:])
	s := slices.Concat(old[:streams], []byte(id3Program), old[3:5], old[streams:])
	binary.BigEndian.PutUint16(s[10:], 0xf000|uint16(streams-12+len(id3Program)+2))
	s = append(append(s, byte(ID3), 0xe0|byte(pid>>8), byte(pid), 0xf0, byte(len(id3Stream))), id3Stream...)
	binary.BigEndian.PutUint16(s[1:], 0xb000|uint16(len(s)+1))
	s[5] = s[5]&0xc1 | (s[5]+2)&0x3e
	return binary.BigEndian.AppendUint32(s, tableSum(s))
}

// SectionSum is the checksum with which a section ends. Over a whole one it is 0.
func SectionSum(section []byte) uint32 { return tableSum(section) }
