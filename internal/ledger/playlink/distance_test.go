package playlink

import (
	"net"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
)

// delayedAddress returns one that passes bytes to and from another, so much later.
func delayedAddress(t testing.TB, to string, delay time.Duration) string {
	if delay == 0 {
		return to
	}
	listener := simnet.Listen(t)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := transport.DialContext(t.Context(), "tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			go copyLate(near, far, delay)
			go copyLate(far, near, delay)
		}
	}()
	return listener.Addr().String()
}

func copyLate(dst, src net.Conn, delay time.Duration) {
	type piece struct {
		data []byte
		due  time.Time
	}
	onTheWay := make(chan piece, 1024)
	defer close(onTheWay)
	go func() {
		defer dst.Close()
		for p := range onTheWay {
			time.Sleep(time.Until(p.due))
			_, _ = dst.Write(p.data) // The other direction's read finds a broken link.
		}
	}()
	for {
		data := make([]byte, 4096)
		n, err := src.Read(data)
		if err != nil {
			return
		}
		onTheWay <- piece{data[:n], time.Now().Add(delay)}
	}
}
