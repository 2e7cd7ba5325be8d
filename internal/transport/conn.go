// Package transport carries length-prefixed frames between nodes over mutual TLS.
//
// A frame is a kind, a small canonical head, and a payload of media bytes that is never re-encoded.
package transport

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof/canon"
)

// A Kind tells a protocol's messages apart.
type Kind uint8

// Limits bound what one connection may cost.
type Limits struct {
	// Head and Payload are the largest that the peer may send, in bytes.
	Head, Payload int
	// Backlog is how many bytes may wait to be sent before the connection is closed.
	Backlog int
	// Linger is how long an aborted TCP link may take to read what had come. A failed write or a full backlog aborts it.
	Linger time.Duration
}

// ErrBacklog reports a peer that stopped reading.
var ErrBacklog = errors.New("the peer is not reading; closed the link")

const prefixBytes = 9

// A Conn is one link. Any goroutine may Send; one at a time may read.
type Conn struct {
	// Admit, if the reader has set it, is called as each frame arrives. Its error is that of Next.
	Admit func() error

	tls     *tls.Conn
	socket  *socket
	peer    identity.Peer
	limits  Limits
	version uint32
	born    time.Time
	heard   atomic.Int64

	reader *bufio.Reader
	head   []byte
	unread int

	mu      sync.Mutex
	queue   [][]byte // whole chunks, oldest first
	tail    *[]byte  // the chunk that small frames are still being added to
	backlog int
	// err says why the link is closed, and aborted why it can only be read.
	err, aborted       error
	writing, finishing bool
	wroteAt            time.Duration
	expiry             time.Time // of the oldest frame that has one, and that no writer has taken
	done               chan struct{}
	// socketFull says that the writer waits for the kernel, though the backlog may be 0.
	socketFull bool
	wake       func()
}

// newConn starts a link on a socket whose handshake is done.
func newConn(conn *tls.Conn, limits Limits) *Conn {
	c := &Conn{tls: conn, socket: conn.NetConn().(*socket), limits: limits, born: time.Now(), done: make(chan struct{})}
	c.peer = identity.PeerOf(conn.ConnectionState())
	c.version = version.Of(conn.ConnectionState().NegotiatedProtocol)
	c.reader = bufio.NewReaderSize(listening{c}, 1024)
	c.socket.mu.Lock() // A server that is stopping may already be writing its goodbye.
	c.socket.corked = true
	c.socket.mu.Unlock()
	return c
}

// Peer returns who is at the other end.
func (c *Conn) Peer() identity.Peer { return c.peer }

// Heard returns when bytes last arrived, even in the middle of a frame.
func (c *Conn) Heard() time.Time { return c.born.Add(time.Duration(c.heard.Load())) }

// Done is closed when the link is.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Close ends the link at once, and drops what is not yet sent.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.fail(net.ErrClosed)
}

// Abort ends the link as Close does, except that the reader still gets what has already come, and then an error.
func (c *Conn) Abort() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.abort(net.ErrClosed)
}

func (c *Conn) abort(err error) {
	switch {
	case c.limits.Linger == 0 || c.socket.tcp == nil:
		c.fail(err)
	case c.aborted == nil:
		c.aborted, c.queue, c.tail = err, nil, nil
		// Reads return what the kernel holds, and then no longer wait. Both fail on a link that the peer has reset.
		_ = c.socket.each(func(w wire) error { return errors.Join(w.tcp.CloseRead(), w.tcp.CloseWrite()) })
		time.AfterFunc(c.limits.Linger, c.Close)
	}
}

// DropUnacknowledged keeps what is sent from arriving much later. The link fails if the peer
// acknowledges nothing for the timeout, and the kernel stops retransmitting once it is closed.
func (c *Conn) DropUnacknowledged(timeout time.Duration) error {
	return c.socket.setOption(func(fd int) error {
		return errors.Join(setAckTimeout(fd, timeout), unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
	})
}

func (c *Conn) fail(err error) {
	if c.err == nil {
		c.err, c.queue, c.tail = err, nil, nil
		close(c.done)
		_ = c.socket.Close() // Not the TLS layer's Close, which would wait on a stalled peer.
	}
}

// A Frame is a received frame whose payload has not been read yet.
type Frame struct {
	Kind Kind
	// Head is valid until the next call of Next.
	Head []byte
	// PayloadBytes is how much Payload would return.
	PayloadBytes int
	// mayGrow says that the head may end with fields of a later version.
	mayGrow bool
}

// Decode fills v from the frame's head.
func (f Frame) Decode(v canon.Value) error {
	unmarshal := canon.Unmarshal
	if f.mayGrow {
		unmarshal = canon.UnmarshalPrefix
	}
	if err := unmarshal(f.Head, v); err != nil {
		return fmt.Errorf("frame of kind %d: %w", f.Kind, err)
	}
	return nil
}

// Next waits for a frame. It skips whatever of the last frame's payload was not read.
func (c *Conn) Next() (Frame, error) {
	if _, err := c.reader.Discard(c.unread); err != nil {
		return Frame{}, err
	}
	c.unread = 0
	prefix, err := c.reader.Peek(prefixBytes)
	if err != nil {
		return Frame{}, err
	}
	kind, head, payload := Kind(prefix[0]), int64(binary.BigEndian.Uint32(prefix[1:])), int64(binary.BigEndian.Uint32(prefix[5:]))
	if head > int64(c.limits.Head) || payload > int64(c.limits.Payload) {
		return Frame{}, fmt.Errorf("a frame of %d+%d bytes is over the limit of %d+%d", head, payload, c.limits.Head, c.limits.Payload)
	}
	_, _ = c.reader.Discard(prefixBytes) // Peek has buffered them.
	if cap(c.head) < int(head) {
		c.head = make([]byte, head)
	}
	if _, err := io.ReadFull(c.reader, c.head[:head]); err != nil {
		return Frame{}, err
	}
	c.unread = int(payload)
	if c.Admit != nil {
		if err := c.Admit(); err != nil {
			return Frame{}, err
		}
	}
	return Frame{Kind: kind, Head: c.head[:head], PayloadBytes: c.unread, mayGrow: c.version != 0}, nil
}

// Payload reads the rest of the current frame's payload into a new slice.
func (c *Conn) Payload() ([]byte, error) {
	payload := make([]byte, c.unread)
	return payload, c.ReadPayload(payload)
}

// ReadPayload fills part with the next bytes of the current frame's payload.
func (c *Conn) ReadPayload(part []byte) error {
	if len(part) > c.unread {
		return fmt.Errorf("the frame has %d bytes of payload left, not %d", c.unread, len(part))
	}
	n, err := io.ReadFull(c.reader, part)
	c.unread -= n
	return err
}

// SkipPayload drops the next bytes of the current frame's payload, up to its end.
func (c *Conn) SkipPayload(bytes int) error {
	n, err := c.reader.Discard(min(bytes, c.unread))
	c.unread -= n
	return err
}

// listening notes the time of each read.
type listening struct{ *Conn }

func (l listening) Read(p []byte) (int, error) {
	n, err := l.tls.Read(p)
	if n > 0 {
		l.heard.Store(int64(time.Since(l.born)))
	}
	return n, err
}
