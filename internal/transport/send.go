package transport

import (
	"cmp"
	"encoding/binary"
	"net"
	"slices"
	"time"

	"github.com/tombola-live/tombola/proof/canon"
)

const (
	// Smaller payloads are copied behind their head, to share a TLS record with it.
	inlinePayloadBytes = 32 << 10
	// burstBytes is how much is encrypted for each system call.
	burstBytes = 256 << 10
	// Waking a goroutine costs more than a write, so a lone frame is written by its sender.
	// One that comes within busyFor of the last is left to a goroutine, which writes many together.
	busyFor = 100 * time.Microsecond
	// finishFor is how long a peer has to close a finished link, once the kernel has the last of it. One that lingers has longer.
	finishFor = 2 * time.Second
)

// Send queues a frame and never blocks. The head may be nil. The parts of the
// payload are sent as one, and must not change afterwards.
func (c *Conn) Send(kind Kind, head canon.Value, payload ...[]byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.enqueue(kind, head, payload); err != nil {
		return err
	}
	c.flush(time.Since(c.born)-c.wroteAt > busyFor)
	return nil
}

// Hold is like Send, but leaves the frame to go with a later Send or Flush. Frames keep their order.
// A failed link shows when it is read.
func (c *Conn) Hold(kind Kind, head canon.Value, payload ...[]byte) {
	c.HoldUntil(time.Time{}, kind, head, payload...)
}

// HoldUntil is Hold for a frame that must not leave after its expiry. The link ends instead.
// It is for accepted links, and a later frame must not expire sooner.
func (c *Conn) HoldUntil(expiry time.Time, kind Kind, head canon.Value, payload ...[]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.enqueue(kind, head, payload) == nil {
		c.expiry = cmp.Or(c.expiry, expiry)
	}
}

// Flush writes the frames that are held, and never blocks.
func (c *Conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush(true)
}

// Drain writes the frames that are held, and waits until the kernel has them or the link has failed. It is for a link with one sender.
func (c *Conn) Drain() {
	c.mu.Lock()
	idle := !c.writing
	c.writing = true
	c.mu.Unlock()
	if idle {
		c.write()
	}
}

// flush writes a little at once if it may, and leaves the rest to a goroutine.
func (c *Conn) flush(inline bool) {
	if c.tail == nil || c.writing {
		return
	}
	if inline && len(c.queue) == 0 && len(*c.tail) <= burstBytes {
		_, err := c.tls.Write(*c.tail)
		release(c.tail)
		c.tail, c.backlog = nil, 0
		if err != nil {
			c.fail(err)
			return
		}
		if c.socket.expiry = c.expiry; c.socket.tryFlush() {
			c.wroteAt, c.expiry = time.Since(c.born), time.Time{}
			return
		}
		c.socketFull = true
	}
	c.writing = true
	go c.write()
}

func (c *Conn) enqueue(kind Kind, head canon.Value, payload [][]byte) error {
	if c.backlog > c.limits.Backlog {
		c.abort(ErrBacklog)
	}
	if c.err != nil || c.finishing || c.aborted != nil {
		return cmp.Or(c.aborted, c.err, net.ErrClosed)
	}
	if c.tail == nil {
		c.tail = buffers.Get().(*[]byte)
	}
	start := len(*c.tail)
	tail := append(*c.tail, make([]byte, prefixBytes)...)
	if head != nil {
		tail = canon.Append(tail, head)
	}
	headBytes, payloadBytes := len(tail)-start-prefixBytes, 0
	for _, part := range payload {
		payloadBytes += len(part)
	}
	tail[start] = byte(kind)
	binary.BigEndian.PutUint32(tail[start+1:], uint32(headBytes))
	binary.BigEndian.PutUint32(tail[start+5:], uint32(payloadBytes))
	for _, part := range payload {
		if len(part) <= inlinePayloadBytes {
			tail = append(tail, part...)
		} else {
			c.queue, tail = append(c.queue, slices.Clone(tail), part), tail[:0]
		}
	}
	*c.tail = tail
	c.backlog += prefixBytes + headBytes + payloadBytes
	return nil
}

// write runs while anything is queued.
func (c *Conn) write() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for first := true; c.err == nil && c.aborted == nil && (first || c.backlog > 0); first = false {
		chunks, tail, taken := c.queue, c.tail, c.backlog
		c.socket.expiry = c.expiry
		c.queue, c.tail, c.expiry = nil, nil, time.Time{}
		c.mu.Unlock()
		if tail != nil {
			chunks = append(chunks, *tail)
		}
		err := c.writeAll(chunks)
		release(tail)
		c.mu.Lock()
		if c.backlog -= taken; err != nil {
			c.abort(err)
		}
	}
	c.writing, c.socketFull, c.wroteAt = false, false, time.Since(c.born)
	if c.wake != nil {
		go c.wake()
		c.wake = nil
	}
	if c.finishing && c.aborted == nil {
		c.halfClose()
	}
}

func (c *Conn) writeAll(chunks [][]byte) error {
	gathered := 0
	for _, chunk := range chunks {
		for piece := range slices.Chunk(chunk, burstBytes/2) {
			if _, err := c.tls.Write(piece); err != nil {
				return err
			}
			if gathered += len(piece); gathered < burstBytes {
				continue
			}
			if err := c.socket.flush(); err != nil {
				return err
			}
			gathered = 0
		}
	}
	return c.socket.flush()
}

// Finish ends this side's sending once all that is queued has gone. The peer reads it all and then io.EOF.
func (c *Conn) Finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.finishing = true; !c.writing {
		c.halfClose()
	}
}

func (c *Conn) halfClose() {
	for _, w := range c.socket.wires() {
		// The first connection of a link that has lanes may have ended already.
		if tcp, ok := w.Conn.(interface{ CloseWrite() error }); !ok || tcp.CloseWrite() != nil && c.socket.lanes.Load() == nil {
			c.fail(net.ErrClosed)
		}
	}
	time.AfterFunc(max(finishFor, c.limits.Linger), c.Close)
}
