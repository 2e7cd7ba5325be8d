package samples

import (
	"encoding/binary"
	"slices"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A Splice is a section of SCTE-35.
type Splice struct {
	Event uint32
	// Type is 0 for a splice_insert, and otherwise that of the segmentation which a time_signal starts.
	Type byte
	// Ends and Cancels make it no start.
	Ends, Cancels bool
	// At is nil if it is immediate.
	At *mpegts.Time
	Ms int
}

// Section encodes it.
func (s Splice) Section() []byte {
	flag := func(set bool, bit byte) byte { return map[bool]byte{true: bit}[set] }
	fiveBytes := func(value uint64) []byte { return binary.BigEndian.AppendUint64(nil, value)[3:] }
	event, at, duration := append(binary.BigEndian.AppendUint32(nil, s.Event), 0x7f|flag(s.Cancels, 0x80)), []byte(nil), []byte(nil)
	if s.At != nil {
		at = fiveBytes(0xfe<<32 | uint64(*s.At))
	}
	if s.Ms > 0 {
		duration = fiveBytes(uint64(flag(s.Type == 0, 0xfe))<<32 | uint64(s.Ms*mpegts.TicksPerMs))
	}
	kind, command, descriptor := byte(5), event, []byte(nil)
	if s.Type != 0 {
		if kind, command = 6, at; at == nil {
			command = []byte{0x7f}
		}
		descriptor = slices.Concat([]byte("\x02\x00CUEI"), event, []byte{0xbf | flag(s.Ms > 0, 0x40)}, duration, []byte{0, 0, s.Type + flag(s.Ends, 1), 0, 0})
		descriptor[1] = byte(len(descriptor) - 2)
	} else if !s.Cancels {
		command = slices.Concat(event, []byte{0x4f | flag(!s.Ends, 0x80) | flag(s.Ms > 0, 0x20) | flag(at == nil, 0x10)}, at, duration, make([]byte, 4))
	}
	section := slices.Concat([]byte{0xfc, 0x30, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xf0, byte(len(command)), kind}, command, []byte{0, byte(len(descriptor))}, descriptor)
	section[2] = byte(len(section) + 1)
	return binary.BigEndian.AppendUint32(section, mpegts.SectionSum(section))
}
