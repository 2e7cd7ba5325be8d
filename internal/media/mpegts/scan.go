package mpegts

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tombola-live/tombola/internal/media/h26x"
	"github.com/tombola-live/tombola/internal/process/crash"
)

// MaxUnits bounds the units of one track: 30 s at 240 frames a second, and some more.
const MaxUnits = 8192

// usualUnits holds 2 s at 30 frames a second.
const usualUnits = 64

// Info is what a stream's headers say. It refers to the bytes that were scanned.
type Info struct {
	// Video and Audio are the first track of each kind. One without units is all zero.
	Video, Audio Track
	// Picture describes the first video frame.
	Picture h26x.Picture
	// Coding is the rest of what that frame says of the video.
	Coding h26x.Coding
	// Descriptors are those that the PMT has for the whole program.
	Descriptors string
	// ListsVideo and ListsAudio say that the PMT has such a track, whether or not a frame of it has come.
	ListsVideo, ListsAudio bool
}

// Codecs returns the RFC 6381 names of the tracks, as a playlist lists them.
func (i *Info) Codecs() string {
	if i.Video.Name != "" && i.Audio.Name != "" {
		return i.Video.Name + "," + i.Audio.Name
	}
	return i.Video.Name + i.Audio.Name
}

// A Track is one elementary stream.
type Track struct {
	Codec Codec
	// Name is the codec's RFC 6381 name, with its profile.
	Name string
	// Units are in decoding order.
	Units []AccessUnit
	// Bytes counts the payload of all units.
	Bytes int

	data    []byte
	pid     uint16
	counter byte // of the last packet
	missing int  // bytes that the current PES packet still owes, if it gave its length
	bounded bool
}

// An AccessUnit is one video frame, or a run of audio frames with one timestamp.
type AccessUnit struct {
	PTS, DTS Time
	// Key is the container's word that decoding can start here.
	Key bool

	offset, bytes int
}

// Scan reads a whole segment. It refuses one that is cut short, has lost packets, or has no track that it knows.
func Scan(data []byte) (Info, error) { return new(Scanner).Extend(data) }

// A Scanner reads a segment while it arrives. Its zero value is ready.
type Scanner struct {
	scanner scanner
	read    int
}

// Extend returns what Scan would, given a longer start of the segment than the last time. It reads only what is new.
// It refuses data that adds to a frame that it has returned. After an error the Scanner is of no use.
func (s *Scanner) Extend(data []byte) (info Info, err error) {
	err = crash.Contain(func() (err error) { info, err = s.scanner.extend(data, s.read); return err })
	s.read = len(data)
	return info, err
}

func (s *scanner) extend(data []byte, from int) (Info, error) {
	if len(data) == 0 || len(data)%PacketBytes != 0 {
		return Info{}, fmt.Errorf("not MPEG-TS: %d bytes are not a whole number of %d-byte packets", len(data), PacketBytes)
	}
	s.Video.data, s.Audio.data = data, data
	video, audio := s.Video.end(), s.Audio.end()
	for at := from; at < len(data); at += PacketBytes {
		if err := s.packet(packet(data[at:at+PacketBytes]), at); err != nil {
			return Info{}, fmt.Errorf("MPEG-TS packet %d: %w", at/PacketBytes, err)
		}
		at += s.Video.takeRun(data[at+PacketBytes:])
	}
	if s.Video.grew(video) || s.Audio.grew(audio) {
		return Info{}, fmt.Errorf("the chunk that ends at byte %d ends inside a frame; chunks must hold whole frames", from)
	}
	return s.describe()
}

// A trackEnd is how many access units a track had, and the size of the last.
type trackEnd struct{ units, bytes int }

func (t *Track) end() trackEnd {
	if len(t.Units) == 0 {
		return trackEnd{}
	}
	return trackEnd{len(t.Units), t.Units[len(t.Units)-1].bytes}
}

func (t *Track) grew(since trackEnd) bool {
	return since.units > 0 && t.Units[since.units-1].bytes != since.bytes
}

type scanner struct {
	// If converts is set and the program has no AAC, converted is its first audio that can be.
	converts  bool
	converted Track

	Info
	pmtPID uint16
	mapped bool
	// otherAudio has the AAC tracks after the first, data the streams of no known codec, and listed all streams.
	otherAudio, data, listed []uint16
	// listedAs has the type of each stream in listed.
	listedAs []Codec
}

func (s *scanner) packet(p packet, at int) error {
	if p[0] != syncByte {
		return errors.New("no sync byte")
	}
	if p[1]&0x80 != 0 || p[3]&0xc0 != 0 {
		return errors.New("marked as damaged or scrambled")
	}
	switch pid := p.pid(); {
	case pid == patPID:
		if s.pmtPID == 0 && p.starts() {
			return s.readPAT(p.payload())
		}
	case pid == s.Video.pid:
		return s.Video.packet(p, at)
	case pid == s.Audio.pid:
		return s.Audio.packet(p, at)
	case pid == s.pmtPID && !s.mapped && p.starts():
		return s.readPMT(p.payload())
	}
	return nil
}

// packet adds a packet to the track.
func (t *Track) packet(p packet, at int) error {
	if p[3]&0x10 == 0 || len(t.Units) == 0 && !p.starts() {
		return nil
	}
	counter := p[3] & 15
	if len(t.Units) > 0 && counter != (t.counter+1)&15 && !p.flagged(flagDiscontinuity) {
		return fmt.Errorf("%s packets before it were lost", t.Codec)
	}
	t.counter = counter
	payload := p.payload()
	if p.starts() {
		var err error
		if payload, err = t.start(payload, AccessUnit{Key: p.flagged(flagRandomAccess), offset: at}); err != nil {
			return err
		}
	}
	t.count(len(payload))
	return nil
}

