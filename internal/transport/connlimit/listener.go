package connlimit

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
)

// SlotBytes is the memory that a slot of a Listener stands for: a plain connection, or a stream of HTTP/2.
const SlotBytes = 24 << 10

// Listener gives a slot to each connection of a TCP listener. Bytes that arrive renew the slot,
// so the connection that an origin loses is the one that has been silent longest.
//
// With a config, the connections speak TLS. net/http does not see that, so that heads can be counted
// after they are decrypted. It finds HTTP/2 by its preface, as it does without TLS.
// Such a connection counts as two slots, and as more once its peer has made TLS keep larger buffers.
func (r *Limiter) Listener(l net.Listener, config *tls.Config) net.Listener {
	return listener{Retrying(l), r, config}
}

type listener struct {
	net.Listener
	limiter *Limiter
	config  *tls.Config
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := accepted.(tcpConn)
	c := &limitedConn{halfCloser: conn, socket: conn, origin: Origin(conn.RemoteAddr())}
	c.slot = l.limiter.Acquire(c.origin, func() { c.endRequests(ErrEvicted); _ = conn.Close() })
	if l.config != nil {
		c.sealed = &sealedConn{Conn: conn, slot: c.slot}
		c.halfCloser = tls.Server(c.sealed, l.config)
	}
	return c, nil
}

// A sealedConn lies under TLS, which holds the bytes that it reads until it has a whole record, or a whole message of a handshake.
// It has them once sealed and once open, in buffers that grow in steps and never shrink.
type sealedConn struct {
	net.Conn
	slot *Slot
	// burst counts the bytes since TLS last gave any up.
	burst, weight int
}

func (c *sealedConn) Read(p []byte) (int, error) {
	const copies = 3
	n, err := c.Conn.Read(p)
	c.burst += n
	if weight := 2 + copies*c.burst/SlotBytes; weight > c.weight {
		c.weight = weight
		c.slot.weigh(weight)
	}
	return n, err
}

// A halfCloser lets net/http deliver a refusal to a client that is still sending.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

type tcpConn interface {
	halfCloser
	syscall.Conn
}

type limitedConn struct {
	halfCloser
	socket tcpConn
	sealed *sealedConn // nil without TLS
	origin string
	slot   *Slot
	// These are used only under BoundRequests.
	headCounter
	cancel atomic.Pointer[context.CancelCauseFunc]
}

// SyscallConn lets a caller look at bytes before they are read.
func (c *limitedConn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }

// tlsState is nil for a plain connection.
func (c *limitedConn) tlsState() *tls.ConnectionState {
	if secure, ok := c.halfCloser.(*tls.Conn); ok {
		return new(secure.ConnectionState())
	}
	return nil
}

func (c *limitedConn) endRequests(cause error) {
	if cancel := c.cancel.Load(); cancel != nil {
		(*cancel)(cause)
	}
}

func (c *limitedConn) Read(p []byte) (int, error) {
	n, err := c.halfCloser.Read(p)
	if n > 0 {
		if c.slot.renew(); c.sealed != nil {
			c.sealed.burst = 0
		}
	} else if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = plain.Conn.Write([]byte("HTTP/1.0 400 Bad Request\r\n\r\nthis port speaks HTTPS; use an https:// URL\n"))
	}
	if err := c.count(p[:n]); err != nil {
		return 0, err
	}
	return n, err
}

// Close keeps the slot while TLS says goodbye, which may take seconds.
func (c *limitedConn) Close() error {
	defer c.slot.Release()
	c.endRequests(nil)
	return c.halfCloser.Close()
}
