package srt

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"reflect"
	"sync"
	"syscall"
	"time"

	gosrt "github.com/datarhei/gosrt"
)

// This file gives the UDP port to a successor, and keeps the callers. Each gets a socket on that port which is connected to it,
// and which the kernel prefers to the successor's. gosrt reads only its own socket, so that is connected to a relay, which
// passes their packets on. Its replies go straight to the callers, as before. See journal/decisions/ingest/port-hand-over.md.

// concludeWithin lets a caller that has had its cookie come back with it. A successor would reject that cookie.
const concludeWithin = 500 * time.Millisecond

// routes has the callers that are connected, or are being admitted.
type routes struct {
	mu  sync.Mutex
	all map[*route]struct{}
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
	_ = r.unpin()
}

func (rs *routes) each(do func(*route) error) (err error) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for r := range rs.all {
		err = errors.Join(err, do(r))
	}
	return err
}

func (r *route) pin() (err error) {
	dialer := net.Dialer{LocalAddr: r.local, Control: func(_, _ string, socket syscall.RawConn) error {
		return errors.Join(sharePort(socket, true), widenSocket(socket))
	}}
	r.pinned, err = dialer.Dial("udp", r.remote.String())
	return err
}

func (r *route) unpin() (err error) {
	if r.pinned != nil {
		err, r.pinned = r.pinned.Close(), nil
	}
	return err
}

// forward passes a caller's packets on until it is unpinned. It drops any for another caller, since gosrt no longer sees who sent them.
func forward(pinned, relay net.Conn, socketID uint32) {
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

// PrepareHandOver is a handover.Prepare. Packets wait in the kernel until finish is called, and new callers ask again.
func (l *Listener) PrepareHandOver() (finish func(taken bool), err error) {
	relay, err := net.Dial("udp", l.Addr().String())
	if err != nil {
		return nil, fmt.Errorf("SRT's relay: %w", err)
	}
	if err = ignoreNewCallers(l.socket(), true); err == nil {
		time.Sleep(concludeWithin)
		err = errors.Join(sharePort(l.socket(), true), l.routes.each((*route).pin))
	}
	if err != nil {
		return nil, fmt.Errorf("SRT's port: %w", errors.Join(err, l.keepPort(relay)))
	}
	return func(taken bool) {
		finish := l.keepPort
		if taken {
			finish = l.leavePort
		}
		if err := finish(relay); err != nil {
			slog.Error("SRT callers may be lost in the hand-over", "error", err)
		}
	}, nil
}

func (l *Listener) keepPort(relay net.Conn) error {
	return errors.Join(relay.Close(), l.routes.each((*route).unpin), sharePort(l.socket(), false), ignoreNewCallers(l.socket(), false))
}

func (l *Listener) leavePort(relay net.Conn) error {
	l.relay.Store(&relay)
	l.log.onNextPacket.Store(new(l.acceptRelayed))
	return errors.Join(connectTo(l.socket(), relay), l.routes.each(func(r *route) error {
		if r.pinned != nil {
			go forward(r.pinned, relay, r.socketID)
		}
		return nil
	}))
}

// acceptRelayed turns off gosrt's check of each packet's sender, which the pinned sockets now make. gosrt has no way to change its settings later.
// With the check off from the start, a stranger who guessed a socket id could end a broadcast.
func (l *Listener) acceptRelayed() {
	settings := reflect.ValueOf(l.Listener).Elem().FieldByName("config")
	(*gosrt.Config)(settings.Addr().UnsafePointer()).AllowPeerIpChange = true
}
