package readers

import (
	"bytes"
	"fmt"
	"net"
	"syscall"
	"time"
)

// headBytes holds a usual request whole. What is left unread would reset the connection under its refusal.
const headBytes = 2 << 10

var busyAnswer = fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nAccess-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: *\r\n"+
	"Cache-Control: no-store\r\nRetry-After: 1\r\nConnection: close\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: %d\r\n\r\n%v\n",
	len(errBusy.Error())+1, errBusy)

// Listener accepts only a batch of connections in each round. The rest wait in the kernel, first in, first out, whatever they are for.
// To keep that queue short, newcomers to a crowded channel are turned away before they cost what net/http spends on a connection.
// Only plain HTTP/1 shows its channel so early.
func (q *Queue) Listener(l net.Listener) net.Listener { return &listener{Listener: l, queue: q} }

type listener struct {
	net.Listener
	queue *Queue
	head  [headBytes]byte
}

func (l *listener) Accept() (net.Conn, error) {
	for cost := connectionCost; ; cost = doorCost {
		l.queue.accept(cost)
		conn, err := l.Listener.Accept()
		if err != nil || !l.queue.crowded(l.channelOf(conn)) {
			return conn, err
		}
		shed.Inc()
		time.AfterFunc(crowdHold, func() { turnAway(conn) })
	}
}

// channelOf looks at a viewer's request, if that has come, and leaves it to be read.
func (l *listener) channelOf(conn net.Conn) []byte {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return nil
	}
	n := 0
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n, _, _ = syscall.Recvfrom(int(fd), l.head[:], syscall.MSG_PEEK) })
	}
	path, viewer := bytes.CutPrefix(l.head[:max(n, 0)], []byte("GET /hls/"))
	if channel, _, whole := bytes.Cut(path, []byte("/")); viewer && whole {
		return channel
	}
	return nil
}

// turnAway cannot block, since the request has come and nothing has been sent. It fails only if the viewer has left.
func turnAway(conn net.Conn) {
	_, _ = conn.Read(make([]byte, headBytes))
	_, _ = conn.Write(busyAnswer)
	_ = conn.Close()
}
