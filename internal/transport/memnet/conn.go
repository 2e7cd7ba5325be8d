package memnet

import (
	"bytes"
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// Each direction takes delay, and holds this many writes of up to packetBytes.
const delay, packets, packetBytes = 500 * time.Microsecond, 256, 16 << 10

type listener struct {
	address  *net.TCPAddr
	arrivals chan net.Conn
	// life is its host's.
	life, open context.Context
	shut       func()
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Close() error {
	l.shut()
	return nil
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.arrivals:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

// SyscallConn implements syscall.Conn, for code that tunes a port if it can.
func (*listener) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }

func (from dialler) connect(ctx context.Context, to *Host, port int) (net.Conn, error) {
	time.Sleep(2 * delay)
	if err := errors.Join(from.awaitPath(ctx, to), to.awaitPath(ctx, from.Host)); err != nil {
		return nil, ctx.Err()
	}
	to.mu.Lock()
	l := to.listeners[port]
	to.mu.Unlock()
	if l == nil || from.life.Err() != nil {
		return nil, syscall.ECONNREFUSED
	}
	address := from.newAddress()
	client, near := net.Pipe()
	server, far := net.Pipe()
	select {
	case l.arrivals <- conn{server, l.address, address}:
		dialling, listening := end{from, near}, end{dialler{to, l.life}, far}
		go dialling.carryTo(listening)
		go listening.carryTo(dialling)
		return conn{client, address, l.address}, nil
	case <-l.open.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type conn struct {
	net.Conn
	local, remote net.Addr
}

func (c conn) LocalAddr() net.Addr  { return c.local }
func (c conn) RemoteAddr() net.Addr { return c.remote }

// CloseWrite does nothing. The peer learns of the end with Close.
func (conn) CloseWrite() error { return nil }

// SyscallConn implements syscall.Conn, for code that asks the kernel if it can.
func (conn) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }

// An end is the network's side of a host's connection.
type end struct {
	dialler
	pipe net.Conn
}

// carryTo delivers what was written before a close or during a cut, as TCP does.
func (from end) carryTo(to end) {
	type packet struct {
		data []byte
		due  time.Time
	}
	line := make(chan packet, packets)
	go func() {
		defer to.pipe.Close()
		for p := range line {
			time.Sleep(time.Until(p.due))
			if from.awaitPath(from.life, to.Host) == nil {
				_, _ = to.pipe.Write(p.data) // What is sent to an end that has closed is lost.
			}
		}
		_ = from.awaitPath(to.life, to.Host) // An end that has crashed needs no close.
	}()
	defer close(line)
	defer context.AfterFunc(from.life, func() { _ = from.pipe.Close() })()
	for buffer := make([]byte, packetBytes); ; {
		n, err := from.pipe.Read(buffer)
		if err != nil {
			return
		}
		line <- packet{bytes.Clone(buffer[:n]), time.Now().Add(delay)}
	}
}
