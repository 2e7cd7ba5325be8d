package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tombola-live/tombola/internal/raft/core"
	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

var (
	owner   = Owner{Network: proof.Key{1}, Name: "a", Groups: 2}
	genesis = core.Genesis([]core.Member{{Name: "a", Address: "a:1"}}, 2, 1)
)

func entries(term, from, through uint64, data []byte) (list []*pb.Entry) {
	for index := from; index <= through; index++ {
		list = append(list, &pb.Entry{Term: &term, Index: new(index), Data: data})
	}
	return list
}

func create(t *testing.T, fs vfs.FS) *Disk {
	require.NoError(t, Create(fs, "node", owner, genesis))
	d, _, err := Open(fs, "node", owner)
	require.NoError(t, err)
	return d
}

func write(t *testing.T, d *Disk, c core.Change) {
	if c.Compact != nil {
		require.NoError(t, d.saveWhole(c.Group, c.Compact))
	}
	require.NoError(t, d.Write(&core.Write{Changes: []core.Change{c}}))
}

func TestEveryWriteSurvivesAPowerLoss(t *testing.T) {
	mem := vfs.NewCrashableMem()
	d := create(t, mem)
	defer d.Close()
	data, state := []byte("data"), core.State{Term: 3, Vote: 7, Commit: 2}
	first, own, sent := genesis.Groups[1].Snapshot, core.Snapshot{Index: 3, Term: 2, Data: data}, core.Snapshot{Index: 4, Term: 5, Data: data}
	for i, step := range []struct {
		change core.Change
		want   core.Saved
	}{
		{core.Change{Entries: entries(2, 2, 9, data)}, core.Saved{Snapshot: first, Entries: entries(2, 2, 9, data)}},
		{core.Change{Compact: &own}, core.Saved{Snapshot: own, Entries: entries(2, 4, 9, data)}},
		{core.Change{Truncate: true, Entries: entries(3, 4, 6, data)}, core.Saved{Snapshot: own, Entries: entries(3, 4, 6, data)}},
		{core.Change{Install: &sent}, core.Saved{Snapshot: sent}},
	} {
		step.change.Group, step.change.State, step.want.State = 1, state, state
		write(t, d, step.change)
		after, contents, err := Open(mem.CrashClone(vfs.CrashCloneCfg{}), "node", owner)
		require.NoError(t, err, "a write was lost")
		require.Equal(t, canon.Marshal(&step.want), canon.Marshal(&contents.Groups[1]), "a write was lost in step %d", i)
		require.Equal(t, first.Membership, contents.Groups[0].Snapshot.Membership)
		require.NoError(t, after.Close())
	}
}

