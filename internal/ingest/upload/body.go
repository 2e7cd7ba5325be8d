package upload

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const (
	maxUploadBytes = 64 << 20
	// A body of up to maxKeptBytes is kept until it is answered, for another owner. That is 16 s at 8 Mbit/s.
	maxKeptBytes = 16 << 20
)

var (
	errUploadTooLarge = fmt.Errorf("%w: an upload may have %d MiB; make the segments shorter", ingest.ErrTooLarge, maxUploadBytes>>20)
	errNotKept        = fmt.Errorf("%w: the channel moved to another gateway during an upload that was too large to keep; send it again", ingest.ErrUnavailable)
)

// An arrival says when the last byte of a body reached the first gateway's machine.
type arrival struct {
	at time.Time
	// It may have come up to doubt earlier, if the kernel could not tell.
	doubt time.Duration
	// since lets ingest.Server.Unread say for how long a pause has kept it from being read.
	since ingest.Arrival
}

// dateLastByte is called as soon as all of a request has been read.
func (s *Server) dateLastByte(r *request) arrival {
	paused := s.Unread(r.Came)
	if r.role != direct {
		age, unread := r.readForwardingTrailers()
		return arrival{time.Now().Add(-age), paused, s.ArrivalBefore(age+paused, unread+paused)}
	}
	age, exact := connlimit.SinceLastByte(r.http)
	if exact {
		return arrival{time.Now().Add(-age), 0, s.ArrivalBefore(age, min(age, paused))}
	}
	return arrival{time.Now().Add(-age), max(paused-age, 0), s.ArrivalBefore(max(age, paused), paused)}
}

// A body can be read again from its start, and is held to its limit as it arrives, since ffmpeg does not say its length.
type body struct {
	// reading is held while the source is read. A reader that has been given up may still be waiting for it.
	reading ingest.Lock
	source  io.Reader
	date    func() arrival
	// isReadAhead says that readAhead has been called.
	isReadAhead atomic.Bool

	mu sync.Mutex
	// pieces has all size bytes so far, unless they were dropped.
	pieces  [][]byte
	size    int
	dropped bool
	held    *budget.Hold
	// err is the source's, and arrival is set when that is io.EOF.
	err     error
	arrival arrival
}

func newBody(source io.Reader, held *budget.Hold, date func() arrival) *body {
	return &body{reading: make(ingest.Lock, 1), source: source, held: held, date: date}
}

// arrived may be called once a reader has met io.EOF.
func (b *body) arrived() arrival {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.arrival
}

// release drops what was kept.
func (b *body) release() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.drop()
}

func (b *body) drop() {
	b.pieces, b.dropped = nil, true
	b.held.Release()
}

// keepWhole reads the rest of the body, and reports whether all of it has come and is kept.
func (b *body) keepWhole() bool {
	if content, err := b.open(); err == nil {
		_, _ = io.CopyN(io.Discard, content, maxKeptBytes) // b.err has any error.
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return errors.Is(b.err, io.EOF) && !b.dropped
}

// open returns a reader from the body's start, or errNotKept.
func (b *body) open() (io.Reader, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.dropped && b.size > 0 {
		return nil, errNotKept
	}
	return &bodyReader{body: b}, nil
}

// readAhead reads a body that has to wait, so that its arrival is dated and its sender is not held up. It stops while all can still be kept.
func (b *body) readAhead() {
	if b.isReadAhead.Swap(true) {
		return
	}
	if content, err := b.open(); err == nil {
		_, _ = io.CopyN(io.Discard, content, maxKeptBytes/2) // The next reader meets any error.
	}
}

type bodyReader struct {
	*body
	// It has read offset bytes. The next are in rest, and then in the piece with this index.
	offset, piece int
	rest          []byte
}

func (r *bodyReader) Read(p []byte) (int, error) {
	if n, err := r.readKept(p); n > 0 || err != nil {
		return n, err
	}
	r.reading.Lock()
	defer r.reading.Unlock()
	if n, err := r.readKept(p); n > 0 || err != nil { // Another reader has had its turn meanwhile.
		return n, err
	}
	n, err := r.source.Read(p)
	return r.keep(p[:n], err)
}

// readKept returns 0 and nil if the source must be read.
func (r *bodyReader) readKept(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.offset == r.size:
		return 0, r.err
	case r.dropped:
		return 0, errNotKept
	case len(r.rest) == 0:
		r.rest = r.pieces[r.piece]
		r.piece++
	}
	n := copy(p, r.rest)
	r.rest, r.offset = r.rest[n:], r.offset+n
	return n, nil
}

// keep takes what the source has just returned to this reader.
func (r *bodyReader) keep(data []byte, err error) (int, error) {
	const pieceOverhead = 32
	r.mu.Lock()
	defer r.mu.Unlock()
	r.size += len(data)
	r.offset = r.size
	switch {
	case r.size > maxUploadBytes:
		data, r.err = nil, errUploadTooLarge
	case errors.Is(err, io.EOF):
		r.err, r.arrival = io.EOF, r.date()
	case err != nil:
		r.err = fmt.Errorf("%w request: its body did not arrive: %w", ingest.ErrMalformed, err)
	}
	switch {
	case r.dropped, len(data) == 0:
	case r.size > maxKeptBytes, r.held.Grow(len(data)+pieceOverhead) != nil:
		r.drop()
	default:
		r.pieces = append(r.pieces, bytes.Clone(data))
		r.piece++
	}
	return len(data), r.err
}

// failure returns why the body did not arrive whole, if it did not.
func (b *body) failure() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if errors.Is(b.err, io.EOF) {
		return nil
	}
	return b.err
}

// length returns how many bytes have come.
func (b *body) length() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.size
}
