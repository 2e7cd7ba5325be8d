package archive

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
)

// backupPartBytes is how much of a backup is in memory at a time.
const backupPartBytes = 1 << 20

// A folder is where one node writes. Files of other nodes and networks may lie beside its own, and it leaves them alone.
type folder struct {
	Config
	serial atomic.Uint64
}

func (f *folder) open() error {
	if err := f.FS.MkdirAll(f.Dir, 0o700); err != nil {
		return err
	}
	names, files, err := f.list()
	for _, name := range names {
		if f.serial.Store(files[name].serial); files[name].draft {
			err = errors.Join(err, f.FS.Remove(f.FS.PathJoin(f.Dir, name)))
		}
	}
	return errors.Join(err, f.sync(f.FS.PathDir(f.Dir)))
}

// list returns the node's own files, oldest first.
func (f *folder) list() ([]string, map[string]fileName, error) {
	names, err := f.FS.List(f.Dir)
	own := map[string]fileName{}
	for _, name := range names {
		if n, ok := parseName(name); ok && n.network == f.Key.network && n.node == f.Node {
			own[name] = n
		}
	}
	return slices.SortedFunc(maps.Keys(own), func(a, b string) int { return cmp.Compare(own[a].serial, own[b].serial) }), own, err
}

func (f *folder) nextPath(kind string) string {
	return f.FS.PathJoin(f.Dir, fileName{network: f.Key.network, node: f.Node, serial: f.serial.Add(1), kind: kind}.dated())
}

func (f *folder) sync(dir string) error {
	d, err := f.FS.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// create makes a file that outlasts a power loss once its first bytes are synced. If they cannot be, it leaves none.
func (f *folder) create(path string, write func(io.Writer) error) (vfs.File, error) {
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// One long sync at the end of a backup would hold up the log, if that is on the same disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: backupPartBytes})
	if err := cmp.Or(write(file), file.Sync(), f.sync(f.Dir)); err != nil {
		return nil, cmp.Or(err, file.Close(), f.FS.Remove(path))
	}
	return file, nil
}

func (f *folder) writeBackup(path string, state *Frozen) error {
	file, err := f.create(path+draftSuffix, func(file io.Writer) error {
		parts := &partWriter{file: file, key: f.Key, part: &moneyv1.BackupPart{Head: state.Head}}
		for group, write := range state.Groups {
			parts.part.Group = uint32(group)
			if err := write(parts); err != nil {
				return err
			}
			parts.part.Last = group == len(state.Groups)-1
			if err := parts.flush(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return cmp.Or(file.Close(), f.FS.Rename(path+draftSuffix, path), f.sync(f.Dir))
}

// A partWriter cuts the groups' snapshots into frames.
type partWriter struct {
	file  io.Writer
	key   Key
	part  *moneyv1.BackupPart
	frame []byte
}

func (w *partWriter) Write(data []byte) (int, error) {
	for some := range slices.Chunk(data, backupPartBytes) {
		if w.part.Data = append(w.part.Data, some...); len(w.part.Data) < backupPartBytes {
			continue
		}
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (w *partWriter) flush() (err error) {
	if w.frame, err = w.key.appendFrame(w.frame[:0], w.part); err == nil {
		_, err = w.file.Write(w.frame)
	}
	w.part = &moneyv1.BackupPart{Index: w.part.Index + 1, Group: w.part.Group, Data: w.part.Data[:0]}
	return err
}

// prune keeps the newest backups, and the entries from the oldest of them on. No clock has a say.
func (f *folder) prune() error {
	names, files, err := f.list()
	// newestBefore returns the place of the last file of a kind before another place, or -1.
	newestBefore := func(place int, kind string) int {
		for place--; place >= 0 && (files[names[place]].kind != kind || files[names[place]].draft); {
			place--
		}
		return place
	}
	oldestBackup := len(names)
	for range f.Backups {
		oldestBackup = newestBefore(oldestBackup, backupKind)
	}
	openThen := newestBefore(oldestBackup, entriesKind)
	for place, name := range names[:max(oldestBackup, 0)] {
		if place != openThen {
			err = errors.Join(err, f.FS.Remove(f.FS.PathJoin(f.Dir, name)))
		}
	}
	return err
}
