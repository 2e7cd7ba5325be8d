package transport

import (
	"sync/atomic"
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

// arrived returns how many bytes have come on an accepted socket, read or not.
func arrived(fd int, _ *atomic.Uint64) uint64 {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0 // Its reader fails too.
	}
	return info.Bytes_received
}

func paceByDelay(fd int) error {
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
}

// losses counts the packets of both directions, and those that were sent again or came after a hole.
func losses(fd int) (lost, all uint32) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0
	}
	return info.Total_retrans + info.Rcv_ooopack, info.Data_segs_out + info.Data_segs_in
}
