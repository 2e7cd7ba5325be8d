package fastget

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// A connection's buffer starts at firstBytes. A head that is longer than maxHeadBytes is left to net/http.
	firstBytes, maxHeadBytes = 256, 4 << 10
	// renewEvery is how stale a deadline may get, since moving it costs as much as parsing a request.
	renewEvery = 10 * time.Second
)

// A conn is a connection with bytes that were received but are not yet used.
type conn struct {
	net.Conn
	pending []byte
	renewed time.Time
}

// Read is for net/http, once it has the connection back.
func (c *conn) Read(p []byte) (int, error) {
	if len(c.pending) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.pending)
	c.discard(n)
	return n, nil
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *conn) unread(p []byte) { c.pending = slices.Insert(c.pending, 0, p...) }
func (c *conn) discard(n int)   { c.pending = slices.Delete(c.pending, 0, n) }

// renew allows at least idle for an answer to be read and the next request to begin. Zero is for ever.
func (c *conn) renew(idle time.Duration) {
	if idle > 0 && time.Since(c.renewed) > renewEvery {
		c.renewed = time.Now()
		_ = c.SetDeadline(c.renewed.Add(idle + renewEvery)) // The next read or write fails too.
	}
}

func (c *conn) clearDeadline() {
	c.renewed = time.Time{}
	_ = c.SetDeadline(time.Time{})
}

// peekRequest waits for a request's head, and returns it with its size. It is nil if it cannot be parsed here.
func (c *conn) peekRequest(headTimeout time.Duration) (r *http.Request, size int, err error) {
	for hurried := false; !bytes.Contains(c.pending, []byte("\n\r\n")) && !bytes.Contains(c.pending, []byte("\n\n")); {
		if len(c.pending) >= maxHeadBytes {
			return nil, 0, nil
		}
		if len(c.pending) > 0 && headTimeout > 0 && !hurried {
			hurried, c.renewed = true, time.Time{}
			_ = c.SetReadDeadline(time.Now().Add(headTimeout))
		}
		c.pending = slices.Grow(c.pending, firstBytes)
		n, err := c.Conn.Read(c.pending[len(c.pending):cap(c.pending)])
		if c.pending = c.pending[:len(c.pending)+n]; err != nil {
			return nil, 0, err
		}
	}
	p := parsers.Get().(*parser)
	defer parsers.Put(p)
	p.source.Reset(c.pending)
	p.reader.Reset(&p.source)
	r, _ = http.ReadRequest(&p.reader) // net/http will find the same fault, and answer it.
	return r, len(c.pending) - p.source.Len() - p.reader.Buffered(), nil
}

type parser struct {
	source bytes.Reader
	reader bufio.Reader
}

var parsers = sync.Pool{New: func() any { return new(parser) }}
