package raft_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func TestCommandsReachEveryNodeAndSurviveARestartOfAll(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		for _, size := range []int{1, 3, 5} {
			c := newCluster(t, size, 3).start()
			for g := range raft.GroupID(3) {
				line := fmt.Sprint("for group ", g)
				require.Equal(t, line, c.commit(g, line))
				c.until("a read index passes", func() bool { return c.leader(g).readIndex(g) == nil })
			}
			c.stop()
			for _, h := range c.start().hosts {
				for g := range raft.GroupID(3) {
					h.awaitLine(g, fmt.Sprint("for group ", g))
				}
			}
		}
	})
}

func TestAnEmptyNodeCatchesUpFromASnapshot(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2)
		c.adjust = func(cfg *raft.Config) { cfg.SnapshotBytes = 1000 }
		h := c.start().hosts[2]
		for i := range 100 {
			c.commit(1, fmt.Sprint("line ", i))
		}
		h.stop()
		require.NoError(t, os.RemoveAll(h.dir))
		c.commit(1, "while it was away")
		h.start()
		h.awaitServing()
		h.awaitLine(1, "line 0")
		h.awaitLine(1, "while it was away")
	})
}

func TestEveryCallerGetsItsOwnResultWhileLeadersChange(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1).start()
		var acknowledged, refused sync.Map
		var open sync.WaitGroup
		for round := range 3 {
			h := c.leader(0)
			node := h.Node
			for i := range 3000 {
				if i == 2000 {
					h.cancel()
				}
				line := fmt.Sprint(round, "-", i)
				open.Add(1)
				node.Propose(0, []byte(line), func(result any, err error) {
					defer open.Done()
					if _, notLeader := errors.AsType[*raft.NotLeaderError](err); notLeader {
						refused.Store(line, true)
					} else if err == nil {
						acknowledged.Store(line, result)
					}
				})
				if i%100 == 0 {
					_ = h.readIndex(0) // It only spreads the proposals over many batches.
				}
			}
			h.stop()
			h.start()
			h.awaitServing()
		}
		open.Wait()
		c.commit(0, "last")
		c.hosts[0].awaitLine(0, "last")
		applied := map[any]bool{}
		for _, line := range c.hosts[0].machines[0].(*diary).read() {
			applied[line] = true
		}
		require.Greater(t, len(applied), 1)
		for line, result := range acknowledged.Range {
			require.Equal(t, line, result)
			require.True(t, applied[line], "%s was acknowledged", line)
		}
		for line := range refused.Range {
			require.False(t, applied[line], "%s was refused", line)
		}
	})
}

func TestTheFirstMemberLeadsEveryGroup(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 4)
		var leading atomic.Int64
		c.adjust = func(cfg *raft.Config) {
			cfg.OnLeader = func(_ raft.GroupID, now bool) { leading.Add(map[bool]int64{true: 1, false: -1}[now]) }
		}
		c.start().hosts[0].stop()
		c.commit(1, "without its preferred leader")
		c.hosts[0].start()
		c.until("it has them all back", func() bool {
			return len(map[*host]bool{c.hosts[0]: true, c.leader(0): true, c.leader(1): true, c.leader(2): true, c.leader(3): true}) == 1 && leading.Load() == 4
		})
		c.stop()
		require.Zero(t, leading.Load())
	})
}

func TestAFollowerNamesTheLeader(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1).start()
		c.until("a follower names the leader", func() bool {
			leader := c.leader(0)
			follower := c.hosts[(slices.Index(c.hosts, leader)+1)%3]
			_, err := follower.propose(0, []byte("misdirected"))
			refusal, ok := errors.AsType[*raft.NotLeaderError](err)
			return ok && refusal.Leader == leader.Member
		})
	})
}

func TestOnlyLedgerNodesMayReplicate(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1).start()
		protocol, gateway := c.hosts[0].Protocol(), identity.Issue(c.signer, proof.RoleGateway, "B")
		conn, err := transport.Dial(t.Context(), c.hosts[0].Address, gateway.ClientTLS(c.network.Key, proof.RoleLedger, protocol.Family.Names()...), protocol.Limits)
		require.NoError(t, err)
		defer conn.Close()
		_ = conn.Send(1, nil) // The node may have closed the link already.
		_, err = conn.Next()
		require.Error(t, err)
	})
}

func TestEmptyFoldersNeverBecomeACluster(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1)
		for _, h := range c.hosts {
			require.NoError(t, os.RemoveAll(h.dir))
			h.start()
		}
		h := c.hosts[0]
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			require.False(t, h.Status(0).Serving)
		}
		_, err := h.Backup()
		require.ErrorContains(t, err, "has not copied")
	})
}

func TestCreateRefusesBadArguments(t *testing.T) {
	t.Parallel()
	a, b := raft.Member{Name: "a", Address: "a:1"}, raft.Member{Name: "b", Address: "b:1"}
	for cause, members := range map[string][]raft.Member{
		"not among the members": {b},
		"of another":            {a, a},
		"host:port":             {a, {Name: "b", Address: "b"}},
		"needs a name":          {a, {Address: "b:1"}},
		"at most 9":             slices.Repeat([]raft.Member{a}, 10),
	} {
		require.ErrorContains(t, raft.Create(t.TempDir(), "a", members, 1), cause)
	}
	dir := t.TempDir()
	require.ErrorContains(t, raft.Create(dir, "a", []raft.Member{a}, 0), "from 1 to")
	require.NoError(t, raft.Create(dir, "a", []raft.Member{a}, 1))
	require.ErrorContains(t, raft.Create(dir, "a", []raft.Member{a}, 1), "already holds")
}
