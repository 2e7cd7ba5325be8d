package connlimit

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// maxHeadLines bounds a request's head as its bytes do not: net/http keeps 100 bytes for a line of 5.
const maxHeadLines = 100

var errLongHead = fmt.Errorf("a request's head has more than %d lines", maxHeadLines)

type (
	connKey   struct{}
	streamKey struct{}
)

// BoundRequests keeps what a server holds for requests in step with its slots, for connections from a Limiter's Listener.
// A request's context ends when its connection loses its slot, and its head may have at most 100 lines.
// Its TLS field says how it came, though the listener took TLS off.
// Over HTTP/2 each request takes a slot of its own, and the protocol's own limit on heads counts their lines.
func BoundRequests(server *http.Server) {
	connContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		c := conn.(*limitedConn)
		c.head.begin()
		ctx, cancel := context.WithCancel(context.WithValue(ctx, connKey{}, c))
		c.cancel.Store(&cancel)
		return ctx
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if c, ok := conn.(*limitedConn); ok && state == http.StateIdle && c.head.more.Swap(false) {
			c.head.begin()
		}
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*limitedConn)
		r.TLS = c.tlsState()
		if r.ProtoMajor == 2 {
			c.serveStream(next, w, r)
			return
		}
		// A pipelined head was read before it was looked for.
		c.head.reading.Store(false)
		c.head.more.Store(true)
		next.ServeHTTP(w, r)
	})
	// The server's own answer to "OPTIONS *" would leave the next head uncounted.
	server.DisableGeneralOptionsHandler = true
}

func (c *limitedConn) serveStream(next http.Handler, w http.ResponseWriter, r *http.Request) {
	evicted, evict := context.WithCancel(context.Background())
	defer evict()
	slot := c.slot.limiter.Acquire(c.origin, evict)
	defer slot.Release()
	// A deadline that has passed resets the stream, which ends its context, reads and writes. None may be set once the handler has returned.
	reset := make(chan struct{})
	stop := context.AfterFunc(evicted, func() {
		defer close(reset)
		_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(1, 0))
	})
	defer func() {
		if !stop() {
			<-reset
		}
	}()
	next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), streamKey{}, slot)))
	Finish(w, r)
}

// Finish returns once an answer over HTTP/2 has left, so that it can be counted until then. Otherwise net/http sends
// its end after the handler has returned, and keeps the stream and its unread body for as long as the client gives no window.
func Finish(w http.ResponseWriter, r *http.Request) {
	if r.ProtoMajor == 2 {
		_ = r.Body.Close()
		_ = http.NewResponseController(w).Flush() // It fails only if the client has left.
	}
}

// Trust says that a request has proved a name, so that unauthenticated clients cannot push its connection out.
// It does nothing if ctx is not that of a request under BoundRequests.
func Trust(ctx context.Context, name string) {
	if c, ok := ctx.Value(connKey{}).(*limitedConn); ok {
		c.slot.trust(name)
	}
	if slot, ok := ctx.Value(streamKey{}).(*Slot); ok {
		slot.trust(name)
	}
}

// A headCounter counts the lines of the request head that is being read, if one is.
type headCounter struct {
	// more says that the connection has had a request over HTTP/1, so that another head will follow.
	reading, more    atomic.Bool
	lines, lineBytes int
}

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
		if h.lines > 0 && h.lineBytes == 0 {
			h.reading.Store(false)
		} else if h.lines++; h.lines > maxHeadLines {
			return errLongHead
		}
		h.lineBytes, data = 0, rest
	}
	return nil
}
