package storage

import (
	"fmt"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var backupPlace = []byte("tombola ledger backup")

// A Backup is what one node knew to be committed, in all groups.
type Backup struct {
	Network proof.Key
	Groups  []core.Saved
}

// Fields implements canon.Value.
func (b *Backup) Fields(c *canon.Codec) {
	c.Fixed(b.Network[:])
	canon.List(c, &b.Groups, core.MaxGroups)
}

// Encode returns the bytes of a backup file.
func (b *Backup) Encode() []byte { return seal(nil, backupPlace, b) }

// DecodeBackup checks and reads the bytes of a backup file.
func DecodeBackup(data []byte) (*Backup, error) {
	b := new(Backup)
	if err := unseal(data, backupPlace, b); err != nil {
		return nil, fmt.Errorf("this is not a whole ledger backup: %w", err)
	}
	return b, nil
}
