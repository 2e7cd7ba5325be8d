// Package fastget serves runs of plain GET requests at less cost than net/http.
//
// While a request waits, net/http holds a second goroutine and 10 KB of buffers for it, and a gateway has
// thousands that wait. So a connection that makes a plain GET is taken from net/http, and is given back, with its
// bytes unread, at the first request of any other kind. Whatever is unusual or wrong thus gets net/http's answer.
package fastget

import (
	"context"
	"io"
	"net"
	"net/http"
	"path"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/tombola-live/tombola/internal/crash"
)

// Handler serves the paths under prefix with h, as part of an http.Server, whose timeouts it follows.
// Connections that it has taken are closed when ctx ends.
//
// A request's context does not end when its client leaves, so h must limit its own waits. It must set Content-Type
// itself, and can neither flush nor send 1xx. A body is held in memory unless h sets Content-Length.
func Handler(ctx context.Context, prefix string, h http.Handler) http.Handler {
	return &handler{ctx: ctx, prefix: prefix, next: h}
}

type handler struct {
	ctx    context.Context
	prefix string
	next   http.Handler
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !h.plain(r) {
		h.next.ServeHTTP(w, r)
		return
	}
	socket, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		h.next.ServeHTTP(w, r)
		return
	}
	c, ok := socket.(*conn)
	if !ok {
		c = &conn{Conn: socket}
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	c.unread(early)
	// On a goroutine of its own, so that net/http's, and its buffers, can go.
	go h.serve(r.Context().Value(http.ServerContextKey).(*http.Server), c, r.WithContext(context.Background()))
}

// plain reports whether a request is one that net/http would pass on as it is, and answer on an open connection.
func (h *handler) plain(r *http.Request) bool {
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) || name == "Expect" {
			return false
		}
	}
	return r.Method == http.MethodGet && r.Proto == "HTTP/1.1" && r.ContentLength == 0 && !r.Close &&
		r.Host != "" && httpguts.ValidHostHeader(r.Host) &&
		strings.HasPrefix(r.RequestURI, h.prefix) && path.Clean(r.URL.Path) == r.URL.Path
}

func (h *handler) serve(server *http.Server, c *conn, r *http.Request) {
	remote, returned := r.RemoteAddr, false
	forget := context.AfterFunc(h.ctx, func() { _ = c.Close() })
	defer func() {
		if forget(); !returned {
			_ = c.Close()
		}
	}()
	defer crash.OnHandlerPanic()
	for c.renew(server.IdleTimeout); answer(c.Conn, h.next, r) == nil; c.renew(server.IdleTimeout) {
		var size int
		var err error
		if r, size, err = c.peekRequest(server.ReadHeaderTimeout); err != nil {
			return
		}
		if r == nil || !h.plain(r) {
			c.clearDeadline()
			one := &single{addr: c.LocalAddr(), conn: c}
			_ = server.Serve(one) // It returns at its second Accept, and the connection lives on.
			returned = one.conn == nil
			return
		}
		c.discard(size)
		r.RemoteAddr = remote
	}
}

// single is a listener with one connection.
type single struct {
	addr net.Addr
	conn net.Conn
}

func (l *single) Accept() (conn net.Conn, err error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, io.EOF
	}
	return conn, nil
}

func (l *single) Addr() net.Addr { return l.addr }
func (*single) Close() error     { return nil }