func TestAStreamedSnapshotIsReadBackUntilItIsReplaced(t *testing.T) {
	d := create(t, vfs.NewMem())
	defer d.Close()
	data := bytes.Repeat([]byte("0123456789"), chunkBytes/3)
	s := core.Snapshot{Index: 3, Term: 2}
	var err error
	s.Filed, err = d.SaveSnapshot(1, &s, func(w io.Writer) error {
		for piece := range slices.Chunk(data, chunkBytes+7) {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
	require.NoError(t, err)
	filled := s
	require.NoError(t, d.Fill(1, &filled))
	require.Equal(t, core.Snapshot{Index: 3, Term: 2, Data: data}, filled)

	write(t, d, core.Change{Group: 1, Compact: &core.Snapshot{Index: 9, Term: 2}})
	d.dropping.Wait()
	require.ErrorIs(t, d.Fill(1, &s), os.ErrNotExist)
}

func TestASkippedSyncIsCaught(t *testing.T) {
	for _, edit := range []mutant.Edit{
		{File: "internal/raft/storage/storage.go", Old: "pebble.Sync", New: "pebble.NoSync"},
		{File: "internal/raft/storage/snapshot.go", Old: "f.Sync(), ", New: ""},
	} {
		require.Regexp(t, "a write was lost|is damaged", mutant.Test(t, "./internal/raft/storage", "PowerLoss", []mutant.Edit{edit}))
	}
}

func TestAnothersFolderIsRefused(t *testing.T) {
	mem := vfs.NewMem()
	require.NoError(t, Create(mem, "node", Owner{Name: "a", Groups: 2}, genesis))
	d, _, err := Open(mem, "node", owner)
	require.NoError(t, err)
	_, _, err = Open(mem, "node", owner)
	require.ErrorContains(t, err, "no other process")
	require.NoError(t, d.Close())
	for cause, other := range map[string]Owner{
		"another network":          {Network: proof.Key{2}, Name: "a", Groups: 2},
		`node "a", not "b"`:        {Network: owner.Network, Name: "b", Groups: 2},
		"1 playlist groups, not 2": {Network: owner.Network, Name: "a", Groups: 3},
	} {
		_, _, err := Open(mem, "node", other)
		require.ErrorContains(t, err, cause)
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	mem := vfs.NewMem()
	d := create(t, mem)
	place, record := key(keyOwner, 0), []byte{formatVersion + 1}
	require.NoError(t, d.db.Set(place, binary.BigEndian.AppendUint32(record, checksum(place, record)), nil))
	require.NoError(t, d.Close())
	_, _, err := Open(mem, "node", owner)
	require.ErrorContains(t, err, "format version 2")
}

// A flipped byte may look like a write that a crash cut short, which recovery makes up for. It must never change an entry.
func TestAFlippedByteIsNeverBelieved(t *testing.T) {
	mem, data := vfs.NewCrashableMem(), bytes.Repeat([]byte("entry "), 100)
	d := create(t, mem)
	write(t, d, core.Change{Entries: entries(2, 2, 50, data)})
	write(t, d, core.Change{Compact: &core.Snapshot{Index: 3, Data: data}})
	require.NoError(t, d.db.Flush())
	write(t, d, core.Change{Entries: entries(2, 51, 99, data)})
	require.NoError(t, d.Close())

	refusals := 0
	eachFile(t, mem, "node", func(path string, size int64) {
		for at := size / 8; at < size; at += size/4 + 1 {
			spoilt := mem.CrashClone(vfs.CrashCloneCfg{})
			f, err := spoilt.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			var b [1]byte
			_, err = f.ReadAt(b[:], at)
			require.NoError(t, err)
			_, err = f.WriteAt([]byte{b[0] ^ 0x10}, at)
			require.NoError(t, errors.Join(err, f.Close()))
			d, contents, err := Open(spoilt, "node", owner)
			if err != nil {
				require.ErrorContains(t, err, "is damaged", "byte %d of %s", at, path)
				refusals++
				continue
			}
			require.Equal(t, data, contents.Groups[0].Snapshot.Data)
			for _, e := range contents.Groups[0].Entries {
				require.Equal(t, data, e.Data)
			}
			require.NoError(t, d.Close())
		}
	})
	require.Greater(t, refusals, 8)
}

func TestTheFolderStaysSmall(t *testing.T) {
	const batch, written = 64, 512 << 20
	mem, data := vfs.NewMem(), make([]byte, 16<<10)
	d := create(t, mem)
	for index := uint64(2); index < written/uint64(len(data)); index += batch {
		write(t, d, core.Change{Entries: entries(2, index, index+batch-1, data)})
		if index%(4*batch) == 2 {
			write(t, d, core.Change{Compact: &core.Snapshot{Index: index, Data: make([]byte, 1<<20)}})
		}
	}
	require.NoError(t, d.Close())
	var total int64
	eachFile(t, mem, "node", func(_ string, size int64) { total += size })
	t.Logf("%d MiB after %d MiB of log", total>>20, written>>20)
	require.Less(t, total, int64(written/4))
}

func eachFile(t *testing.T, fs vfs.FS, path string, visit func(path string, size int64)) {
	info, err := fs.Stat(path)
	require.NoError(t, err)
	if !info.IsDir() {
		visit(path, info.Size())
		return
	}
	names, err := fs.List(path)
	require.NoError(t, err)
	for _, name := range names {
		eachFile(t, fs, fs.PathJoin(path, name), visit)
	}
}
