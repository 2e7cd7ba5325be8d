package push

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// A segment's body is a Header, one or more Chunks and a Trailer, or a Trailer alone. Each record is its kind (1 byte),
// the length of its fields (2) and that of its media (4), and then the fields and the media.
const (
	prefixBytes    = 7
	maxFieldsBytes = 1024
)

// ErrBadRecord marks bytes that are no record.
var ErrBadRecord = errors.New("not a record of /push/v2")

// A Record is a *Header, a *Chunk or a *Trailer.
type Record interface {
	canon.Value
	kind() byte
}

// A Header begins a segment that is still arriving. It has no media.
type Header struct {
	proof.Header
	// ExpectedBytes is a guess at the source's size, which spares the gateway some copying.
	ExpectedBytes uint32
}

// A Chunk has whole frames as its media. Its fields are the totals so far, as in segment.Prefix.
type Chunk struct {
	Frames, Ms uint32
	// Mark, if set, is the broadcaster's signature of the proof.Mark of all media so far. The gateway picks the marks that finish parts.
	Mark *proof.Signed
}

// A Trailer has the rest of the source as its media.
type Trailer struct {
	Source proof.Source
	// AgeMs is how long ago the last byte was in hand, and Ingested is that moment on the gateway's clock.
	AgeMs    uint32
	Ingested Reading
	// Sole says that the segment was begun at another gateway, which was not sent its trailer. It then needs only the usual checks.
	Sole bool
}

func (*Header) kind() byte { return 'H' }

func (k *Chunk) kind() byte {
	if k.Mark != nil {
		return 'M'
	}
	return 'C'
}

func (t *Trailer) kind() byte {
	if t.Sole {
		return 'S'
	}
	return 'T'
}

// Fields implements canon.Value.
func (h *Header) Fields(c *canon.Codec) {
	h.Header.Fields(c)
	canon.U32(c, &h.ExpectedBytes)
}

// Fields implements canon.Value.
func (k *Chunk) Fields(c *canon.Codec) {
	canon.U32(c, &k.Frames)
	canon.U32(c, &k.Ms)
	if k.Mark != nil {
		c.Fixed(k.Mark.Signature[:])
	}
}

// Fields implements canon.Value.
func (t *Trailer) Fields(c *canon.Codec) {
	t.Source.Fields(c)
	canon.U32(c, &t.AgeMs)
	c.String(&t.Ingested.Run)
	ms := t.Ingested.Since.Milliseconds()
	canon.U64(c, &ms)
	if c.Decoding() {
		t.Ingested.Since = time.Duration(ms) * time.Millisecond
		c.Require(t.Ingested.Since.Milliseconds() == ms)
	}
}

// AppendRecord adds a record to a body.
func AppendRecord(body []byte, r Record, media []byte) []byte {
	start := len(body)
	body = canon.Append(binary.BigEndian.AppendUint32(append(body, r.kind(), 0, 0), uint32(len(media))), r)
	binary.BigEndian.PutUint16(body[start+1:], uint16(len(body)-start-prefixBytes))
	return append(body, media...)
}

// A Reader reads the records of a body.
type Reader struct {
	Body io.Reader

	buffer [256]byte
	chunk  Chunk
}

// Next reads a record up to its media, which the caller must then read from Body. A Chunk is valid until the next call.
func (r *Reader) Next() (record Record, mediaBytes uint32, err error) {
	prefix := r.buffer[:prefixBytes]
	if _, err := io.ReadFull(r.Body, prefix); err != nil {
		return nil, 0, err
	}
	kind, length, mediaBytes := prefix[0], int(binary.BigEndian.Uint16(prefix[1:])), binary.BigEndian.Uint32(prefix[3:])
	switch {
	case length > maxFieldsBytes:
	case kind == 'C':
		record = &r.chunk
	case kind == 'M':
		record = &Chunk{Mark: new(proof.Signed)}
	case kind == (*Header).kind(nil) && mediaBytes == 0:
		record = new(Header)
	case kind == 'T', kind == 'S':
		record = &Trailer{Sole: kind == 'S'}
	}
	if record == nil {
		return nil, 0, fmt.Errorf("%w: kind %q, with %d bytes of fields and %d of media", ErrBadRecord, kind, length, mediaBytes)
	}
	fields := append(r.buffer[:0], make([]byte, length)...)
	if _, err := io.ReadFull(r.Body, fields); err != nil {
		return nil, 0, err
	}
	if canon.Unmarshal(fields, record) != nil {
		return nil, 0, fmt.Errorf("%w: the fields of kind %q cannot be read", ErrBadRecord, kind)
	}
	return record, mediaBytes, nil
}
