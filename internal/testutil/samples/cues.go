package samples

import (
	"encoding/binary"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A Cue is an ID3 tag or a section of SCTE-35, which an encoder sends just before one of its pictures. A tag gets that picture's timestamp.
type Cue struct {
	Picture int
	Data    []byte
}

// WithCues adds a stream for each kind to MPEG-TS as ffmpeg writes it.
func WithCues(stream []byte, cues ...Cue) (out []byte) {
	const videoPID, id3PID, sctePID, payloadBytes = 0x100, 0x120, 0x121, mpegts.PacketBytes - 4
	const streams = "\x15\xe1\x20\xf0\x0f\x26\x0d\xff\xffID3 \xffID3 \x00\x0f" + "\x86\xe1\x21\xf0\x00"
	counters, picture := map[uint16]byte{}, 0
	send := func(pid uint16, message []byte) {
		starts := uint16(0x4000)
		for piece := range slices.Chunk(message, payloadBytes) {
			packet := append(binary.BigEndian.AppendUint16([]byte{0x47}, starts|pid), 0x10|counters[pid]&15)
			out, starts = slices.Concat(out, packet, piece, slices.Repeat([]byte{0xff}, payloadBytes-len(piece))), 0
			counters[pid]++
		}
	}
	for packet := range slices.Chunk(stream, mpegts.PacketBytes) {
		switch header := binary.BigEndian.Uint16(packet[1:]); header {
		case 0x4000 | 0x1000:
			section := slices.Concat(packet[5:4+int(packet[7])], []byte(streams))
			section[2] += byte(len(streams))
			send(0x1000, binary.BigEndian.AppendUint32(append([]byte{0}, section...), mpegts.SectionSum(section)))
			continue
		case 0x4000 | videoPID:
			pes := packet[4:]
			if packet[3]&0x20 != 0 {
				pes = pes[1+pes[0]:]
			}
			for _, c := range cues {
				if c.Picture == picture && c.Data[0] == 0xfc {
					send(sctePID, append([]byte{0}, c.Data...))
				} else if c.Picture == picture {
					start := binary.BigEndian.AppendUint16([]byte{0, 0, 1, 0xbd}, uint16(8+len(c.Data)))
					send(id3PID, slices.Concat(start, []byte{0x84, 0x80, 5, pes[9]&0x0f | 0x20}, pes[10:14], c.Data))
				}
			}
			picture++
		}
		out = append(out, packet...)
	}
	return out
}

// WithCuePoint adds a data message to FLV, before the first tag from that time on.
func WithCuePoint(flv []byte, ms int, message []byte) []byte {
	const dataTag = 18
	tags := readTags(flv)
	at := slices.IndexFunc(tags, func(t tag) bool { return t.ms >= ms })
	return writeTags(slices.Insert(tags, at, tag{dataTag, ms, message}))
}
