package raft_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// Heartbeats wait behind the largest command, so that must cross within an election timeout.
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
