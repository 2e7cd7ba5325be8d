package connlimit

import (
	"net/http"
	"time"

	"golang.org/x/sys/unix"
)

// SinceLastByte returns how long ago the kernel last received a byte on a request's connection. Once all of a request has been read,
// that is its age, however long it waited for this process. It is only a lower bound, and not exact, where requests share a connection.
func SinceLastByte(r *http.Request) (age time.Duration, exact bool) {
	c, ok := r.Context().Value(connKey{}).(*limitedConn)
	if !ok {
		return 0, false
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = raw.Control(func(fd uintptr) { // It fails only if the connection is closed.
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age, exact = time.Duration(info.Last_data_recv)*time.Millisecond, r.ProtoMajor == 1
		}
	})
	return age, exact
}
