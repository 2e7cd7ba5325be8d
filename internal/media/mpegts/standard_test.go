package mpegts_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

// A multiplexer spells a stream out, with none of the package's own code. The tests name sections of ISO/IEC 13818-1.
type multiplexer struct {
	out      []byte
	counters [1 << 13]byte
}

func be16(n int) string { return string(binary.BigEndian.AppendUint16(nil, uint16(n))) }

func (m *multiplexer) packet(pid int, starts bool, payload string) {
	head := []byte{0x47, byte(pid >> 8), byte(pid), 0x10 | m.counters[pid]&15}
	if m.counters[pid]++; starts {
		head[1] |= 0x40
	}
	if spare := 184 - len(payload); spare > 0 {
		head[3] |= 0x20
		head = append(append(head, byte(spare-1), 0), bytes.Repeat([]byte{0xff}, spare)...)[:4+spare]
	}
	m.out = append(append(m.out, head...), payload...)
}

// send puts at most size bytes in each packet.
func (m *multiplexer) send(pid, size int, payload string) {
	for at := 0; at < len(payload); at += size {
		m.packet(pid, at == 0, payload[at:min(at+size, len(payload))])
	}
}

func (m *multiplexer) tables(pid int, sections ...string) {
	m.send(pid, 184, "\x00"+strings.Join(sections, ""))
}

// table takes the bytes for version and currency, section number and last section number as one string.
func table(id byte, number int, place, body string) string {
	section := append([]byte{id}, be16(0xb000|(len(body)+9))+be16(number)+place+body...)
	sum := ^uint32(0)
	for _, b := range section {
		sum ^= uint32(b) << 24
		for range 8 {
			sum = sum<<1 ^ sum>>31*0x04c11db7
		}
	}
	return string(binary.BigEndian.AppendUint32(section, sum))
}

const (
	now, later    = "\xc1\x00\x00", "\xc2\x00\x00"
	first, second = "\xc1\x00\x01", "\xc1\x01\x01"
	noClock       = "\xff\xff\xf0\x00"
)

func listed(program, pid int) string { return be16(program) + be16(0xe000|pid) }

func track(codec mpegts.Codec, pid int, descriptors string) string {
	return string([]byte{byte(codec)}) + be16(0xe000|pid) + be16(0xf000|len(descriptors)) + descriptors
}

func videoMap(program, pid int) string {
	return table(2, program, now, noClock+track(mpegts.H264, pid, ""))
}

// begin announces program 1, with its map on 32, video on 33 and audio on 34.
func (m *multiplexer) begin() {
	m.tables(0, table(0, 1, now, listed(1, 32)))
	m.tables(32, table(2, 1, now, noClock+track(mpegts.H264, 33, "")+track(mpegts.AAC, 34, "")))
}

// pes has no timestamp if ticks is 0.
func pes(ticks int, data string) string {
	head := "\x80\x00\x00"
	if ticks > 0 {
		head = "\x80\x80\x05\x21\x00\x01" + be16(ticks<<1|1)
	}
	return "\x00\x00\x01\xe0" + be16(len(head)+len(data)) + head + data
}

// pictures sends two frames on 33, after any on other PIDs that must not be taken.
func (m *multiplexer) pictures(others ...int) {
	for _, other := range others {
		m.send(other, 184, pes(9, "wrong"))
	}
	m.send(33, 184, pes(1, "a"))
	m.send(33, 184, pes(2, "b"))
}

var longMap = table(2, 1, now, noClock+strings.Repeat(track(6, 40, "\x0a\x04eng\x00"), 30)+track(mpegts.H264, 33, ""))

