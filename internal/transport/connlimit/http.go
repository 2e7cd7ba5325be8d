package connlimit

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

// ErrEvicted is the cause with which a connection's requests end when it loses its slot.
var ErrEvicted = fmt.Errorf("%w: the port is full", context.Canceled)

// IdleTimeout is how long a port keeps a connection between requests. It outlasts a load balancer's own limit, which is 600 s at Google's:
// a request that crossed our close would get 502 from the balancer. A port that is full drops its idle connections sooner.
const IdleTimeout = 620 * time.Second

type (
	connKey   struct{}
	streamKey struct{}
)

// BoundRequests keeps what a server holds for requests in step with its slots, for connections from a Limiter's Listener.
// A request's context ends when its connection loses its slot, and its head may have at most 100 lines.
// Its TLS field says how it came, though the listener took TLS off.
// Over HTTP/2 each request takes a slot of its own, and the protocol's own limit on heads counts their lines.
// It also sets the server's IdleTimeout.
func BoundRequests(server *http.Server) {
	server.IdleTimeout = IdleTimeout
	connContext := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		c := conn.(*limitedConn)
		ctx, cancel := context.WithCancelCause(context.WithValue(ctx, connKey{}, c))
		c.cancel.Store(&cancel)
		return ctx
	}
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*limitedConn)
		r.TLS = c.tlsState()
		if r.ProtoMajor == 2 {
			c.serveStream(next, w, r)
			return
		}
		next.ServeHTTP(w, r)
	})
	BoundHeads(server)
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
		c.slot.Trust(name)
		c.slot.limiter.vouch(c.origin)
		c.slot.limiter.steering.add(c.origin)
	}
	if slot, ok := ctx.Value(streamKey{}).(*Slot); ok {
		slot.Trust(name)
	}
}
