package rtmp

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// This file decides when a broadcast's connection is read. An encoder sends about 150 messages a segment, and being woken costs more
// than any of them. Workers get only about ten chunks, so until a segment nears its end, messages gather in the kernel until the next is due.

const (
	// gatherBytes is the most that gathers: a chunk at 8 Mbit/s. More ends the wait, so no encoder is slowed by it.
	gatherBytes = 256 << 10
	// readBytes is the size of a broadcast's buffer.
	readBytes = 64 << 10
	// Waits end on a grid of this step, so that one waking of the process serves many connections, and the scheduler's tick.
	gridStep = 20 * time.Millisecond
)

// A broadcastConn is a connection whose frames go to a broadcast. Before each read, the broadcast sends on what it has.
type broadcastConn struct {
	net.Conn
	broadcast *ingest.Broadcast
	// pictureBegun reports whether a video frame has begun to arrive.
	pictureBegun func() bool
	// gathering says that a read is woken only by gatherBytes, or its deadline.
	gathering bool
}

func (c *broadcastConn) Read(p []byte) (n int, err error) {
	pictureBegun := c.pictureBegun()
	if pictureBegun {
		c.broadcast.NotePartOfFrame()
	}
	if err := c.broadcast.Advance(pictureBegun); err != nil {
		c.broadcast.Stop(ingest.Malformed(err))
	}
	readDelay := c.broadcast.ReadDelay()
	c.broadcast.Await(func() {
		// The second try takes what has gathered. If nothing comes even then, the encoder has paused, and its next byte counts.
		for _, wait := range [...]time.Duration{readDelay, readDelay, 0} {
			if n, err = c.read(p, wait); n > 0 || wait == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
				return
			}
		}
	})
	return n, err
}

// read returns at once if there are any bytes. Otherwise it lets them gather for about that long, or with 0 waits for the first.
func (c *broadcastConn) read(p []byte, gather time.Duration) (int, error) {
	if gather > 0 {
		_ = c.SetReadDeadline(time.Now().Add(pace.After(gather, gridStep)))
	} else if c.gathering {
		_ = c.SetReadDeadline(time.Time{})
	}
	if c.gathering != (gather > 0) {
		c.gathering = gather > 0
		c.setLowWater()
	}
	// A broadcast that stops ends the read by a deadline, which may just have been replaced.
	if c.broadcast.Context().Err() != nil {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Read(p)
}

// setLowWater is only a saving: without it, each message ends the wait.
func (c *broadcastConn) setLowWater() {
	conn, bytes := c.Conn, 1
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if c.gathering {
		bytes = gatherBytes
	}
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) })
		}
	}
}
