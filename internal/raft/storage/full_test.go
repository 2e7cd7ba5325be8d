package storage

import (
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/raft/core"
)

// noRoom fails one kind of operation on the files whose names hold a text.
func noRoom(kind errorfs.OpKind, text string) *errorfs.Toggle {
	return &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == kind && strings.Contains(op.Path, text) {
			return syscall.ENOSPC
		}
		return nil
	})}
}

func requireEntries(t *testing.T, mem *vfs.MemFS, least int) {
	d, contents, err := Open(mem.CrashClone(vfs.CrashCloneCfg{}), "node", owner)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(contents.Groups[0].Entries), least)
	require.NoError(t, d.Close())
}

// Pebble opens by flushing its log to a table, and tries that for ever.
func TestAStartOnAFullDiskFails(t *testing.T) {
	for _, file := range []string{".sst", ".log"} {
		mem := vfs.NewCrashableMem()
		d := create(t, mem)
		write(t, d, core.Change{Entries: entries(2, 2, 9, []byte("data"))})
		require.NoError(t, d.Close())
		full, opened := noRoom(errorfs.OpCreate, file), make(chan error)
		full.On()
		go func() {
			_, _, err := Open(errorfs.Wrap(mem, full), "node", owner)
			opened <- err
		}()
		select {
		case err := <-opened:
			require.ErrorContains(t, err, "free some space", file)
		case <-time.After(time.Minute):
			t.Fatalf("without room for %s, the start hangs", file)
		}
		requireEntries(t, mem, 8)
		full.Off() // Or Pebble would go on trying through the other tests.
	}
}

// Pebble starts another log with each table in memory, and then flushes that table. It panics if it cannot do either.
func TestADiskThatFillsBetweenLogsSaysSo(t *testing.T) {
	for name, full := range map[string]*errorfs.Toggle{
		"a new log":             noRoom(errorfs.OpCreate, ".log"),
		"the manifest":          noRoom(errorfs.OpFileWrite, "MANIFEST"),
		"the manifest's sync":   noRoom(errorfs.OpFileSync, "MANIFEST"),
		"the end of an old log": noRoomToEndALog(),
	} {
		t.Run(name, func(t *testing.T) { fillBetweenLogs(t, full) })
	}
}

// noRoomToEndALog fails the sync by which Pebble closes a log.
func noRoomToEndALog() *errorfs.Toggle {
	return &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.Contains(string(debug.Stack()), "rotateWAL") {
			return syscall.ENOSPC
		}
		return nil
	})}
}

func fillBetweenLogs(t *testing.T, full *errorfs.Toggle) {
	mem := vfs.NewCrashableMem()
	d := create(t, errorfs.Wrap(mem, full))
	full.On()
	var err error
	written := 0
	for index := uint64(2); err == nil && written < 300; index++ {
		w := core.Write{Changes: []core.Change{{Entries: entries(2, index, index, make([]byte, 64<<10))}}}
		if err = d.unlessFailed(func() error { return d.Write(&w) }); err == nil {
			written++
		}
	}
	if err == nil { // The flush has begun, and has yet to reach the manifest.
		select {
		case err = <-d.Failed():
		case <-time.After(5 * time.Minute):
		}
	}
	require.ErrorContains(t, err, "free some space")
	requireEntries(t, mem, written)
}

func TestANewFolderSurvivesAPowerLossAtAnyDepth(t *testing.T) {
	const dir = "/var/lib/tombola/node"
	mem := vfs.NewCrashableMem()
	require.NoError(t, Create(mem, dir, owner, genesis))
	d, contents, err := Open(mem.CrashClone(vfs.CrashCloneCfg{}), dir, owner)
	require.NoError(t, err)
	require.Equal(t, genesis.Groups[0].Snapshot.Membership, contents.Groups[0].Snapshot.Membership)
	require.NoError(t, d.Close())
}

// A power loss keeps any part of what was not synced. These strike just before the second write's sync.
func TestATornWriteIsAllOrNothing(t *testing.T) {
	mem, data := vfs.NewCrashableMem(), make([]byte, 20<<10)
	var torn []*vfs.MemFS
	crash := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			for percent := 0; percent <= 100; percent += 5 {
				torn = append(torn, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, uint64(percent)))}))
			}
		}
		return nil
	})}
	d := create(t, errorfs.Wrap(mem, crash))
	defer d.Close()
	write(t, d, core.Change{Entries: entries(2, 2, 4, data)})
	crash.On()
	write(t, d, core.Change{Truncate: true, Entries: entries(3, 3, 6, data)})
	crash.Off()
	seen := map[int]bool{}
	for _, fs := range torn {
		after, contents, err := Open(fs, "node", owner)
		require.NoError(t, err)
		seen[len(contents.Groups[0].Entries)] = true
		require.NoError(t, after.Close())
	}
	require.Equal(t, map[int]bool{3: true, 5: true}, seen)
}
