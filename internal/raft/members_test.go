package raft_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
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
