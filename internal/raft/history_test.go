package raft_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// backup commits a line, and returns a backup that ends with it.
func (c *cluster) backup(line string) []byte {
	c.commit(0, line)
	c.hosts[0].awaitLine(0, line)
	backup, err := c.hosts[0].Backup()
	require.NoError(c.t, err)
	return backup
}

func (h *host) empty() {
	h.stop()
	h.dir = filepath.Join(h.cluster.t.TempDir(), h.Name)
}

func (c *cluster) restore(backup []byte, hosts ...*host) {
	for _, h := range hosts {
		h.empty()
		require.NoError(c.t, raft.Restore(h.dir, h.Name, c.members(), backup, []byte("restored")))
	}
	for _, h := range hosts {
		h.start()
	}
}

// requireApart requires that for a long while the node does not serve, and that it says why.
func (h *host) requireApart() {
	t := h.cluster.t
	t.Helper()
	for range 100 {
		time.Sleep(100 * time.Millisecond)
		require.False(t, h.Status(0).Serving, "%s serves in another history", h.Name)
	}
	require.ErrorContains(t, h.Strangers(), "move its folder away")
}

// requireLines commits one more line, and requires that every node then has just these before it.
func (c *cluster) requireLines(lines ...string) {
	c.t.Helper()
	c.commit(0, "last")
	for _, h := range c.hosts {
		h.awaitLine(0, "last")
		require.Equal(c.t, append(lines, "last"), slices.Compact(h.machines[0].(*diary).read()), h.Name)
	}
}

func TestANodeThatMissedARestoreStaysOut(t *testing.T) {
	for _, size := range []int{3, 5} {
		simnet.Run(t, fmt.Sprint(size, " nodes"), func(t *testing.T) {
			c := newCluster(t, size, 2).start()
			backup, missed := c.backup("kept"), c.hosts[0]
			c.commit(0, "forgotten")
			c.stop()
			c.restore(backup, c.hosts[1:]...)
			missed.start()
			missed.requireApart()

			missed.empty()
			missed.start()
			c.requireLines("kept", "restored")
		})
	}
}

func TestARestoreOnOneNodeAloneTakesNothingBack(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2).start()
		backup, first := c.backup("old"), c.hosts[0]
		c.commit(0, "new")
		c.restore(backup, first)
		first.requireApart()

		first.empty()
		first.start()
		c.requireLines("old", "new")
	})
}

func TestTwoRestoresOfOneBackupAreTwoHistories(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 2).start()
		backup, missed := c.backup("kept"), c.hosts[0]
		c.stop()
		c.restore(backup, c.hosts...)
		c.commit(0, "after the first")
		missed.awaitLine(0, "after the first")
		c.stop()
		c.restore(backup, c.hosts[1:]...)
		c.commit(0, "after the second")
		missed.start()
		missed.requireApart()

		missed.empty()
		missed.start()
		c.requireLines("kept", "restored", "after the second")
	})
}

func TestNodesThatAreRestoredFromDifferentBackupsDoNotMix(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2).start()
		older, newer := c.backup("old"), c.backup("new")
		c.stop()
		c.restore(older, c.hosts[0])
		c.restore(newer, c.hosts[1:]...)
		c.hosts[0].requireApart()

		c.restore(newer, c.hosts[0])
		c.requireLines("old", "new", "restored")
	})
}

func TestAnEmptyNodeDoesNotCopyOneThatMissedARestore(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 2).start()
		backup, missed, empty := c.backup("kept"), c.hosts[0], c.hosts[1]
		c.commit(0, "forgotten")
		c.stop()
		missed.start()
		empty.empty()
		empty.start()
		time.Sleep(10 * time.Second)
		c.restore(backup, c.hosts[2:]...)
		missed.requireApart()

		missed.empty()
		missed.start()
		c.requireLines("kept", "restored")
	})
}

