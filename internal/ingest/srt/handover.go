package srt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"syscall"
	"time"

	gosrt "github.com/datarhei/gosrt"
)

// This file gives the UDP port to a successor, and keeps the callers. Each gets a socket on that port which is connected to it,
// and which the kernel prefers to the successor's. gosrt reads only its own socket, so that is connected to a relay, which
// passes their packets on. Its replies go straight to the callers, as before. See journal/decisions/ingest/port-hand-over.md.

// shareFor lets a predecessor pin the last callers whose handshakes reached it.
const shareFor = time.Second

// routes has the callers that are connected, or are being admitted.
type routes struct {
	mu  sync.Mutex
	all map[*route]struct{}
	// relay is set from the start of a hand-over.
	relay *relayConn
}

// A route is the way by which one caller's packets come. The lock of routes guards it.
type route struct {
	socketID      uint32
	local, remote net.Addr
	// pinned is its connected socket, or nil.
	pinned net.Conn
}

func (rs *routes) add(request gosrt.ConnRequest, local net.Addr) *route {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r := &route{socketID: request.SocketId(), local: local, remote: request.RemoteAddr()}
	rs.all[r] = struct{}{}
	if rs.relay != nil {
		_ = r.pin(rs.relay) // Then it times out, and dials the successor.
	}
	return r
}

// setLocal notes which of the machine's addresses the caller dialled.
func (rs *routes) setLocal(r *route, local net.Addr) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	r.local = local
}

func (rs *routes) remove(r *route) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	delete(rs.all, r)
	r.unpin()
}

func (rs *routes) pinAll(relay *relayConn) (err error) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.relay = relay
	for r := range rs.all {
		err = errors.Join(err, r.pin(relay))
	}
	return err
}

func (rs *routes) unpinAll() {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for r := range rs.all {
		r.unpin()
	}
	if rs.relay != nil {
		rs.relay.Close()
		rs.relay = nil
	}
}

func (r *route) pin(relay *relayConn) (err error) {
	dialer := net.Dialer{LocalAddr: r.local, Control: func(_, _ string, socket syscall.RawConn) error {
		return errors.Join(sharePort(socket, true), widenSocket(socket))
	}}
	if r.pinned, err = dialer.Dial("udp", r.remote.String()); err == nil {
		go relay.forward(r.pinned, r.socketID)
	}
	return err
}

func (r *route) unpin() {
	if r.pinned != nil {
		r.pinned.Close()
		r.pinned = nil
	}
}

// A relayConn leads to gosrt's socket, once open is closed.
type relayConn struct {
	net.Conn
	open <-chan struct{}
}

// forward passes a caller's packets on until it is unpinned. It drops any for another caller, since gosrt no longer sees who sent them.
func (relay *relayConn) forward(pinned net.Conn, socketID uint32) {
	<-relay.open
	for packet := make([]byte, gosrt.MAX_MSS_SIZE); ; {
		n, err := pinned.Read(packet)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if to := binary.BigEndian.Uint32(packet[destinationAt:]); n >= destinationAt+4 && (to == socketID || to == 0) {
			_, _ = relay.Write(packet[:n]) // SRT repairs a loss.
		}
	}
}

// sharePort says whether other sockets may be bound to this one's port.
func sharePort(socket syscall.RawConn, shared bool) error {
	if shared {
		return setOption(socket, syscall.SO_REUSEADDR, 1)
	}
	return setOption(socket, syscall.SO_REUSEADDR, 0)
}

// PrepareHandOver is a handover.Prepare. Its callers' packets wait in the kernel until finish is called.
// The state lets the successor conclude a handshake that began here.
func (l *Listener) PrepareHandOver() (state string, finish func(taken bool), err error) {
	relay, err := net.Dial("udp", l.Addr().String())
	if err != nil {
		return "", nil, fmt.Errorf("SRT's relay: %w", err)
	}
	if l.stopSharing != nil {
		l.stopSharing.Stop()
	}
	open := make(chan struct{})
	if err := errors.Join(sharePort(l.socket(), true), l.routes.pinAll(&relayConn{relay, open})); err != nil {
		close(open)
		return "", nil, fmt.Errorf("SRT's port: %w", errors.Join(err, l.keepPort()))
	}
	first, second := l.cookieSecrets()
	return *first + " " + *second, func(taken bool) {
		defer close(open)
		if taken {
			err = l.leavePort(relay)
		} else {
			err = l.keepPort()
		}
		if err != nil {
			slog.Error("SRT callers may be lost in the hand-over", "error", err)
		}
	}, nil
}

func (l *Listener) keepPort() error {
	l.routes.unpinAll()
	return sharePort(l.socket(), false)
}

// leavePort has gosrt's socket receive from the relay alone. It can still send to anyone.
func (l *Listener) leavePort(relay net.Conn) error {
	l.log.onNextPacket.Store(new(l.acceptRelayed))
	to := relay.LocalAddr().(*net.UDPAddr)
	var address syscall.Sockaddr = &syscall.SockaddrInet6{Port: to.Port, Addr: [16]byte(to.IP.To16())}
	if ip := to.IP.To4(); ip != nil {
		address = &syscall.SockaddrInet4{Port: to.Port, Addr: [4]byte(ip)}
	}
	return control(l.socket(), func(fd int) error { return syscall.Connect(fd, address) })
}

// succeed takes the state of the listener that has just given this one the port.
func (l *Listener) succeed(state string) {
	first, second := l.cookieSecrets()
	*first, *second, _ = strings.Cut(state, " ")
}
