package rtmp

import (
	"testing"

	"github.com/stretchr/testify/assert"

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
