package pushclient

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// An outgoing is a segment on its way, which all attempts at it share.
type outgoing struct {
	*Sender
	stream *segment.Stream
	// header is signed if the segment was streamed: it was still arriving when it was handed over.
	header   push.Header
	streamed bool
	// name is as much of the source as says where it goes.
	name   proof.Source
	opened func()

	// gapReported says that a gateway has been unavailable for it, and so may have started the deadline of its position.
	gapReported atomic.Bool

	signing sync.Once
	source  proof.Source

	// tries has the context of each request so far, and trailers counts those that may have carried the trailer.
	triesMu  sync.Mutex
	tries    []context.Context
	trailers int
}

func (o *outgoing) addTry(ctx context.Context) {
	o.triesMu.Lock()
	defer o.triesMu.Unlock()
	o.tries = append(o.tries, ctx)
}

// takeTrailer reports whether a try may still carry the trailer, and whether it follows others of which none has or will.
func (o *outgoing) takeTrailer(ctx context.Context) (ok, sole bool) {
	o.triesMu.Lock()
	defer o.triesMu.Unlock()
	if ctx.Err() != nil {
		return false, false
	}
	o.trailers++
	return true, o.trailers == 1 && len(o.tries) > 1 && !slices.ContainsFunc(o.tries, func(try context.Context) bool { return try != ctx && try.Err() == nil })
}

// returnTrailer is for a try that never had a connection.
func (o *outgoing) returnTrailer() {
	o.triesMu.Lock()
	defer o.triesMu.Unlock()
	o.trailers--
}

func (s *Sender) newOutgoing(header proof.Header, stream *segment.Stream, opened func()) *outgoing {
	o := &outgoing{Sender: s, stream: stream, streamed: stream.Snapshot().Trailer == nil, opened: opened}
	o.header = push.Header{Header: header, ExpectedBytes: s.lastBytes.Load() / 4 * 5}
	o.header.Channel, o.name = s.channel, proof.Source{Broadcast: header.Broadcast, Position: header.Position}
	if o.streamed && s.cfg.Signer != nil {
		s.cfg.Signer.Sign(s.cfg.Network, &o.header.Header)
	}
	return o
}

// appendRecords adds to buffer the records that take a gateway from so many bytes to a snapshot.
// A gateway that already has the header's jobs knows them by it, so a streamed segment keeps its header when it is sent again.
func (o *outgoing) appendRecords(ctx context.Context, buffer []byte, g *gateway, from int, now *segment.Snapshot, hasher *proof.Hasher) []byte {
	if from == 0 && o.streamed {
		buffer = push.AppendRecord(buffer, &o.header, nil)
	}
	if now.Trailer == nil {
		return push.AppendRecord(buffer, &push.Chunk{Frames: now.Frames, Ms: now.Ms, Mark: o.signMark(now.Prefix, hasher)}, now.Data[from:])
	}
	ok, sole := o.takeTrailer(ctx)
	if !ok {
		return nil
	}
	o.signing.Do(func() {
		o.lastBytes.Store(uint32(len(now.Data)))
		if o.source = now.Trailer.Source; o.source.Signed == (proof.Signed{}) {
			o.source = o.header.Source(proof.Hash{}, &now.Trailer.Source)
			if o.cfg.Signer != nil {
				o.Sign(&o.source, now.Data)
			}
		}
	})
	age := max(0, time.Since(now.Trailer.Ingested)) + time.Millisecond - 1
	trailer := push.Trailer{Source: o.source, AgeMs: uint32(age.Milliseconds()), Sole: sole}
	trailer.Ingested, _ = g.reading(now.Trailer.Ingested)
	return push.AppendRecord(buffer, &trailer, now.Data[from:])
}

// signMark returns the signature of a prefix's mark, or nil if the segment has no parts or its gateway signs for it.
func (o *outgoing) signMark(p segment.Prefix, hasher *proof.Hasher) *proof.Signed {
	if !o.stream.LowLatency || o.cfg.Signer == nil {
		return nil
	}
	mark := o.header.Mark(len(p.Data), hasher.Sum(p.Data), p.Frames, p.Ms)
	o.cfg.Signer.Sign(o.cfg.Network, mark)
	return &mark.Signed
}

// A body follows a stream for one request. A link that falls behind gets fewer and larger chunks.
type body struct {
	*outgoing
	gateway *gateway
	// ctx ends once the request needs no more of its body.
	ctx context.Context
	// conn is set before the body's second chunk is read.
	conn *atomic.Pointer[net.Conn]

	sent           int
	hasher         proof.Hasher
	changed        <-chan struct{}
	buffer, unread []byte
}

// fill waits for the next chunk.
func (b *body) fill() error {
	if b.sent > 0 {
		if b.changed == nil {
			return io.EOF
		}
		select {
		case <-b.changed:
		case <-b.ctx.Done():
			return io.EOF
		case <-closing(*b.conn.Load()):
			return io.EOF
		}
	}
	now := b.stream.Snapshot()
	if now.Err != nil {
		return io.EOF
	}
	if b.buffer = b.appendRecords(b.ctx, b.buffer[:0], b.gateway, b.sent, &now, &b.hasher); b.buffer == nil {
		return io.EOF
	}
	b.sent, b.changed, b.unread = len(now.Data), now.Changed, b.buffer
	return nil
}

func (b *body) Read(into []byte) (int, error) {
	if len(b.unread) == 0 {
		if err := b.fill(); err != nil {
			return 0, err
		}
	}
	n := copy(into, b.unread)
	b.unread = b.unread[n:]
	return n, nil
}

// WriteTo makes a chunk one write over HTTP/1.1, whatever its size.
func (b *body) WriteTo(w io.Writer) (total int64, err error) {
	for err == nil && (len(b.unread) > 0 || b.fill() == nil) {
		var n int
		n, err = w.Write(b.unread)
		total, b.unread = total+int64(n), nil
	}
	return total, err
}

func (*body) Close() error { return nil }
