package raft_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

type losingListener struct {
	net.Listener
	losses *atomic.Int64
}

func (l losingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return losingConn{conn, l.losses, l.losses.Load()}, err
}

// A losingConn carries nothing either way once there has been another loss, like one that waits out TCP's back-off.
type losingConn struct {
	net.Conn
	losses *atomic.Int64
	before int64
}

func (c losingConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || c.losses.Load() == c.before {
			return n, err
		}
	}
}

func (c losingConn) Write(p []byte) (int, error) {
	if c.losses.Load() != c.before {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestALinkThatACutHasSilencedIsReplacedWithinASecond(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1).start()
		c.commit(0, "before")
		c.losses.Add(1)
		began := time.Now()
		c.commit(0, "after")
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestALinkThatSpeaksIsKept(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1).start()
		accepted := func() int {
			time.Sleep(5 * time.Second)
			c.mu.Lock()
			defer c.mu.Unlock()
			return len(c.links)
		}
		before := accepted()
		require.Equal(t, before, accepted())
	})
}
