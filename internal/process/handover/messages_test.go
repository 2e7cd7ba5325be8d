package handover

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// A racingConn reports its end once before its last message, if it has one.
type racingConn struct {
	net.Conn
	reads int
	last  string
}

func (c *racingConn) Read(b []byte) (int, error) {
	if c.reads++; c.reads == 2 && c.last != "" {
		return copy(b, c.last), nil
	}
	return 0, io.EOF
}

func TestALastWordCountsThoughTheEndIsReportedFirst(t *testing.T) {
	_, err := expect(&racingConn{last: taken}, taken)
	require.NoError(t, err)
	_, err = expect(new(racingConn), taken)
	require.ErrorIs(t, err, io.EOF)
}
