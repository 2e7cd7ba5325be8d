package transport

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, timeout time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
}

// limitBackOff has no option to set here.
func limitBackOff(int) {}

// arrived returns how many bytes have come on a socket, read or not. It misses those of a read that has yet to return.
func arrived(fd int, taken *atomic.Uint64) uint64 {
	before := taken.Load()
	unread, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NREAD) // Its reader fails too.
	return before + uint64(unread)
}

func paceByDelay(int) error { return errors.ErrUnsupported }

func losses(int) (lost, all uint32) { return 0, 0 }
