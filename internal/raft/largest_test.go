package raft_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestCommandsUpToTheLimitAreTaken(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1).start()
		largest := strings.Repeat("x", raft.MaxCommandBytes)
		require.Equal(t, "", c.commit(0, ""))
		require.Len(t, c.commit(0, largest), len(largest))
		_, err := c.leader(0).propose(0, []byte(largest+"x"))
		require.ErrorContains(t, err, "over the limit")
	})
}

type slowListener struct {
	net.Listener
	perByte time.Duration
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return slowConn{conn, l.perByte}, err
}

type slowConn struct {
	net.Conn
	perByte time.Duration
}

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	time.Sleep(time.Duration(n) * c.perByte)
	return n, err
}

func (c slowConn) Write(p []byte) (written int, err error) {
	for part := range slices.Chunk(p, 16<<10) {
		time.Sleep(time.Duration(len(part)) * c.perByte)
		n, err := c.Conn.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// At 8 Mbit/s the command takes ten election timeouts to cross, and all groups' heartbeats wait behind it.
func TestALargeCommandOnASlowLinkCausesNoElection(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newSlowCluster(t, 3, 2, time.Microsecond).start()
		c.commit(0, "")
		c.commit(1, "")
		time.Sleep(10 * time.Second)
		leader, large := c.leader(0), strings.Repeat("x", 4<<20)
		before := []raft.Status{leader.Status(0), leader.Status(1)}
		_, err := leader.propose(0, []byte(large))
		require.NoError(t, err)
		require.Equal(t, before, []raft.Status{leader.Status(0), leader.Status(1)})

		// A follower that was down needs it for the next commit.
		c.hosts[2].stop()
		c.commit(0, large)
		c.hosts[2].start()
		c.hosts[2].awaitServing()
		c.hosts[1].stop()
		c.commit(0, "after")
	})
}

// At 400 kbit/s the snapshot takes over four minutes.
func TestANodeWithAnEmptyDiskGetsASnapshotHoweverLongThatTakes(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		c.adjust = func(cfg *raft.Config) { cfg.SnapshotBytes = 1 << 10 }
		c.start()
		for range 14 {
			c.commit(0, strings.Repeat("x", 1<<20))
		}
		c.commit(0, "last")
		c.perByte = 20 * time.Microsecond
		added := c.newHost()
		added.start()
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
		defer cancel()
		require.NoError(t, c.leader(0).AddMember(ctx, added.Member))
		added.awaitLine(0, "last")
	})
}