// validStreams all have the frame "a" at 1, and "b" at 2.
var validStreams = map[string]func(*multiplexer){
	"2.4.4, tables of several packets": func(m *multiplexer) {
		m.tables(0, table(0, 1, now, listed(0, 16)+listed(1, 32)+strings.Repeat(listed(2, 50), 60)))
		m.tables(32, longMap)
		m.pictures()
	},
	"2.4.4.2, a map that ends where the next begins": func(m *multiplexer) {
		m.tables(0, table(0, 1, now, listed(1, 32)))
		m.tables(32, longMap[:len(longMap)-5])
		m.packet(32, true, "\x05"+longMap[len(longMap)-5:]+longMap[:2])
		m.pictures()
	},
	"2.4.4.8, programs and a private table on one PID": func(m *multiplexer) {
		m.tables(0, table(0, 1, now, listed(1, 32)+listed(2, 32)))
		m.tables(32, table(0xc0, 1, now, "private"), videoMap(1, 33), "\xff\xff\xff\xff")
		m.tables(32, videoMap(2, 35))
		m.pictures(35)
	},
	"2.4.4.3, a list of two sections": func(m *multiplexer) {
		for range 2 {
			m.tables(0, table(0, 1, first, listed(1, 32)))
			m.tables(0, table(0, 1, second, listed(2, 50)))
			m.tables(32, videoMap(1, 33))
			m.tables(50, videoMap(2, 35))
		}
		m.pictures(35)
	},
	"2.4.4, tables that do not apply yet": func(m *multiplexer) {
		m.begin()
		m.tables(32, table(2, 1, later, noClock+track(mpegts.H264, 35, "")))
		m.tables(0, table(0, 1, later, listed(2, 50)))
		m.tables(50, videoMap(2, 35))
		m.pictures(35)
	},
	"2.4.3.5, the empty map of a splice": func(m *multiplexer) {
		m.begin()
		m.send(33, 184, pes(1, "a"))
		m.tables(32, table(2, 1, now, noClock))
		m.tables(32, videoMap(1, 35))
		m.send(35, 184, pes(2, "b"))
	},
	"a new program whose map has the old video's PID": func(m *multiplexer) {
		m.begin()
		m.send(33, 184, pes(1, "a"))
		m.tables(0, table(0, 1, now, listed(7, 33)))
		m.tables(33, videoMap(7, 35))
		m.send(35, 184, pes(2, "b"))
	},
	"a first program that has no map, and a second that sends nothing": func(m *multiplexer) {
		m.tables(0, table(0, 1, now, listed(7, 60)+listed(2, 50)+listed(1, 32)))
		m.tables(50, videoMap(2, 35))
		m.tables(32, videoMap(1, 33))
		m.pictures()
	},
	"radio and another codec before the video": func(m *multiplexer) {
		for round := range 6 {
			m.tables(0, table(0, 1, now, listed(3, 60)+listed(2, 50)+listed(1, 32)))
			m.tables(60, table(2, 3, now, noClock+track(mpegts.AAC, 36, "")))
			m.tables(50, table(2, 2, now, noClock+track(2, 35, "")))
			if m.tables(32, videoMap(1, 33)); round == 0 {
				m.pictures(35, 36)
			}
		}
	},
	"a list that is reordered": func(m *multiplexer) {
		m.begin()
		m.send(33, 184, pes(1, "a"))
		m.tables(0, table(0, 1, now, listed(2, 50)+listed(1, 32)))
		m.tables(50, videoMap(2, 35))
		m.send(35, 184, pes(9, "wrong"))
		m.send(33, 184, pes(2, "b"))
	},
	"2.4.3.2, a PES header of several packets": func(m *multiplexer) {
		m.begin()
		m.send(33, 4, pes(1, "a"))
		m.send(33, 14, pes(2, "b"))
	},
}

func read(stream []byte) (frames []string, err error) {
	reader := mpegts.Reader{OnFrame: func(_ mpegts.Codec, f mpegts.Frame) error {
		frames = append(frames, fmt.Sprintf("%s at %d", f.Data, f.PTS))
		return nil
	}}
	if _, err = reader.Write(stream); err == nil {
		err = reader.Flush()
	}
	return frames, err
}

func TestValidStreamsAreRead(t *testing.T) {
	for name, write := range validStreams {
		t.Run(name, func(t *testing.T) {
			var m multiplexer
			write(&m)
			got, err := read(m.out)
			require.NoError(t, err)
			assert.Equal(t, []string{"a at 1", "b at 2"}, got)
		})
	}
}

// After 15 lost packets the counter is that of a repeat (2.4.3.3).
func TestNoLossJoinsTwoFrames(t *testing.T) {
	for lost := range byte(15) {
		var m multiplexer
		m.begin()
		m.send(33, 184, pes(1, "a"))
		m.counters[33] += 1 + lost
		m.packet(33, false, "the middle of another")
		m.packet(33, false, "its end")
		got, err := read(m.out)
		require.NoError(t, err)
		assert.Equal(t, []string{"a at 1"}, got, "%d lost", 1+lost)
	}
}

// A timestamp is due only every 0.7 s (2.7.4). After a loss, nothing says where audio without one belongs.
func TestAudioNeedsNoTimestampOfItsOwn(t *testing.T) {
	var m multiplexer
	m.begin()
	m.send(34, 184, pes(0, "too early"))
	m.send(34, 184, pes(1, "a"))
	m.send(34, 184, pes(0, "b"))
	m.counters[34]++
	m.send(34, 184, pes(0, "after a loss"))
	m.send(34, 184, pes(5, "c"))
	assert.Equal(t, []mpegts.Frame{
		{PTS: 1, DTS: 1, Data: []byte("a")}, {PTS: 1, DTS: 1, Data: []byte("b"), Untimed: true}, {PTS: 5, DTS: 5, Data: []byte("c")},
	}, readFrames(t, m.out))
}

// Whatever the packets hold, a second copy of each changes nothing.
func FuzzReader(f *testing.F) {
	for _, write := range validStreams {
		var m multiplexer
		write(&m)
		f.Add(m.out)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		var once, twice []byte
		for ; len(stream) >= mpegts.PacketBytes; stream = stream[mpegts.PacketBytes:] {
			packet := append([]byte{0x47}, stream[1:mpegts.PacketBytes]...)
			once, twice = append(once, packet...), append(append(twice, packet...), packet...)
		}
		want, _ := read(once)
		got, _ := read(twice)
		require.Equal(t, want, got)
	})
}
