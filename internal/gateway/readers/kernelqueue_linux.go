package readers

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

type listenQueue struct{ net.Listener }

// kernelQueueOf returns nil for a listener that has no socket.
func kernelQueueOf(l net.Listener) kernelQueue {
	if _, ok := l.(syscall.Conn); !ok {
		return nil
	}
	return listenQueue{l}
}

func (q listenQueue) length() (waiting int) {
	withSocket(q.Listener, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			waiting = int(info.Unacked) // For a listener, this field is the length of its queue.
		}
	})
	return waiting
}

func (q listenQueue) limit(backlog int) {
	withSocket(q.Listener, func(fd int) { _ = unix.Listen(fd, backlog) }) // It cannot fail for a socket that listens already.
}
