package storage

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func (d *Disk) load(owner Owner) (core.Contents, error) {
	contents := core.Contents{Groups: make([]core.Saved, owner.Groups)}
	if err := d.checkOwner(owner); err != nil {
		return contents, err
	}
	if err := errors.Join(d.get(key(keyHistory, 0), &contents.History), d.get(key(keyKnown, 0), &contents.Known)); err != nil {
		return contents, d.damaged(err)
	}
	for i := range contents.Groups {
		g, saved := core.GroupID(i), &contents.Groups[i]
		if err := d.loadGroup(g, saved); err != nil {
			return contents, d.damaged(fmt.Errorf("group %d: %w", g, err))
		}
		if err := d.dropSnapshots(g, func(index uint64) bool { return index != saved.Snapshot.Index }); err != nil {
			return contents, d.unwritable(err)
		}
	}
	return contents, nil
}

// checkOwner refuses a folder that is not the owner's, and marks one that is nobody's yet.
func (d *Disk) checkOwner(owner Owner) error {
	found, place := owner, key(keyOwner, 0)
	switch err := d.get(place, &found); {
	case errors.Is(err, errVersion):
		return fmt.Errorf("ledger folder %s: %w", d.dir, err)
	case err != nil:
		return d.damaged(err)
	case found.Network != owner.Network && found.Network != proof.Key{}:
		return fmt.Errorf("ledger folder %s belongs to another network; check the folder and the network file", d.dir)
	case found.Name != owner.Name:
		return fmt.Errorf("ledger folder %s belongs to node %q, not %q; check the folder and the key file", d.dir, found.Name, owner.Name)
	case found.Groups != owner.Groups:
		return fmt.Errorf("ledger folder %s has %d playlist groups, not %d; the number is fixed when a network is created", d.dir, found.Groups-1, owner.Groups-1)
	}
	b := d.db.NewBatch()
	if err := errors.Join(b.Set(place, seal(nil, place, &owner), nil), d.syncDir(d.dir), d.syncDir(d.fs.PathDir(d.dir))); err != nil {
		return d.unwritable(err)
	}
	if err := commit(b); err != nil {
		return d.unwritable(err)
	}
	return nil
}

// get leaves v alone if the key is missing.
func (d *Disk) get(key []byte, v canon.Value) error {
	record, closer, err := d.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer closer.Close()
	if err := unseal(record, key, v); err != nil {
		return fmt.Errorf("record %x: %w", key, err)
	}
	return nil
}

func (d *Disk) loadGroup(g core.GroupID, saved *core.Saved) error {
	var last uint64
	if err := errors.Join(d.get(key(keyState, g), &saved.State), d.get(key(keySnapshot, g), (*number)(&last))); err != nil {
		return err
	}
	if last > 0 {
		if err := d.loadSnapshot(g, last, &saved.Snapshot); err != nil {
			return err
		}
	}
	it, err := d.db.NewIter(&pebble.IterOptions{LowerBound: key(keyEntry, g), UpperBound: key(keyEntry, g+1)})
	if err != nil {
		return err
	}
	defer it.Close()
	for it.First(); it.Valid(); it.Next() {
		last++
		if !bytes.Equal(it.Key(), entryKey(g, last)) {
			return fmt.Errorf("entry %d is missing", last)
		}
		e := new(core.Entry)
		if err := unseal(it.Value(), it.Key(), e); err != nil {
			return fmt.Errorf("entry %d: %w", last, err)
		}
		saved.Entries = append(saved.Entries, e.At(last))
	}
	if it.Error() == nil && saved.State.Commit > last {
		return fmt.Errorf("the log ends at entry %d, but %d was committed", last, saved.State.Commit)
	}
	return it.Error()
}
