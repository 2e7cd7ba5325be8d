package raft

import (
	"fmt"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/internal/raft/storage"
	"github.com/tombola-live/tombola/proof"
)

// ReplayBackup gives what Node.Backup returned to new machines, with no node. It asks for one machine for each group.
func ReplayBackup(backup []byte, network proof.Key, machines func(groups int) []Machine) error {
	b, err := storage.DecodeBackup(backup)
	if err != nil {
		return err
	}
	if b.Network != network {
		return fmt.Errorf("this is a backup of another network, whose key is %s", b.Network)
	}
	for g, m := range machines(len(b.Groups)) {
		if err := b.Groups[g].Replay(m); err != nil {
			return err
		}
	}
	return nil
}

// BackupOf is like Node.Backup, for one snapshot of each group's machine.
func BackupOf(network proof.Key, snapshots [][]byte) []byte {
	b := storage.Backup{Network: network}
	for _, snapshot := range snapshots {
		b.Groups = append(b.Groups, core.SavedFrom(snapshot))
	}
	return b.Encode()
}

// ExtendBackup replays one group of a backup to a new machine. It returns the backup with the command that next then returns, unless that is nil.
func ExtendBackup(backup []byte, g GroupID, m Machine, next func() []byte) ([]byte, error) {
	b, err := storage.DecodeBackup(backup)
	if err != nil || int(g) >= len(b.Groups) {
		return backup, err
	}
	if err := b.Groups[g].Replay(m); err != nil {
		return nil, err
	}
	cmd := next()
	if cmd == nil {
		return backup, nil
	}
	b.Groups[g].Commit(cmd)
	return b.Encode(), nil
}
