package readers

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// peek returns as much of a request as has come and fits in head, and leaves it to be read.
func peek(conn net.Conn, head []byte) []byte {
	n := 0
	withSocket(conn, func(fd int) { n, _, _ = syscall.Recvfrom(fd, head, syscall.MSG_PEEK) })
	return head[:max(n, 0)]
}

// hasLeft reports whether either end has closed a connection that nothing reads yet.
func hasLeft(conn net.Conn) bool {
	polled := []unix.PollFd{{Events: pollHungUp}}
	open := withSocket(conn, func(fd int) {
		polled[0].Fd = int32(fd)
		_, _ = unix.Poll(polled, 0) // If it fails, the first read finds out.
	})
	return !open || polled[0].Revents != 0
}

// withSocket calls use with a connection's or listener's socket, if it has one that is open.
func withSocket(conn any, use func(fd int)) (open bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return true
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { use(int(fd)) }) == nil
}
