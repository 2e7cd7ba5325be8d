package rtmp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

func TestAnEncoderThatCameByTLSIsSentOnlyToTLS(t *testing.T) {
	next := ingest.Successor{URL: "https://b.test", RTMP: "b.test:1935", OwnHost: "a.test"}
	for _, c := range []caller{{tcURL: "RTMPS://a.test:443/live"}, {tcURL: "rtmp://a.test:1936/live", secure: true}} {
		next.RTMPS = ""
		assert.Nil(t, c.reconnectRequest(next))
		next.RTMPS = "b.test:1936"
		to, _ := c.reconnectRequest(next).GetString("tcUrl")
		assert.Equal(t, "rtmps://b.test:1936/live", to)
	}
}

func TestARequestToReconnectAlwaysSaysWhere(t *testing.T) {
	for _, c := range []struct{ dialled, shared, want string }{
		{"rtmp://a.test/live", "", "rtmp://b.test:1935/live"},
		{"rtmp://10.0.0.1:1935/live", "", "rtmp://b.test:1935/live"},
		{"rtmp://alias.test/live", "", "rtmp://b.test:1935/live"},
		{"", "", "rtmp://b.test:1935/live"},
		{"%", "ingest.test", "rtmp://b.test:1935/live"},
		{"rtmp://A.test/live", "ingest.test", "rtmp://b.test:1935/live"},
		{"rtmp://ingest.test/live", "ingest.test", "rtmp://ingest.test/live"},
		{"rtmps://10.0.0.1:443/live", "ingest.test", "rtmps://ingest.test:443/live"},
	} {
		next := ingest.Successor{URL: "https://b.test", RTMP: "b.test:1935", OwnHost: "a.test", SharedHost: c.shared}
		to, _ := caller{app: "live", tcURL: c.dialled}.reconnectRequest(next).GetString("tcUrl")
		assert.Equal(t, c.want, to, c.dialled)
	}
}

func TestAnEncoderIsNotAskedToRedialAClosedPort(t *testing.T) {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	asked := func() bool {
		c := &Conn{caller: caller{reconnects: true, dialled: port.Addr().String()}}
		c.askToRedial()
		return c.request.Load() != nil
	}
	assert.True(t, asked())
	encoder, err := port.Accept() // As a real one's does, it keeps the port from going to another test.
	require.NoError(t, err)
	defer encoder.Close()
	require.NoError(t, port.Close())
	assert.False(t, asked())
}