// takeRun does what packet would for the packets at the start of data that only continue the current unit,
// and returns their length. At a real bitrate they are nearly all, and one comparison clears each.
func (t *Track) takeRun(data []byte) (length int) {
	if len(t.Units) == 0 {
		return 0
	}
	header, counter := syncByte<<24|uint32(t.pid)<<8|0x10, t.counter
	for length < len(data) && binary.BigEndian.Uint32(data[length:]) == header|uint32(counter+1)&15 {
		length, counter = length+PacketBytes, counter+1
	}
	t.counter = counter & 15
	t.count(length / PacketBytes * (PacketBytes - 4))
	return length
}

func (t *Track) count(payloadBytes int) {
	t.missing -= payloadBytes
	t.Bytes += payloadBytes
	t.Units[len(t.Units)-1].bytes += payloadBytes
}

// start reads a PES header. One without a timestamp continues the unit before it.
func (t *Track) start(pes []byte, unit AccessUnit) ([]byte, error) {
	if err := t.complete(); err != nil {
		return nil, err
	}
	if len(pes) < 9 || pes[0] != 0 || pes[1] != 0 || pes[2] != 1 || len(pes) < pesHeaderBytes(pes) {
		return nil, fmt.Errorf("malformed %s PES header", t.Codec)
	}
	length, stamps := int(pes[4])<<8|int(pes[5]), pes[9:pesHeaderBytes(pes)]
	t.bounded, t.missing = length > 0, length-3-len(stamps)
	switch flags := pes[7] >> 6; {
	case flags == 0 && len(t.Units) > 0:
		return pes[pesHeaderBytes(pes):], nil
	case flags == 2 && len(stamps) >= 5:
		unit.PTS, unit.DTS = readTime(stamps), readTime(stamps)
	case flags == 3 && len(stamps) >= 10:
		unit.PTS, unit.DTS = readTime(stamps), readTime(stamps[5:])
	default:
		return nil, fmt.Errorf("%s without a timestamp", t.Codec)
	}
	if len(t.Units) == MaxUnits {
		return nil, fmt.Errorf("more than %d frames of %s", MaxUnits, t.Codec)
	}
	if t.Units == nil {
		t.Units = make([]AccessUnit, 0, usualUnits)
	}
	t.Units = append(t.Units, unit)
	return pes[pesHeaderBytes(pes):], nil
}

func (t *Track) complete() error {
	if len(t.Units) > 0 && (t.bounded && t.missing != 0 || t.Units[len(t.Units)-1].bytes == 0) {
		return fmt.Errorf("a frame of %s is empty, or not as long as its header says", t.Codec)
	}
	return nil
}

func pesHeaderBytes(pes []byte) int { return 9 + int(pes[8]) }

func readTime(b []byte) Time {
	return Time(b[0]>>1&7)<<30 | Time(b[1])<<22 | Time(b[2]>>1)<<15 | Time(b[3])<<7 | Time(b[4]>>1)
}

func (s *scanner) describe() (Info, error) {
	if !s.mapped {
		return Info{}, errors.New("the MPEG-TS has no program map")
	}
	if len(s.Video.Units)+len(s.Audio.Units) == 0 {
		return Info{}, errors.New("the MPEG-TS has no H.264, HEVC or AAC frames")
	}
	err := errors.Join(s.Video.complete(), s.Audio.complete())
	if err == nil && len(s.Audio.Units) > 0 && s.Audio.Name == "" {
		err = s.describeAudio()
	}
	if err == nil && len(s.Video.Units) > 0 && s.Video.Name == "" {
		err = s.describeVideo()
	}
	if err != nil {
		return Info{}, err
	}
	info := s.Info
	info.ListsVideo, info.ListsAudio = s.Video.Codec != 0, s.Audio.Codec != 0
	if len(info.Video.Units) == 0 {
		info.Video = Track{}
	}
	if len(info.Audio.Units) == 0 {
		info.Audio = Track{}
	}
	return info, nil
}

// Bytes returns the size of its payload.
func (u AccessUnit) Bytes() int { return u.bytes }

// Frame copies out the i-th unit.
func (t *Track) Frame(i int) Frame {
	unit := t.Units[i]
	return Frame{PTS: unit.PTS, DTS: unit.DTS, Key: unit.Key, Data: t.Head(i, unit.bytes)}
}

// Frames copies out all units.
func (t *Track) Frames() []Frame {
	frames := make([]Frame, len(t.Units))
	for i := range frames {
		frames[i] = t.Frame(i)
	}
	return frames
}

// Head copies at most limit bytes from the start of the i-th unit.
func (t *Track) Head(i, limit int) []byte { return t.AppendHead(nil, i, limit) }

// AppendHead is Head into a buffer.
func (t *Track) AppendHead(out []byte, i, limit int) []byte {
	n, size := len(out), min(limit, t.Units[i].bytes)
	out = slices.Grow(out, size)[:n+size]
	for piece := range t.Pieces(i) {
		if n += copy(out[n:], piece); n == len(out) {
			break
		}
	}
	return out
}

// Pieces yields the i-th unit where it lies, one packet's payload at a time.
func (t *Track) Pieces(i int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for at, left := t.Units[i].offset, t.Units[i].bytes; left > 0; at += PacketBytes {
			p := packet(t.data[at : at+PacketBytes])
			if p.pid() != t.pid || p[3]&0x10 == 0 {
				continue
			}
			payload := p.payload()
			if p.starts() {
				payload = payload[pesHeaderBytes(payload):]
			}
			if left -= len(payload); !yield(payload) {
				return
			}
		}
	}
}
