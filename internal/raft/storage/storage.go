// Package storage keeps a ledger node's logs in one Pebble store, so that one sync
// commits all groups, and its snapshots in files beside it.
package storage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

const formatVersion = 1

// A key is one of these, then a group, then for an entry its index.
const (
	keyOwner byte = iota + 1
	keyKnown
	keyState
	keySnapshot
	keyEntry
	keyHistory
)

func key(kind byte, g core.GroupID) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 13), kind), uint32(g))
}

func entryKey(g core.GroupID, index uint64) []byte {
	return binary.BigEndian.AppendUint64(key(keyEntry, g), index)
}

// An Owner is whose a folder is. A folder made without a Network takes the first that opens it.
type Owner struct {
	Network proof.Key
	Name    string
	Groups  uint32
}

// Fields implements canon.Value.
func (o *Owner) Fields(c *canon.Codec) {
	c.Fixed(o.Network[:])
	c.String(&o.Name)
	canon.U32(c, &o.Groups)
}

// A Disk is an open folder. Write and SaveSnapshot may run at the same time.
type Disk struct {
	fs     vfs.FS
	dir    string
	lock   io.Closer
	db     *pebble.DB
	failed chan error
	// dropping counts the removals of old snapshots.
	dropping sync.WaitGroup
}

// Create fills a folder that holds no node yet.
func Create(fs vfs.FS, dir string, owner Owner, contents core.Contents) error {
	if _, err := fs.Stat(fs.PathJoin(dir, "log")); !errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%s already holds a ledger node, or cannot be read; choose an empty folder", dir)
	}
	d, _, err := Open(fs, dir, owner)
	if err != nil {
		return err
	}
	w := core.Write{History: &contents.History}
	for i, saved := range contents.Groups {
		w.Changes = append(w.Changes, core.Change{Group: core.GroupID(i), State: saved.State, Install: &saved.Snapshot, Entries: saved.Entries})
	}
	if err := d.unlessFailed(func() error { return d.Write(&w) }); err != nil {
		return err
	}
	// The folders above may be new too. One that cannot be synced is not of our making.
	for path, _ := filepath.Abs(dir); path != fs.PathDir(path); path = fs.PathDir(path) {
		_ = d.syncDir(fs.PathDir(path))
	}
	return d.Close()
}

// Open reads and checks a whole folder. One that is missing or empty gives empty contents.
func Open(fs vfs.FS, dir string, owner Owner) (*Disk, core.Contents, error) {
	d := &Disk{fs: fs, dir: dir, failed: make(chan error, 1)}
	if err := fs.MkdirAll(d.snapshotPath(""), 0o700); err != nil {
		return nil, core.Contents{}, d.unwritable(err)
	}
	var err error
	if d.lock, err = fs.Lock(fs.PathJoin(dir, "lock")); err != nil {
		return nil, core.Contents{}, fmt.Errorf("ledger folder %s cannot be locked: %w; check that no other process is using it", dir, err)
	}
	// Pebble opens by flushing its log, and on a full disk it tries that for ever.
	if err := d.unlessFailed(func() (err error) {
		if d.db, err = d.openLog(); err != nil {
			return errors.Join(d.explain(err), d.lock.Close())
		}
		return nil
	}); err != nil {
		return nil, core.Contents{}, err
	}
	contents, err := d.load(owner)
	if err != nil {
		_ = d.Close() // The first error is the one to report.
		return nil, core.Contents{}, err
	}
	return d, contents, nil
}

func (d *Disk) openLog() (db *pebble.DB, err error) {
	defer catch(&err)
	options := &pebble.Options{
		FS:                 haltingFS{d.fs, d},
		Logger:             logger{d},
		FormatMajorVersion: pebble.FormatValueSeparation,
		MemTableSize:       16 << 20,
		// By default a commit waits for a slow flush or compaction. A log is better off piling up.
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       64,
		EventListener: &pebble.EventListener{
			BackgroundError: d.fail,
			WALCreated:      func(info pebble.WALCreateInfo) { d.halt(info.Err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.fail(info.Details) },
		},
	}
	// Entries are read back only at a start, and are soon deleted.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return pebble.Open(d.fs.PathJoin(d.dir, "log"), options)
}

// Write makes w durable, all or nothing. After an error the Disk must not be used, nor closed.
// It may never return once Failed has an error.
func (d *Disk) Write(w *core.Write) error {
	b := d.db.NewBatch()
	var errs []error
	var buf []byte
	set := func(key []byte, v canon.Value) {
		buf = seal(buf[:0], key, v)
		errs = append(errs, b.Set(key, buf, nil))
	}
	drop := func(g core.GroupID, from, before uint64) {
		errs = append(errs, b.DeleteRange(entryKey(g, from), entryKey(g, before), nil))
	}
	const end = 1<<64 - 1
	if w.History != nil {
		set(key(keyHistory, 0), w.History)
	}
	if w.Known != nil {
		set(key(keyKnown, 0), &w.Known)
	}
	for _, c := range w.Changes {
		set(key(keyState, c.Group), &c.State)
		if c.Install != nil {
			if err := d.saveWhole(c.Group, c.Install); err != nil {
				return err
			}
			set(key(keySnapshot, c.Group), (*number)(&c.Install.Index))
			drop(c.Group, 0, end)
		}
		if c.Compact != nil {
			set(key(keySnapshot, c.Group), (*number)(&c.Compact.Index))
			drop(c.Group, 0, c.Compact.Index+1)
		}
		if c.Truncate {
			drop(c.Group, c.Entries[0].GetIndex(), end)
		}
		for _, e := range c.Entries {
			set(entryKey(c.Group, e.GetIndex()), new(core.EntryOf(e)))
		}
	}
	if err := errors.Join(errs...); err != nil {
		return d.unwritable(err)
	}
	if err := commit(b); err != nil {
		return d.unwritable(err)
	}
	for _, c := range w.Changes {
		if s := cmp.Or(c.Install, c.Compact); s != nil {
			// To remove a large file takes longer than a sync.
			d.dropping.Go(func() {
				if err := d.dropSnapshots(c.Group, func(index uint64) bool { return index < s.Index }); err != nil {
					d.fail(err)
				}
			})
		}
	}
	return nil
}

func commit(b *pebble.Batch) (err error) {
	defer catch(&err)
	if err := b.Commit(pebble.Sync); err != nil {
		return err
	}
	return b.Close()
}

// Failed gives an error that was met in the background. The node must stop on it.
func (d *Disk) Failed() <-chan error { return d.failed }

// Close releases the folder.
func (d *Disk) Close() error {
	d.dropping.Wait()
	return d.unlessFailed(func() error { return errors.Join(d.db.Close(), d.lock.Close()) })
}
