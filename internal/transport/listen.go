package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const handshakeTimeout = 5 * time.Second

// A Protocol is one use of a node's link port, chosen by its ALPN name.
type Protocol struct {
	Name   string
	Limits Limits
	// Serve runs one link, which is closed when it returns. It must check the peer's role.
	Serve func(ctx context.Context, conn *Conn) error
}

// Serve is Gate.Serve for a port that takes every peer for staff.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, api http.Handler, protocols ...Protocol) error {
	return NewGate(func(identity.Peer) Standing { return Staff }).Serve(ctx, listener, config, api, protocols...)
}

// Serve accepts links until ctx ends. The config comes from Identity.ServerTLS.
// HTTP requests on the same port go to api, or are refused if that is nil.
func (g *Gate) Serve(ctx context.Context, listener net.Listener, config *tls.Config, api http.Handler, protocols ...Protocol) error {
	if api == nil {
		api = http.NotFoundHandler()
	}
	server := &http.Server{
		Handler:           g.guard(api),
		TLSNextProto:      map[string]func(*http.Server, *tls.Conn, http.Handler){},
		Protocols:         new(http.Protocols),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       g.withGuest,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				g.leave(conn)
			}
		},
		ErrorLog: crash.ServerLog(),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	config = config.Clone()
	for _, p := range protocols {
		config.NextProtos = append(config.NextProtos, p.Name)
		server.TLSNextProto[p.Name] = func(_ *http.Server, raw *tls.Conn, _ http.Handler) {
			conn := newConn(raw, p.Limits)
			defer conn.Close()
			defer context.AfterFunc(ctx, conn.Close)()
			err := errRevoked
			if g.judge(conn.Peer()) != Revoked {
				err = p.Serve(ctx, conn)
			}
			slog.Debug("link ended", "protocol", p.Name, "remote", raw.RemoteAddr(), "error", err)
		}
	}
	config.NextProtos = append(config.NextProtos, "h2", "http/1.1")

	open, shut := context.WithCancel(ctx)
	defer shut()
	context.AfterFunc(open, func() { _ = server.Close() })
	go pace.Repeat(open, reviewEvery, g.review)
	door := &door{Listener: listener, gate: g, config: config, open: open, arrivals: make(chan arrival)}
	go door.run()
	if err := server.Serve(door); ctx.Err() == nil {
		return err
	}
	return nil
}

// A door is a listener that yields only connections whose handshake is done.
type door struct {
	net.Listener
	gate     *Gate
	config   *tls.Config
	open     context.Context
	arrivals chan arrival
}

type arrival struct {
	conn net.Conn
	err  error
}

func (d *door) Accept() (net.Conn, error) {
	select {
	case a := <-d.arrivals:
		return a.conn, a.err
	case <-d.open.Done():
		return nil, net.ErrClosed
	}
}

func (d *door) announce(a arrival) bool {
	select {
	case d.arrivals <- a:
		return true
	case <-d.open.Done():
		return false
	}
}

func (d *door) run() {
	for d.open.Err() == nil {
		raw, err := sockets{d.Listener}.Accept()
		if err != nil {
			d.announce(arrival{err: err}) // The server waits before it asks again, or gives up.
			continue
		}
		origin := connlimit.Origin(raw.RemoteAddr())
		if !d.gate.dials.Allow(origin) {
			_ = raw.Close()
			continue
		}
		go d.greet(raw, origin, d.gate.handshakes.Enter(origin, func() { _ = raw.Close() }))
	}
}

func (d *door) greet(raw net.Conn, origin string, seat *connlimit.Seat) {
	ctx, cancel := context.WithTimeout(d.open, handshakeTimeout)
	defer cancel()
	conn := tls.Server(raw, d.config)
	err := conn.HandshakeContext(ctx)
	seat.Leave()
	if err != nil {
		slog.Debug("no handshake", "remote", raw.RemoteAddr(), "error", err)
		_ = raw.Close()
		return
	}
	d.gate.enter(conn, origin)
	if !d.announce(arrival{conn: conn}) {
		_ = raw.Close()
		d.gate.leave(conn)
	}
}
