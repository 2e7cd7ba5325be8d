package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, timeout time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
}

// These three have no option to set here.
func limitBackOff(int) {}
func resendSoon(int)   {}
func sendFirst(int)    {}

// arrived returns how many bytes have come on a socket, read or not. It misses those of a read that has yet to return.
func arrived(fd int, taken uint64) uint64 {
	unread, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NREAD) // Its reader fails too.
	return taken + uint64(unread)
}

func count(int) lineCounts { return lineCounts{} }

// delivery has no count of acknowledged bytes to read here.
func delivery(int) (acknowledged, written uint64) { return 0, 0 }
