// Package webclient makes the transports of HTTP clients whose servers may choose HTTP/2.
package webclient

import (
	"net/http"
	"time"
)

// Giving up on a request closes an HTTP/1.1 connection, but only resets a stream of HTTP/2. Without pings, every later request would go
// into a connection that a NAT has forgotten. The two times together leave a publisher half of a segment's 6 s to send it again.
const pingAfter, pongWithin = time.Second, 2 * time.Second

// NewTransport returns a transport that replaces a connection which has gone silent.
func NewTransport() *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pongWithin},
		IdleConnTimeout:     30 * time.Second,
		TLSHandshakeTimeout: 10 * time.Second,
	}
}
