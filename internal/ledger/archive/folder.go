package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"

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

// lastBackedUp returns the date of the node's newest backup. It is now if there is none, or if the clock has gone back.
func (f *folder) lastBackedUp() time.Time {
	names, files, _ := f.list() // open reports a folder that cannot be listed.
	for _, name := range slices.Backward(names) {
		if file := files[name]; file.kind == backupKind && !file.draft && file.date.Before(time.Now()) {
			return file.date
		}
	}
	return time.Now()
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

// prune keeps the newest backups, and as many more as reach back so many hours, with the entries from the oldest of them on.
// A wrong clock can only make it keep fewer hours, or more files.
func (f *folder) prune() error {
	names, files, err := f.list()
	ofKind := func(kind string, names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return files[name].kind != kind || files[name].draft })
	}
	backups := ofKind(backupKind, names)
	if len(backups) < f.Backups {
		return err
	}
	// Each start of the node makes a backup too. Of those beyond the newest, an hour's first and last are enough.
	var unneeded []string
	hourOf := func(backup int) time.Time { return files[backups[backup]].date.Truncate(time.Hour) }
	oldest, reach := len(backups)-f.Backups, time.Duration(f.Backups-1)*(backupEvery-backupSpread)
	for oldest > 0 && time.Since(files[backups[oldest]].date) < reach {
		if oldest < len(backups)-f.Backups && hourOf(oldest-1).Equal(hourOf(oldest+1)) {
			unneeded = append(unneeded, backups[oldest])
		}
		oldest--
	}
	before := names[:slices.Index(names, backups[oldest])]
	if entries := ofKind(entriesKind, before); len(entries) > 0 {
		before = slices.DeleteFunc(before, func(name string) bool { return name == entries[len(entries)-1] }) // It was open then.
	}
	for _, name := range append(unneeded, before...) {
		err = errors.Join(err, f.FS.Remove(f.FS.PathJoin(f.Dir, name)))
	}
	return err
}

// check fails if somebody has taken one of these files away, or has mounted another disk over them.
func (f *folder) check(paths []string) error {
	for _, path := range paths {
		if _, err := f.FS.Stat(path); err != nil {
			return fmt.Errorf("a file that a restore needs is gone; copy the archive's files, and never move them: %w", err)
		}
	}
	return nil
}
