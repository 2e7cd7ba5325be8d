package proxies

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/pires/go-proxyproto"
	"golang.org/x/time/rate"

	"github.com/tombola-live/tombola/internal/transport/connlimit"
)

const (
	// A proxy sends its header at once, so these two bound only one that is wrongly set up.
	headerTimeout = 5 * time.Second
	mostAwaited   = 1024
	// These are the most bytes in a header of version 1, and in the addresses and options of version 2.
	longestLine, longestBody = 107, 4096
)

// Listener takes a header of the PROXY protocol, version 1 or 2, off each connection from a listed address, and closes one that has none.
// Other connections pass untouched. With an empty list it returns port itself.
//
// The library's own listener reads on past the header, and blocks in RemoteAddr. Our callers look at the socket before they read it.
func (l List) Listener(port net.Listener) net.Listener {
	if len(l) == 0 {
		return port
	}
	p := &listener{Listener: port, proxies: l, ready: make(chan net.Conn), awaited: connlimit.New("proxy_headers", mostAwaited)}
	p.warn.Interval = 10 * time.Second
	p.open, p.fail = context.WithCancelCause(context.Background())
	return p
}

type listener struct {
	net.Listener
	proxies List
	start   sync.Once
	ready   chan net.Conn
	awaited *connlimit.Limiter
	warn    rate.Sometimes
	// open ends with the port's first error.
	open context.Context
	fail context.CancelCauseFunc
}

func (l *listener) Accept() (net.Conn, error) {
	l.start.Do(func() { go l.fill() })
	select {
	case conn := <-l.ready:
		return conn, nil
	case <-l.open.Done():
		return nil, context.Cause(l.open)
	}
}

func (l *listener) Close() error {
	l.fail(net.ErrClosed)
	return l.Listener.Close()
}

func (l *listener) fill() {
	for patient := connlimit.Retrying(l.Listener); ; {
		switch conn, err := patient.Accept(); {
		case err != nil:
			l.fail(err)
			return
		case l.proxies.Has(conn.RemoteAddr().String()):
			go l.unwrap(conn, l.awaited.Acquire(connlimit.Origin(conn.RemoteAddr()), func() { _ = conn.Close() }))
		default:
			l.deliver(conn)
		}
	}
}

func (l *listener) deliver(conn net.Conn) {
	select {
	case l.ready <- conn:
	case <-l.open.Done():
		_ = conn.Close()
	}
}

func (l *listener) unwrap(conn net.Conn, slot *connlimit.Slot) {
	defer slot.Release()
	_ = conn.SetReadDeadline(time.Now().Add(headerTimeout))
	header, err := readHeader(conn)
	if err != nil {
		if !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) { // Those are checks of whether the port is open.
			l.warn.Do(func() {
				slog.Warn("a connection from an address in proxy_protocol_from has no PROXY header; have the proxy send one, or take it off that list",
					"remote", conn.RemoteAddr(), "error", err)
			})
		}
		_ = conn.Close()
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	if client, _, ok := header.TCPAddrs(); ok && header.Command.IsProxy() { // Otherwise the proxy calls for itself.
		conn = proxied{conn.(socket), client}
	}
	l.deliver(conn)
}

// readHeader reads no byte beyond it.
func readHeader(conn io.Reader) (*proxyproto.Header, error) {
	var header bytes.Buffer
	_, err := io.CopyN(&header, conn, int64(len(proxyproto.SIGV2)))
	if bytes.Equal(header.Bytes(), proxyproto.SIGV2) {
		if _, err = io.CopyN(&header, conn, 4); err == nil {
			length := binary.BigEndian.Uint16(header.Bytes()[header.Len()-2:])
			_, err = io.CopyN(&header, conn, int64(min(length, longestBody)))
		}
	} else if bytes.HasPrefix(header.Bytes(), proxyproto.SIGV1) {
		for err == nil && header.Len() < longestLine && !bytes.HasSuffix(header.Bytes(), []byte("\n")) {
			_, err = io.CopyN(&header, conn, 1)
		}
	}
	if err != nil {
		return nil, err
	}
	return proxyproto.Read(bufio.NewReaderSize(&header, header.Len()))
}

type socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

type proxied struct {
	socket
	client net.Addr
}

func (c proxied) RemoteAddr() net.Addr { return c.client }
