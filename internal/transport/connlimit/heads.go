package connlimit

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
)

// maxHeadLines bounds a request's head as its bytes do not: net/http keeps 100 bytes for a line of 5.
const maxHeadLines = 100

var errLongHead = fmt.Errorf("a request's head has more than %d lines", maxHeadLines)

// A countedConn is a connection whose heads BoundHeads can bound.
type countedConn interface{ heads() *headCounter }

type headKey struct{}

// BoundHeads lets a head over HTTP/1 have at most 100 lines, on connections from CountHeads or a Limiter's Listener.
func BoundHeads(server *http.Server) {
	connContext, connState, next := server.ConnContext, server.ConnState, server.Handler
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		if c, ok := conn.(countedConn); ok {
			c.heads().begin()
			ctx = context.WithValue(ctx, headKey{}, c.heads())
		}
		return ctx
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if c, ok := conn.(countedConn); ok && state == http.StateIdle && c.heads().more.Swap(false) {
			c.heads().begin()
		}
		if connState != nil {
			connState(conn, state)
		}
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if head, ok := r.Context().Value(headKey{}).(*headCounter); ok && r.ProtoMajor != 2 {
			// A pipelined head was read before it was looked for.
			head.reading.Store(false)
			head.more.Store(true)
		}
		next.ServeHTTP(w, r)
	})
	// The server's own answer to "OPTIONS *" would leave the next head uncounted.
	server.DisableGeneralOptionsHandler = true
}

// CountHeads is for a connection that has had its handshake, and will speak HTTP/1.
func CountHeads(conn *tls.Conn) net.Conn { return &secureConn{Conn: conn} }

type secureConn struct {
	*tls.Conn
	headCounter
}

func (c *secureConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if err := c.count(p[:n]); err != nil {
		return 0, err
	}
	return n, err
}

// A headCounter counts the lines of the request head that is being read, if one is.
type headCounter struct {
	// more says that the connection has had a request over HTTP/1, so that another head will follow.
	reading, more    atomic.Bool
	lines, lineBytes int
}

func (h *headCounter) heads() *headCounter { return h }

func (h *headCounter) begin() {
	h.lines, h.lineBytes = 0, 0
	h.reading.Store(true)
}

func (h *headCounter) count(data []byte) error {
	for h.reading.Load() {
		line, rest, whole := bytes.Cut(data, []byte("\n"))
		if h.lineBytes += len(bytes.TrimSuffix(line, []byte("\r"))); !whole {
			break
		}
		if h.lineBytes == 0 {
			h.reading.Store(h.lines == 0) // Empty lines may come before a head.
		} else if h.lines++; h.lines > maxHeadLines {
			return errLongHead
		}
		h.lineBytes, data = 0, rest
	}
	return nil
}
