package connlimit

import (
	"errors"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"
)

const acceptAgainAfter = 50 * time.Millisecond

// Retrying returns a listener whose Accept fails only once it is closed. The system also refuses for lack of memory or buffers,
// and for a fault of one connection. net/http would end at those, and leave a port that is open but never answers.
func Retrying(l net.Listener) net.Listener {
	return &retrying{Listener: l, warn: rate.Sometimes{Interval: 10 * time.Second}}
}

type retrying struct {
	net.Listener
	warn rate.Sometimes
}

func (l *retrying) Accept() (net.Conn, error) {
	for ; ; time.Sleep(acceptAgainAfter) {
		conn, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return conn, err
		}
		l.warn.Do(func() { slog.Warn("could not accept a connection", "error", err) })
	}
}
