package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

func setAckTimeout(fd int, timeout time.Duration) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// limitBackOff keeps a connection that shares a full link from falling silent for seconds, by doubling its timeout at each loss.
// It needs Linux 6.15. The connection then also gives up on a silent peer after seconds, and not minutes.
func limitBackOff(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, 1000)
}

// resendSoon shortens the wait before a lost packet is sent again, which needs Linux 6.15. Under CUBIC that wait does not double either, while few packets are out.
func resendSoon(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastResendWait.Microseconds()))
}

// sendFirst puts a socket's packets ahead of others in this machine's own queue, if that is pfifo_fast or fq. fq_codel does so unasked.
func sendFirst(fd int) {
	const interactive = 6 // The highest that needs no privilege.
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PRIORITY, interactive)
}

// arrived returns how many bytes have come on a socket, read or not.
func arrived(fd int, _ uint64) uint64 {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0 // Its reader fails too.
	}
	return info.Bytes_received
}

func count(fd int) lineCounts {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return lineCounts{}
	}
	return lineCounts{
		sent: info.Data_segs_out, resent: info.Total_retrans, resentNeedlessly: info.Dsack_dups,
		came: info.Data_segs_in, cameAfterHole: info.Rcv_ooopack, timedOut: info.Retransmits > 0,
		trip: time.Duration(info.Rtt) * time.Microsecond, shortestTrip: time.Duration(info.Min_rtt) * time.Microsecond,
	}
}

// delivery returns how many bytes the peer has acknowledged, and at most how many the kernel has been given.
func delivery(fd int) (acknowledged, written uint64) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	queued, failure := unix.IoctlGetInt(fd, unix.SIOCOUTQ)
	if err != nil || failure != nil {
		return 0, 0 // Its reader fails too.
	}
	return info.Bytes_acked, info.Bytes_acked + uint64(queued)
}
