package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, timeout time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// limitBackOff keeps a connection that shares a full link from falling silent for seconds, by doubling its timeout at each loss.
// A kernel that lacks an option does without: the second came with Linux 6.15.
func limitBackOff(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, 1000)
}
