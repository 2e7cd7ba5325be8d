// Package mpegts reads the headers of an MPEG transport stream without decoding it, and writes one.
package mpegts

import (
	"cmp"

	"github.com/tombola-live/tombola/internal/media/h26x"
)

// PacketBytes is the size of every packet.
const PacketBytes = 188

const (
	syncByte  = 0x47
	bodyBytes = PacketBytes - 4
	patPID    = 0
	nullPID   = 0x1fff
)

// A Time is a 33-bit timestamp, which wraps after 26.5 hours.
type Time uint64

// TicksPerMs is the rate of a Time.
const TicksPerMs = 90

// Add returns the time that many ticks later.
func (t Time) Add(ticks int64) Time { return (t + Time(ticks)) & (1<<33 - 1) }

// Sub returns the ticks from u to t, by the shorter way round.
func (t Time) Sub(u Time) int64 { return int64(t-u) << 31 >> 31 }

// A Codec is a stream type in the PMT.
type Codec uint8

// The codecs that Scan reads.
const (
	AAC  Codec = 0x0f
	H264       = Codec(h26x.H264)
	HEVC       = Codec(h26x.HEVC)
)

var codecNames = map[Codec]string{AAC: "AAC", H264: "H.264", HEVC: "HEVC", Opus: "Opus"}

func (c Codec) String() string { return cmp.Or(codecNames[c], foreignTypes[c].name, "none") }

// A packet is PacketBytes long.
type packet []byte

func (p packet) pid() uint16  { return uint16(p[1]&0x1f)<<8 | uint16(p[2]) }
func (p packet) starts() bool { return p[1]&0x40 != 0 }

// flagged reports whether the adaptation field sets the flag.
func (p packet) flagged(flag byte) bool { return p[3]&0x20 != 0 && p[4] > 0 && p[5]&flag != 0 }

// padded reports whether the adaptation field is longer than its flags and a clock need.
func (p packet) padded() bool { return p[3]&0x20 != 0 && (p[4] == 0 || p[4] > 7 || p[5] == 0) }

// The flags of an adaptation field.
const (
	flagDiscontinuity = 0x80
	flagRandomAccess  = 0x40
	flagClock         = 0x10
)

// payload is empty if the packet has none, or if its adaptation field overruns it.
func (p packet) payload() []byte {
	switch p[3] & 0x30 {
	case 0x10:
		return p[4:]
	case 0x30:
		return p[min(5+int(p[4]), PacketBytes):]
	}
	return nil
}
