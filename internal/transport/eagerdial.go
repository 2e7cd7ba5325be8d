package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"
)

// connectEvery spaces the tries of an address that does not answer. The kernel would wait a second, and then two.
const connectEvery = 250 * time.Millisecond

// DialEagerly is Dial for a link that must be back as soon as a cut ends.
func DialEagerly(ctx context.Context, address string, config *tls.Config, limits Limits) (*Conn, error) {
	raw, err := firstAnswer(ctx, func(ctx context.Context) (net.Conn, error) { return DialContext(ctx, "tcp", address) })
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return Client(ctx, raw, config, limits)
}

// firstAnswer returns what the first try to end does. Earlier tries go on, since the path may only be long.
func firstAnswer(ctx context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		conn net.Conn
		err  error
	}
	answers, returned := make(chan answer), make(chan struct{})
	defer close(returned)
	try := func() {
		conn, err := connect(ctx)
		select {
		case answers <- answer{conn, err}:
		case <-returned:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	for {
		go try()
		select {
		case first := <-answers:
			return first.conn, first.err
		case <-time.After(connectEvery):
		}
	}
}
