package httppush

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

const (
	// Outside its channel's reservation, a source's buffer starts at firstBytes, and doubles.
	firstBytes = 4 << 10
	// A segment may have spareChunks, and one more for each msPerChunk that they cover.
	spareChunks, msPerChunk = 16, 10
)

// A body copies the records of one request into a stream.
type body struct {
	*server
	records push.Reader
	header  push.Header
	memory  *budget.Hold
	stream  *segment.Stream
	// mayGoOn refuses a sender that has been ordered off since its header.
	mayGoOn func() error

	data        []byte
	chunks      uint32
	last        push.Chunk
	whole, sole bool
	// sentMs dates the request by its first media, which is all that the publisher had when it made it.
	sentMs uint32
}

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w segment: "+format, append([]any{ingest.ErrMalformed}, args...)...)
}

// readFailure names the refusal for an error of the body's reader.
func readFailure(err error) error {
	if errors.Is(err, push.ErrBadRecord) {
		return malformed("%w", err)
	}
	return fmt.Errorf("%w: the segment's body did not arrive: %w", ingest.ErrUnavailable, err)
}

// next adds a record that follows the header.
func (b *body) next() error {
	record, mediaBytes, err := b.records.Next()
	if err != nil {
		return readFailure(err)
	}
	if err := b.mayGoOn(); err != nil {
		return err
	}
	switch record := record.(type) {
	case *push.Chunk:
		return b.addChunk(*record, mediaBytes)
	case *push.Trailer:
		if !record.Source.Follows(&b.header.Header) || record.Source.Frames < b.last.Frames {
			return malformed("its trailer does not agree with its header, or has fewer frames than its chunks")
		}
		return b.addTrailer(record, mediaBytes)
	}
	return malformed("it has a second header")
}

func (b *body) addChunk(c push.Chunk, mediaBytes uint32) error {
	switch b.chunks++; {
	case c.Frames < b.last.Frames, c.Ms < b.last.Ms, c.Ms > proof.MaxDurationMs:
		return malformed("a chunk's frames and ms are totals, which never fall, and reach at most %d ms", proof.MaxDurationMs)
	case b.chunks > spareChunks+c.Ms/msPerChunk:
		return malformed("it has %d chunks in %d ms; send at most one for every %d ms", b.chunks, c.Ms, msPerChunk)
	}
	if err := b.readMedia(mediaBytes, max(int(min(b.header.ExpectedBytes, proof.MaxSourceBytes)), 2*cap(b.data)), proof.MaxSourceBytes); err != nil {
		return err
	}
	b.last, b.sentMs = c, cmp.Or(b.sentMs, c.Ms, 1)
	b.stream.AppendMarked(nil, c.Frames, c.Ms, c.Mark)
	if b.delegated() {
		b.stream.Show() // An ingest process has chosen its chunks for the workers already.
	}
	return nil
}

// addTrailer takes the earlier of what the age and the publisher's reading of our clock say.
func (b *body) addTrailer(t *push.Trailer, mediaBytes uint32) error {
	ingested := time.Now().Add(-time.Duration(t.AgeMs) * time.Millisecond)
	if at := b.began.Add(t.Ingested.Since); at.Before(ingested) {
		ingested = at
	}
	if err := b.readMedia(mediaBytes, 0, len(b.data)+int(mediaBytes)); err != nil {
		return err
	}
	// An age stands still while a request lies in a socket. This comes after the media, or the sender of much might never read the answer.
	if t.Ingested.Run != b.incarnation {
		return errOtherClock
	}
	b.whole, b.sole = true, t.Sole
	b.stream.End(nil, segment.Trailer{Source: t.Source, Ingested: ingested})
	return nil
}

// readMedia takes memory as the bytes arrive, up to a buffer of most, so that merely stating a length holds none.
// Room within the channel's reservation is nobody else's, so there it takes the likely size at once.
func (b *body) readMedia(bytes uint32, likely, most int) error {
	end := len(b.data) + int(bytes)
	switch {
	case end == 0:
		return malformed("it begins with no media")
	case end > proof.MaxSourceBytes:
		return fmt.Errorf("%w: a segment may have %d MiB; lower the bitrate or the keyframe interval", ingest.ErrTooLarge, proof.MaxSourceBytes>>20)
	}
	if end > cap(b.data) {
		if _, err := b.memory.Check(end - cap(b.data)); err != nil {
			return err
		}
	}
	for len(b.data) < end {
		if len(b.data) == cap(b.data) {
			size := min(max(end, likely), most)
			if reserved, _ := b.memory.Check(size - cap(b.data)); !reserved {
				size = min(max(2*cap(b.data), firstBytes), most)
			}
			if err := b.memory.Resize(size); err != nil {
				return err
			}
			b.data = append(make([]byte, 0, size), b.data...)
		}
		have := len(b.data)
		b.data = b.data[:min(end, cap(b.data))]
		if _, err := io.ReadFull(b.records.Body, b.data[have:]); err != nil {
			return readFailure(err)
		}
	}
	b.stream.Adopt(b.data)
	return nil
}
