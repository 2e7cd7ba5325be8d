package raft_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
)

// change repeats a change of members until the leader gives a final answer.
func (c *cluster) change(f func(context.Context, *host) error) (err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	c.until("a change of members is answered", func() bool {
		err = f(ctx, c.leader(0))
		return err == nil || errors.Is(err, raft.ErrRefused)
	})
	return err
}

func (c *cluster) add(m raft.Member) error {
	return c.change(func(ctx context.Context, leader *host) error { return leader.AddMember(ctx, m) })
}

func (c *cluster) remove(name string) error {
	return c.change(func(ctx context.Context, leader *host) error { return leader.RemoveMember(ctx, name) })
}

func TestEveryMemberIsReplacedInTurn(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3).start()
		c.commit(2, "from the founders")
		for i, old := range c.hosts {
			if i == 0 {
				old.stop() // The first is dead when it is replaced; the others are running.
				c.until(old.Name+" is removed", func() bool { return c.remove(old.Name) == nil })
			}
			h := c.newHost()
			h.start()
			c.until(h.Name+" is added", func() bool { return c.add(h.Member) == nil })
			c.until(old.Name+" is removed", func() bool { return c.remove(old.Name) == nil })
			c.network = &identity.Network{Key: c.network.Key, Ledgers: []string{h.Address}}
			c.commit(2, "after "+old.Name)
			old.stop()
		}
		c.stop()
		c.hosts = c.hosts[3:]
		c.start().commit(1, "from their heirs")
		for _, h := range c.hosts {
			h.awaitLine(2, "from the founders")
			require.Equal(t, c.members(), h.Members())
		}
	})
}

func TestHarmfulChangesOfMembersAreRefused(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1).start()
		founders := c.members()
		stranger := c.newHost()
		require.ErrorContains(t, c.add(raft.Member{Name: "typo", Address: stranger.Address}), `is "D", not "typo"`)
		require.ErrorContains(t, c.add(raft.Member{Name: "D", Address: "no port"}), "start D first")

		require.Equal(t, founders, c.leader(0).Members())

		alone := newCluster(t, 1, 1).start()
		require.ErrorContains(t, alone.remove("A"), "last ledger node")
	})
}

func TestAnAddIsRefusedIfTheMajorityWouldNeedTheNewcomer(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				c := newCluster(t, size, 2).start()
				founders := c.members()
				for _, h := range c.hosts[:size/2] {
					h.stop()
				}
				added := c.newHost()
				added.start()
				time.Sleep(5 * time.Second)
				require.ErrorContains(t, c.add(added.Member), "remove the dead ones first")
				require.Equal(t, founders, c.leader(0).Members())
				require.NoError(t, c.add(founders[size-1]), "to repeat an add is safe")

				require.NoError(t, c.remove("A"))
				require.NoError(t, c.add(added.Member))
			})
		})
	}
}

// addSlowly adds a node to which each MiB of the snapshot takes 21 s, and returns 3 s into that.
func addSlowly(t *testing.T, size, snapshotBytes int) (c *cluster, added *host) {
	c = newCluster(t, size, 1)
	c.adjust = func(cfg *raft.Config) { cfg.SnapshotBytes = 1 << 10 }
	c.start().commit(0, strings.Repeat("x", snapshotBytes))
	c.perByte = 20 * time.Microsecond
	added = c.newHost()
	added.start()
	time.Sleep(time.Second)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.ErrorContains(t, c.leader(0).AddMember(ctx, added.Member), "is still copying the ledger")
	return c, added
}

// linksFrom returns the open links that the named node dialled, newest last. It needs the cluster's lock.
func (c *cluster) linksFrom(name string) []*transport.Conn {
	return slices.DeleteFunc(slices.Clone(c.links), func(conn *transport.Conn) bool {
		select {
		case <-conn.Done():
			return true
		default:
			return conn.Peer().Name != name
		}
	})
}

func TestASnapshotEndsWithItsTerm(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		// The second of two members, which every majority needs, comes back with an empty disk behind a slow link.
		c, added := addSlowly(t, 1, 8<<20)
		leader := c.hosts[0]
		require.NoError(t, leader.AddMember(t.Context(), added.Member))
		added.stop()
		require.NoError(t, os.RemoveAll(added.dir))
		added.start()
		time.Sleep(4 * time.Second)
		term := leader.Status(0).Term

		// All but the snapshot is held up, as on a full link, and the leader has to be elected again.
		c.mu.Lock()
		before := c.linksFrom(leader.Name)
		c.away = added.Name
		for _, conn := range c.links {
			if conn != before[len(before)-1] {
				conn.Close()
			}
		}
		c.mu.Unlock()
		require.Len(t, before, 2, "one for packets, and one for the snapshot")
		time.Sleep(3 * time.Second)
		c.mu.Lock()
		c.away = ""
		c.mu.Unlock()
		time.Sleep(2 * time.Minute) // The network holds 4 MiB of the first.

		require.Greater(t, leader.Status(0).Term, term)
		c.mu.Lock()
		after := c.linksFrom(leader.Name)
		c.mu.Unlock()
		require.Equal(t, 2, len(after), "only the new term's snapshot is under way")
		time.Sleep(time.Minute)
		added.awaitServing()
	})
}

func TestTheLedgerServesWhileANewcomerCopiesIt(t *testing.T) {
	for name, size := range map[string]int{"grown from one": 1, "one of three stops meanwhile": 3} {
		t.Run(name, func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				c, added := addSlowly(t, size, 512<<10)
				if size > 1 {
					c.hosts[size-1].stop()
				}
				began := time.Now()
				c.commit(0, "meanwhile")
				require.Less(t, time.Since(began), 5*time.Second, "the command waited for the newcomer")
				require.Len(t, c.leader(0).Members(), size)

				if size > 1 {
					c.hosts[size-1].start()
				}
				require.NoError(t, c.add(added.Member))
				added.awaitLine(0, "meanwhile")
				require.Len(t, added.Members(), size+1)
			})
		})
	}
}
