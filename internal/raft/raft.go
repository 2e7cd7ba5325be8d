// Package raft keeps state machines in step across the ledger nodes, one Raft group for each.
//
// All decisions are made in package core. This package gives it a clock, a disk and links.
package raft

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"math/rand/v2"
	"net"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/internal/raft/storage"
	"github.com/tombola-live/tombola/proof"
)

type (
	// A GroupID names a Raft group. Group 0 is money; 1..N are the playlist groups.
	GroupID = core.GroupID
	// A Member is one ledger node. Name is the name in its certificate.
	Member = core.Member
	// Status is what a node knows of one group.
	Status = core.Status
	// NotLeaderError says that nothing was proposed, and comes as a pointer. After any other error the outcome is unknown.
	NotLeaderError = core.NotLeaderError
)

// A Machine is a deterministic state machine. Each group's runs on a goroutine of its own.
type Machine interface {
	core.Machine
	// Freeze holds up the group's commands, so it should be quick. What it returns runs on
	// another goroutine, beside later commands, and writes the state as it was, for Restore.
	Freeze() func(io.Writer) error
}

// MaxCommandBytes is the size of the largest command.
const MaxCommandBytes = core.MaxCommandBytes

var (
	// ErrOverloaded reports a request that was refused because too many are waiting.
	ErrOverloaded = core.ErrOverloaded
	// ErrRefused reports a change of members that was not made. The error that wraps it says why.
	ErrRefused = core.ErrRefused
	// ErrOutgrown ends a node that must be run again on an empty folder.
	ErrOutgrown = errors.New("its folder is from when it was the only ledger node, and the ledger has had others since")
)

// Create makes one member's folder for a new cluster. Every member needs one, made from the same
// arguments but for dir and self. The number of groups includes group 0.
func Create(dir, self string, members []Member, groups int) error {
	if groups < 1 || groups > core.MaxGroups {
		return fmt.Errorf("a network has from 1 to %d groups, not %d", core.MaxGroups, groups)
	}
	if err := checkMembers(self, members); err != nil {
		return err
	}
	return storage.Create(vfs.Default, dir, storage.Owner{Name: self, Groups: uint32(groups)}, core.Genesis(members, groups, newToken()))
}

// Restore is like Create, but the cluster carries on from what Node.Backup returned. All that came
// after the backup is lost, so this is only for when more than one ledger disk is gone.
// The commands follow the backup's last in group 0.
func Restore(dir, self string, members []Member, backup []byte, commands ...[]byte) error {
	if err := checkMembers(self, members); err != nil {
		return err
	}
	b, err := storage.DecodeBackup(backup)
	if err != nil {
		return err
	}
	for _, cmd := range commands {
		b.Groups[0].Commit(cmd)
	}
	owner := storage.Owner{Network: b.Network, Name: self, Groups: uint32(len(b.Groups))}
	return storage.Create(vfs.Default, dir, owner, core.FromBackup(b.Groups, members, originOf(backup, members, commands), newToken()))
}

func newToken() core.Token { return core.Token(rand.Uint64()) }

// originOf sums all that the nodes of one restore must agree on.
func originOf(backup []byte, members []Member, commands [][]byte) uint64 {
	sum := fnv.New64a()
	byName := slices.SortedFunc(slices.Values(members), func(a, b Member) int { return cmp.Compare(a.Name, b.Name) })
	fmt.Fprintf(sum, "%x %q %x", proof.Sum(backup), byName, commands)
	return sum.Sum64()
}

func checkMembers(self string, members []Member) error {
	if len(members) > core.MaxMembers {
		return fmt.Errorf("a network has at most %d ledger nodes, not %d", core.MaxMembers, len(members))
	}
	names, addresses := map[string]bool{}, map[string]bool{}
	for _, m := range members {
		if m.Name == "" {
			return errors.New("every ledger node needs a name")
		}
		if _, _, err := net.SplitHostPort(m.Address); err != nil {
			return fmt.Errorf("ledger node %q needs an address like host:port: %w", m.Name, err)
		}
		if names[m.Name] || addresses[m.Address] {
			return fmt.Errorf("ledger node %q at %s has the name or the address of another", m.Name, m.Address)
		}
		names[m.Name], addresses[m.Address] = true, true
	}
	if !names[self] {
		return fmt.Errorf("this node, %q, is not among the members", self)
	}
	return nil
}
