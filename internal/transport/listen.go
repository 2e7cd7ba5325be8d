package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/process/crash"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/transport/connlimit"
	"github.com/tombola-live/tombola/internal/transport/tcp"
	"github.com/tombola-live/tombola/proof"
)

const handshakeTimeout = 5 * time.Second

// A Protocol is one use of a node's link port, chosen by its ALPN name.
type Protocol struct {
	// It has a Name, or one for each version of a Family.
	Name   string
	Family Family
	Limits Limits
	// Serve runs one link, which is closed when it returns. It must check the peer's role.
	Serve func(ctx context.Context, conn *Conn) error
}

func (p Protocol) names() []string {
	if p.Family == "" {
		return []string{p.Name}
	}
	return p.Family.Names()
}

// Listen opens a port whose links can be judged by CaughtUp. TCP's urgent bytes stay in their streams. Otherwise the kernel
// would count bytes that no read returns, and a link that sent one would never catch up.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return setOption(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1) })
	}}
	return tcp.Listen(&config, address)
}

// Serve is Server.Serve for a port that trusts every peer.
func Serve(ctx context.Context, listener net.Listener, config *tls.Config, api http.Handler, protocols ...Protocol) error {
	return NewServer(func(identity.Peer) Trust { return Trusted }).Serve(ctx, listener, config, api, protocols...)
}

// Serve accepts links until ctx ends. The config comes from Identity.ServerTLS.
// HTTP requests on the same port go to api, or are refused if that is nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener, config *tls.Config, api http.Handler, protocols ...Protocol) error {
	if api == nil {
		api = http.NotFoundHandler()
	}
	server := &http.Server{
		Handler:           s.guard(api),
		TLSNextProto:      map[string]func(*http.Server, *tls.Conn, http.Handler){},
		Protocols:         new(http.Protocols),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ConnContext:       s.withPeerConn,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				s.leave(conn)
			}
		},
		ErrorLog: crash.ServerLog(),
		// A connection keeps a buffer for its largest frame, and an answer that is cut off is let go only once its connection moves or ends.
		HTTP2: &http.HTTP2Config{MaxReadFrameSize: 16 << 10, WriteByteTimeout: 10 * time.Second},
	}
	connlimit.BoundHeads(server)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	config = config.Clone()
	config.GetConfigForClient = noteOffer
	for _, p := range protocols {
		for _, name := range p.names() {
			config.NextProtos = append(config.NextProtos, name)
			server.TLSNextProto[name] = func(_ *http.Server, raw *tls.Conn, _ http.Handler) {
				err := s.serveLink(ctx, p, newConn(raw, p.Limits))
				slog.Debug("link ended", "protocol", name, "remote", raw.RemoteAddr(), "error", err)
			}
		}
	}
	for _, name := range Family(CallProtocol).Names() {
		config.NextProtos = append(config.NextProtos, name)
		// A revoked key is let in here, so that guard can tell it why it is refused.
		server.TLSNextProto[name] = func(_ *http.Server, raw *tls.Conn, _ http.Handler) {
			conn := newConn(raw, calleeLimits)
			defer conn.Close()
			defer context.AfterFunc(ctx, conn.Close)()
			err := serveCalls(s.withPeerConn(ctx, raw), conn, s.guard(api))
			slog.Debug("link ended", "protocol", name, "remote", raw.RemoteAddr(), "error", err)
		}
	}
	config.NextProtos = append(config.NextProtos, "h2", "http/1.1", identity.NoCommonProtocol)
	server.TLSNextProto[identity.NoCommonProtocol] = func(*http.Server, *tls.Conn, http.Handler) {}
	if !s.linksOnly {
		config.GetConfigForClient = newHandshakeTurns(config.NextProtos).await
	}

	open, shut := context.WithCancel(ctx)
	defer shut()
	context.AfterFunc(open, func() { _ = server.Close() })
	go pace.Repeat(open, reviewEvery, s.review)
	accepted := &tlsListener{Listener: connlimit.Retrying(listener), server: s, config: config, open: open, arrivals: make(chan arrival)}
	go accepted.run()
	if err := server.Serve(accepted); ctx.Err() == nil {
		return err
	}
	return nil
}

func (s *Server) serveLink(ctx context.Context, p Protocol, conn *Conn) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	if s.classify(conn.Peer()) == Revoked {
		return errRevoked
	}
	return p.Serve(ctx, conn)
}

// A tlsListener is a listener that yields only connections whose handshake is done.
type tlsListener struct {
	net.Listener
	server   *Server
	config   *tls.Config
	open     context.Context
	arrivals chan arrival
}

type arrival struct {
	conn net.Conn
	err  error
}

func (l *tlsListener) Accept() (net.Conn, error) {
	select {
	case a := <-l.arrivals:
		return a.conn, a.err
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *tlsListener) announce(a arrival) bool {
	select {
	case l.arrivals <- a:
		return true
	case <-l.open.Done():
		return false
	}
}

func (l *tlsListener) run() {
	for l.open.Err() == nil {
		raw, err := l.Listener.Accept()
		if err != nil {
			l.announce(arrival{err: err})
			return
		}
		origin := connlimit.Origin(raw.RemoteAddr())
		if !l.server.dials.Allow(origin) {
			_ = raw.Close()
			continue
		}
		ResendSoon(raw)
		go l.greet(newSocket(raw), origin, l.server.handshakes.Acquire(origin, func() { _ = raw.Close() }))
	}
}

func (l *tlsListener) greet(raw *socket, origin string, slot *connlimit.Slot) {
	ctx, cancel := context.WithTimeout(l.open, handshakeTimeout)
	defer cancel()
	keep := context.AfterFunc(ctx, func() { _ = raw.Close() })
	raw.peeked = make([]byte, 1)
	if n, _ := raw.wire.Read(raw.peeked); n == 0 || raw.peeked[0] == 0 {
		if joined := n > 0 && joinLink(raw.wire); joined {
			keep()
		}
		slot.Release()
		return
	}
	keep()
	conn, greeted := tls.Server(raw, l.config), time.Now()
	raw.greeting = true
	err := conn.HandshakeContext(ctx)
	if raw.greeting = false; raw.endTurn != nil {
		raw.endTurn() // It may have failed before it wrote.
	}
	slot.Release()
	if err == nil && l.server.linksOnly {
		state := conn.ConnectionState()
		if identity.PeerOf(state).Role == proof.RoleNone && slices.Contains([]string{"", "h2", "http/1.1"}, state.NegotiatedProtocol) {
			err = errors.New("only a key with a role may make requests here")
		}
	}
	if err != nil {
		slog.Debug("no handshake", "remote", raw.RemoteAddr(), "error", err)
		_ = raw.Close()
		return
	}
	served, state := net.Conn(conn), conn.ConnectionState()
	if protocol := state.NegotiatedProtocol; protocol == "" || protocol == "http/1.1" {
		served = connlimit.CountHeads(conn)
	}
	build := Build{Release: identity.ReleaseOf(state), Knows: raw.peerKnows, Mismatched: state.NegotiatedProtocol == identity.NoCommonProtocol, Connected: true}
	l.server.enter(served, &peerConn{socket: raw, greeted: greeted, peer: identity.PeerOf(state), origin: origin, build: build})
	if !l.announce(arrival{conn: served}) {
		_ = raw.Close()
		l.server.leave(served)
	}
}
