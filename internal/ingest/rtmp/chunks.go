package rtmp

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"github.com/tombola-live/tombola/internal/media/mpegts"
)

const (
	maxChunkStreams = 256
	// A message's buffer starts with at least firstBytes, and doubles.
	firstBytes = 4 << 10
	// maxSpareBytes holds a keyframe of 1080p.
	maxSpareBytes = 512 << 10
	// A video message of pictureBytes is a frame, and no configuration or end of sequence.
	pictureBytes = 2 << 10
	// extendedMark, in place of a timestamp, says that one of four bytes follows the header.
	extendedMark = 1<<24 - 1
)

var errUnfinished = errors.New("too much data in unfinished messages")

// A chunkReader joins chunks into messages (RTMP 1.0, 5.3).
type chunkReader struct {
	in      *bufio.Reader
	size    int
	streams map[int]*chunkStream
	// room is how many bytes further unfinished messages may have.
	room int
	// last is the message that was read last. The largest such buffer is then the spare, which the next message takes.
	last  rawmessage.Message
	spare []byte
	// held is the memory in those and in unfinished messages. charge, if set, may refuse more.
	held   int
	charge func(bytes int) error
	// picture is the stream on which a large video frame is arriving, if any.
	picture *chunkStream
	// repeats says whether the peer puts an extended timestamp in every chunk. It is nil until a chunk shows it.
	repeats *bool
}

// A chunkStream holds what a header may leave out, and the message in the making.
type chunkStream struct {
	ms uint32
	// stamp is the last header's timestamp or delta. A message without a header adds it in either case.
	stamp    uint32
	extended bool
	kind     byte
	stream   uint32
	length   int
	body     []byte // nil between messages
}

// read returns a message that is valid until the next call.
func (r *chunkReader) read() (*rawmessage.Message, error) {
	done := r.last.Body
	if r.last.Body = nil; cap(done) > cap(r.spare) && cap(done) <= maxSpareBytes {
		done, r.spare = r.spare, done[:0]
	}
	r.held -= cap(done)
	for {
		s, err := r.header()
		if err != nil {
			return nil, err
		}
		if err := r.fill(s, min(len(s.body)+r.size, s.length)); err != nil {
			return nil, err
		}
		if len(s.body) == s.length {
			r.last = rawmessage.Message{Type: s.kind, MessageStreamID: s.stream, Timestamp: time.Duration(s.ms) * time.Millisecond, Body: r.release(s)}
			return &r.last, nil
		}
	}
}

// fill reads a message up to end. Its memory is taken as it arrives, so that merely stating a length holds none.
func (r *chunkReader) fill(s *chunkStream, end int) error {
	for have := len(s.body); have < end; have = len(s.body) {
		if have == cap(s.body) {
			size := min(s.length, max(2*have, have+r.in.Buffered(), firstBytes))
			if r.held += size - have; r.charge != nil {
				if err := r.charge(r.held); err != nil {
					return err
				}
			}
			s.body = append(make([]byte, 0, size), s.body...)
		}
		s.body = s.body[:min(end, cap(s.body))]
		if _, err := io.ReadFull(r.in, s.body[have:]); err != nil {
			return err
		}
	}
	return nil
}

func (r *chunkReader) release(s *chunkStream) (body []byte) {
	if body, s.body = s.body, nil; s == r.picture {
		r.picture = nil
	}
	r.room += s.length
	return body
}

func (r *chunkReader) abort(id int) {
	if s := r.streams[id]; s != nil && s.body != nil {
		r.held -= cap(r.release(s))
	}
}

// header reads up to a chunk's data, and returns its stream.
func (r *chunkReader) header() (*chunkStream, error) {
	format, s, err := r.stream()
	switch {
	case err != nil:
		return nil, err
	case format == 3:
		if r.skipRepeat(s); s.body != nil {
			return s, nil
		}
	case s.body != nil:
		return nil, errors.New("a message begins in the middle of another")
	default:
		if err := r.fields(format, s); err != nil {
			return nil, err
		}
	}
	switch {
	case s.length > mpegts.MaxFrameBytes:
		return nil, fmt.Errorf("a message has more than %d MiB", mpegts.MaxFrameBytes>>20)
	case s.length > r.room:
		return nil, errUnfinished
	}
	s.ms, s.body, r.room = s.ms+s.stamp, []byte{}, r.room-s.length
	if r.spare != nil {
		s.body, r.spare = r.spare, nil
	}
	if s.kind == byte(message.TypeVideo) && s.length >= pictureBytes {
		r.picture = s
	}
	return s, nil
}

func (r *chunkReader) stream() (format byte, _ *chunkStream, _ error) {
	first, err := r.in.ReadByte()
	if err != nil {
		return 0, nil, err
	}
	format, id := first>>6, int(first&63)
	if id < 2 {
		long, err := r.take(id + 1)
		if err != nil {
			return 0, nil, err
		}
		id = 64
		for i, digit := range long {
			id += int(digit) << (8 * i)
		}
	}
	switch {
	case r.streams[id] != nil:
	case format > 1: // Format 1 lacks only the message stream's id, which is then 0.
		return 0, nil, fmt.Errorf("chunk stream %d begins without a message length", id)
	case len(r.streams) == maxChunkStreams:
		return 0, nil, fmt.Errorf("more than %d chunk streams", maxChunkStreams)
	default:
		r.streams[id] = new(chunkStream)
	}
	return format, r.streams[id], nil
}

func (r *chunkReader) fields(format byte, s *chunkStream) error {
	head, err := r.take(11 - 4*int(format))
	if err != nil {
		return err
	}
	if format < 2 {
		s.length, s.kind = number(head[3:6]), head[6]
	}
	if format == 0 {
		s.ms, s.stream = 0, binary.LittleEndian.Uint32(head[7:])
	}
	head = head[:3]
	if s.extended = number(head) == extendedMark; s.extended {
		head, err = r.take(4)
	}
	s.stamp = uint32(number(head))
	return err
}

// skipRepeat passes over the copy of an extended timestamp that the standard asks for.
// Older versions of librtmp leave it out, and gortmplib sends zeros.
func (r *chunkReader) skipRepeat(s *chunkStream) {
	if !s.extended {
		return
	}
	if r.repeats == nil {
		next, _ := r.in.Peek(4) // Reading the data will meet the same error.
		value := uint32(number(next))
		r.repeats = new(len(next) == 4 && (value == s.stamp || value == s.ms || value == 0))
	}
	if *r.repeats {
		_, _ = r.in.Discard(4)
	}
}

// take returns bytes that are valid until the next read.
func (r *chunkReader) take(n int) ([]byte, error) {
	b, err := r.in.Peek(n)
	if err == nil {
		_, err = r.in.Discard(n)
	}
	return b, err
}
