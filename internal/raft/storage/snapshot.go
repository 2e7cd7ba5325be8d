package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/proof/canon"
)

const (
	snapshotName = "%d-%d"
	chunkBytes   = 256 << 10
)

// A snapshot's file holds its data, a sealed trailer, and the trailer's length.
// The data is kept apart so that tens of megabytes need not be copied to be saved.
type trailer struct {
	core.Snapshot
	sum uint32
}

func (t *trailer) Fields(c *canon.Codec) {
	t.Snapshot.Fields(c)
	canon.U32(c, &t.sum)
}

func (d *Disk) snapshotPath(name string) string { return d.fs.PathJoin(d.dir, "snapshots", name) }

// SaveSnapshot makes a file of what encode writes, and returns its size once it is durable. It
// counts for nothing until a Write names it, so a file that a crash cut short is never read.
func (d *Disk) SaveSnapshot(g core.GroupID, s *core.Snapshot, encode func(io.Writer) error) (int, error) {
	name := fmt.Sprintf(snapshotName, g, s.Index)
	f, err := d.fs.Create(d.snapshotPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, d.unwritable(err)
	}
	w := &fileWriter{file: f, buf: make([]byte, 0, chunkBytes)}
	err = encode(w)
	size, t := w.size, trailer{Snapshot: *s, sum: w.sum}
	t.Data = nil
	sealed := seal(nil, []byte(name), &t)
	_, trailerErr := w.Write(binary.BigEndian.AppendUint32(sealed, uint32(len(sealed))))
	if err := errors.Join(err, trailerErr, w.flush(), f.Sync(), f.Close(), d.syncDir(d.snapshotPath(""))); err != nil {
		return 0, d.unwritable(err)
	}
	return size, nil
}

func (d *Disk) saveWhole(g core.GroupID, s *core.Snapshot) error {
	_, err := d.SaveSnapshot(g, s, func(w io.Writer) error {
		_, err := w.Write(s.Data)
		return err
	})
	return err
}

// A fileWriter copies all that it writes, because a vfs.File may change what it is given.
type fileWriter struct {
	file    vfs.File
	buf     []byte
	size    int
	flushed int64
	sum     uint32
}

func (w *fileWriter) Write(p []byte) (int, error) {
	w.size, w.sum = w.size+len(p), crc32.Update(w.sum, castagnoli, p)
	for rest := p; len(rest) > 0; {
		n := min(len(rest), chunkBytes-len(w.buf))
		if w.buf, rest = append(w.buf, rest[:n]...), rest[n:]; len(w.buf) < chunkBytes {
			break
		}
		if err := w.flush(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (w *fileWriter) flush() error {
	n, err := w.file.Write(w.buf)
	if w.buf = w.buf[:0]; err != nil {
		return err
	}
	// It goes to the disk as it is written, or the log's next sync would queue behind all of it.
	w.flushed += int64(n)
	_, err = w.file.SyncTo(w.flushed)
	return err
}

// Fill reads the data of a snapshot that is only Filed. If a later one has replaced it, the error is os.ErrNotExist.
func (d *Disk) Fill(g core.GroupID, s *core.Snapshot) error {
	if s.Filed == 0 {
		return nil
	}
	if err := d.loadSnapshot(g, s.Index, s); err != nil {
		return d.explain(err)
	}
	return nil
}

func decodeSnapshot(file []byte, name string, s *core.Snapshot) error {
	end := len(file) - 4
	if end < 0 || int64(binary.BigEndian.Uint32(file[end:])) > int64(end) {
		return errors.New("it is cut short")
	}
	start := end - int(binary.BigEndian.Uint32(file[end:]))
	var t trailer
	if err := unseal(file[start:end], []byte(name), &t); err != nil {
		return err
	}
	if t.Data = file[:start]; checksum(nil, t.Data) != t.sum {
		return errChecksum
	}
	*s = t.Snapshot
	return nil
}

func (d *Disk) loadSnapshot(g core.GroupID, index uint64, s *core.Snapshot) error {
	name := fmt.Sprintf(snapshotName, g, index)
	f, err := d.fs.Open(d.snapshotPath(name))
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	record := make([]byte, info.Size())
	if _, err = io.ReadFull(f, record); err == nil {
		err = decodeSnapshot(record, name, s)
	}
	if err != nil {
		return fmt.Errorf("snapshot %s: %w", name, err)
	}
	return nil
}

func (d *Disk) dropSnapshots(g core.GroupID, stale func(index uint64) bool) error {
	names, err := d.fs.List(d.snapshotPath(""))
	if err != nil {
		return err
	}
	for _, name := range names {
		var group core.GroupID
		var index uint64
		if _, err := fmt.Sscanf(name, snapshotName, &group, &index); err != nil || group != g || !stale(index) {
			continue
		}
		if err := d.fs.Remove(d.snapshotPath(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (d *Disk) syncDir(path string) error {
	dir, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
