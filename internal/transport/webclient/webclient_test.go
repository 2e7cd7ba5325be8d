package webclient_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/transport/webclient"
)

// A forgettable connection loses all that is written to it, once it is forgotten.
type forgettable struct {
	net.Conn
	forgotten atomic.Bool
}

func (c *forgettable) Write(p []byte) (int, error) {
	if c.forgotten.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestASilentConnectionIsReplaced(t *testing.T) {
	tier.System(t)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	var latest atomic.Pointer[forgettable]
	transport := webclient.NewTransport()
	defer transport.CloseIdleConnections()
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		latest.Store(&forgettable{Conn: conn})
		return latest.Load(), err
	}
	answers := func() bool {
		response, err := (&http.Client{Transport: transport, Timeout: time.Second}).Get(server.URL)
		return err == nil && response.Body.Close() == nil && response.ProtoMajor == 2
	}
	require.Eventually(t, answers, 20*time.Second, time.Millisecond)
	latest.Load().forgotten.Store(true)
	require.Eventually(t, answers, 20*time.Second, time.Millisecond)
}
