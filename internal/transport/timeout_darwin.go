package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, timeout time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
}

// limitBackOff has no option to set here.
func limitBackOff(int) {}
