package pushclient

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/tombola-live/tombola/internal/transport/tcp"
	"github.com/tombola-live/tombola/internal/transport/webclient"
)

// A Dial opens a connection.
type Dial = func(ctx context.Context, network, address string) (net.Conn, error)

// NewHTTPClient returns a client that keeps a connection for each segment in flight.
func NewHTTPClient() *http.Client { return &http.Client{Transport: NewHTTPTransport()} }

// NewHTTPTransport returns the transport of such a client.
func NewHTTPTransport() *http.Transport {
	transport := webclient.NewTransport()
	transport.DialContext = Watched(tcp.With(net.Dialer{}))
	transport.MaxIdleConnsPerHost, transport.DisableCompression, transport.WriteBufferSize = 8192, true, 16<<10
	return transport
}

// Watched lets a request's body see its connection close. net/http reports a broken
// connection only once the body has returned, which would otherwise be at the segment's next chunk.
func Watched(dial Dial) Dial {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &watchedConn{Conn: conn, closed: make(chan struct{})}, nil
	}
}

type watchedConn struct {
	net.Conn
	closing sync.Once
	closed  chan struct{}
}

func (c *watchedConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// closing returns nil for a connection that is not watched.
func closing(conn net.Conn) <-chan struct{} {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	if watched, ok := conn.(*watchedConn); ok {
		return watched.closed
	}
	return nil
}