func TestTwoFoldersThatAreCreatedAgainCopyTheThird(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2).start()
		c.commit(0, "kept")
		c.hosts[2].awaitLine(0, "kept")
		for _, h := range c.hosts[:2] {
			h.empty()
			require.NoError(t, raft.Create(h.dir, h.Name, c.members(), c.groups))
		}
		c.hosts[0].start()
		c.hosts[1].start()
		c.requireLines("kept")
	})
}

// The network file of the new nodes names only the first.
func TestADiskFromBeforeTheLedgerGrewIsGivenUp(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 2).start()
		first, old := c.hosts[0], filepath.Join(t.TempDir(), "old")
		c.commit(0, "alone")
		first.stop()
		require.NoError(t, os.CopyFS(old, os.DirFS(first.dir)))
		first.start()
		grown := &identity.Network{Key: c.network.Key, Ledgers: c.network.Ledgers}
		for range 2 {
			h := c.newHost()
			h.start()
			c.until(h.Name+" is added", func() bool { return c.add(h.Member) == nil })
			grown.Ledgers = append(grown.Ledgers, h.Address)
		}
		c.commit(0, "together")

		first.stop()
		first.dir, c.network = old, grown
		c.cutOff(first.Name)
		first.start()
		time.Sleep(10 * time.Second)
		require.False(t, first.Status(0).Serving, "it serves by itself")
		c.cutOff("")
		require.ErrorIs(t, first.await(), raft.ErrOutgrown)

		first.empty()
		first.start()
		c.requireLines("alone", "together")
	})
}

func TestAnEmptyNodeDoesNotReviveTheHistoryOfMachinesThatWereLost(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2).start()
		backup, kept, lost, oldFile := c.backup("kept"), c.hosts[0], slices.Clone(c.hosts[1:]), c.network
		c.stop()
		added := []*host{c.newHost(), c.newHost()}
		c.hosts = append([]*host{kept}, added...)
		newFile := &identity.Network{Key: oldFile.Key, Ledgers: []string{kept.Address, added[0].Address, added[1].Address}}
		c.network = newFile
		c.restore(backup, c.hosts...)
		c.commit(0, "new")
		for _, h := range c.hosts {
			h.awaitLine(0, "new")
		}

		// The lost machines are the first that the empty node hears.
		c.stop()
		c.network = oldFile
		for _, h := range lost {
			h.start()
		}
		c.network = newFile
		kept.empty()
		kept.start()
		time.Sleep(10 * time.Second)
		for _, h := range lost {
			require.False(t, h.Status(0).Serving, "%s serves the history from before the restore", h.Name)
		}
		for _, h := range added {
			h.start()
		}
		c.requireLines("kept", "restored", "new")
	})
}

func TestALoneNodeThatWaitsFollowsItsNetworkFile(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		h, path := c.hosts[0], filepath.Join(t.TempDir(), "network.json")
		require.NoError(t, identity.Network{Key: c.network.Key, Ledgers: []string{h.Address, c.newHost().Address}}.Save(path))
		var err error
		c.network, err = identity.LoadNetwork(path)
		require.NoError(t, err)
		h.start()
		time.Sleep(10 * time.Second)
		require.False(t, h.Status(0).Serving)
		require.NoError(t, identity.Network{Key: c.network.Key, Ledgers: []string{h.Address}}.Save(path))
		h.awaitServing()
	})
}

func TestAFoundingNodeThatStartsLateCallsNobodyAStranger(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2)
		all := c.hosts
		all[0].start()
		all[1].start()
		time.Sleep(5 * time.Second)
		all[1].stop()
		all[2].start()
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.NoError(t, all[2].Strangers())
			require.NoError(t, all[0].Strangers())
		}
		all[1].start()
		c.requireLines()
	})
}

func TestASecondRestoreOnOneNodeNamesTheNodeThatMissedIt(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2).start()
		backup := c.backup("kept")
		c.stop()
		c.restore(backup, c.hosts...)
		c.commit(0, "after the first")
		c.hosts[2].awaitLine(0, "after the first")
		c.stop()
		c.restore(backup, c.hosts[0])
		c.hosts[1].empty()
		c.hosts[1].start()
		c.hosts[2].start()
		c.hosts[0].requireApart()
	})
}
