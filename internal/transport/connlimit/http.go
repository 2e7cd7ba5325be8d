package connlimit

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
)

// maxHeadLines bounds a request's head as its bytes do not: net/http keeps 100 bytes for a line of 5.
const maxHeadLines = 100

var errLongHead = fmt.Errorf("a request's head has more than %d lines", maxHeadLines)

type connKey struct{}

// BoundRequests keeps what a server holds for requests in step with its slots, for connections from a Limiter's Listener.
// A request's context ends when its connection loses its slot, and its head may have at most 100 lines.
func BoundRequests(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c := conn.(*limitedConn)
		c.head.begin()
		ctx, cancel := context.WithCancel(context.WithValue(ctx, connKey{}, c))
		c.cancel.Store(&cancel)
		return ctx
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			conn.(*limitedConn).head.begin()
		}
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A pipelined head was read before it was looked for.
		r.Context().Value(connKey{}).(*limitedConn).head.reading.Store(false)
		next.ServeHTTP(w, r)
	})
}

// A headCounter counts the lines of the request head that is being read, if one is.
type headCounter struct {
	reading          atomic.Bool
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
