package readers

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// A slowPort has CPU for a thousand accepts a second.
type slowPort struct{ arrivals }

func (p slowPort) Accept() (net.Conn, error) {
	time.Sleep(time.Millisecond)
	return p.arrivals.Accept()
}

// See journal/decisions/overload/newest-first.md.
func TestASenderCanConnectThoughViewersDialFasterThanTheGatewayAccepts(t *testing.T) {
	const symptom = "the kernel's queue has no room for a sender"
	if knownbug.Fails(t, symptom) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		kernel := arrivals{conns: make(chan net.Conn, 4096)}
		New().Listener(slowPort{kernel}, 1000)
		for range 10_000 {
			time.Sleep(time.Millisecond / 2)
			kernel.conns <- new(caller)
		}
		assert.Less(t, len(kernel.conns), cap(kernel.conns)/2, symptom)
		close(kernel.conns)
		time.Sleep(time.Minute)
	})
}
