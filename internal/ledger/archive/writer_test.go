package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
)

// A node is a money machine and its archive, on a disk in memory that can be made to fail or hang.
type node struct {
	*testing.T
	*archive.Writer
	machine *money.Machine
	disk    *vfs.MemFS
	key     archive.Key
	full    atomic.Bool
	// hang, if set, holds up every write until it is closed.
	hang  atomic.Pointer[chan struct{}]
	usage atomic.Uint64
	stop  func() error
}

func onNode(t *testing.T, test func(*node)) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	synctest.Test(t, func(t *testing.T) {
		n := &node{T: t, machine: money.New(), disk: vfs.NewCrashableMem(), key: archive.NewKey(proof.NewSigner())}
		var err error
		n.Writer, err = archive.Open(archive.Config{
			FS: errorfs.Wrap(n.disk, errorfs.InjectorFunc(n.fault)), Dir: "/archive", Node: "first", Key: n.key, Backups: 3,
			Members: func() []string { return []string{"first"} },
			Freeze: func() *archive.Frozen {
				head, write := n.machine.FreezeWithHead()
				return &archive.Frozen{Head: head, Groups: []func(io.Writer) error{write}}
			},
			Usage: func() (int64, []*moneyv1.Batch_Usage) {
				return 1, []*moneyv1.Batch_Usage{{Channel: "news", Hour: 1, Ms: n.usage.Load()}}
			},
		})
		require.NoError(t, err)
		n.machine.Hook(money.Hooks{Applied: n.Append})
		ctx, cancel := context.WithCancel(t.Context())
		stopped := make(chan error, 1)
		go func() { stopped <- n.Writer.Run(ctx) }()
		n.stop = func() error { cancel(); return <-stopped }
		n.apply(&moneyv1.Command{Change: &moneyv1.Command_Found{Found: money.DefaultRules()}})
		require.NoError(t, n.awaitNewest())
		synctest.Wait()
		test(n)
		cancel()
	})
}

func (n *node) fault(op errorfs.Op) error {
	if op.Kind != errorfs.OpFileWrite {
		return nil
	}
	if hang := n.hang.Load(); hang != nil {
		<-*hang
	}
	if n.full.Load() {
		return errors.New("no space left")
	}
	return nil
}

func (n *node) awaitNewest() error { return n.Await(n.Context(), n.Newest().GetCount()) }

func (n *node) apply(cmd *moneyv1.Command) { n.machine.Apply(money.Encode(cmd)) }

// note applies an entry with this text, which is refused.
func (n *node) note(text string) {
	n.apply(&moneyv1.Command{Change: &moneyv1.Command_Revoke{Revoke: &pb.Holder{Role: text}}})
}

func (n *node) files(disk vfs.FS, suffix string) (paths []string) {
	names, err := disk.List("/archive")
	require.NoError(n, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, "/archive/"+name)
		}
	}
	return paths
}

// afterPowerLoss returns what the disk would then have, give or take some writes that were not synced.
func (n *node) afterPowerLoss() *archive.Set {
	disk := n.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 2))})
	set, err := archive.Read(disk, n.key, slices.Concat(n.files(disk, ".entries"), n.files(disk, ".backup")))
	require.NoError(n, err)
	return set
}

// requireRestorable requires the folder to lead to the machine's state, and to no other.
func (n *node) requireRestorable() *archive.End {
	set := n.afterPowerLoss()
	ends := set.Ends()
	require.Len(n, ends, 1)
	snapshots, err := ends[0].Base.Snapshots()
	require.NoError(n, err)
	m := money.New()
	require.NoError(n, m.Restore(snapshots[0]))
	require.NoError(n, set.Replay(ends[0], m))
	require.Equal(n, n.machine.Snapshot(), m.Snapshot())
	return ends[0]
}

func TestWhatWasAwaitedOutlastsAPowerLossAndTheRestDoesWithinASecond(t *testing.T) {
	onNode(t, func(n *node) {
		n.note("awaited")
		began := time.Now()
		require.NoError(t, n.awaitNewest())
		require.Zero(t, time.Since(began), "it waits for no timer")
		n.requireRestorable()
		n.note("not awaited")
		time.Sleep(time.Second)
		n.requireRestorable()
	})
}

func TestNoFileShowsWhatItHoldsAndAnotherKeyReadsNone(t *testing.T) {
	onNode(t, func(n *node) {
		n.note("the next winning ticket")
		require.NoError(t, n.stop())
		for _, path := range n.files(n.disk, "") {
			file, err := n.disk.Open(path)
			require.NoError(t, err)
			data, _ := io.ReadAll(file)
			require.False(t, bytes.Contains(data, []byte("winning")))
		}
		set, err := archive.Read(n.disk, archive.NewKey(proof.NewSigner()), n.files(n.disk, ""))
		require.NoError(t, err)
		require.Empty(t, set.Ends())
		require.Len(t, set.Damaged, 2)
	})
}

func TestAFullDiskFailsItsCallersUntilItIsFreed(t *testing.T) {
	onNode(t, func(n *node) {
		n.full.Store(true)
		for range 100 {
			n.note("lost")
			require.ErrorContains(t, n.awaitNewest(), "no space left")
			time.Sleep(time.Second)
		}
		require.Greater(t, n.Status().Waited, time.Minute)
		require.EqualValues(t, 1, n.Status().Saved)
		require.Len(t, n.files(n.disk, ""), 2, "a try leaves no file")

		n.full.Store(false)
		for range 2 {
			n.note("saved")
			time.Sleep(2 * time.Second)
		}
		require.NoError(t, n.awaitNewest())
		require.Zero(t, n.Status().Waited)
		n.requireRestorable()
	})
}

func TestAHungDiskHoldsUpNoEntryAndBoundsItsQueue(t *testing.T) {
	onNode(t, func(n *node) {
		hang := make(chan struct{})
		n.hang.Store(&hang)
		n.note("never synced")
		waiter := make(chan error)
		go func() { waiter <- n.awaitNewest() }()
		time.Sleep(3 * time.Second)
		require.Equal(t, 3*time.Second, n.Status().Waited)
		for range 65 {
			n.note(strings.Repeat("x", 1<<20))
		}
		require.ErrorContains(t, <-waiter, "hung")

		close(hang)
		time.Sleep(time.Second)
		require.NoError(t, n.awaitNewest())
		n.requireRestorable()
	})
}

func TestAHungDiskDoesNotKeepANodeFromStopping(t *testing.T) {
	onNode(t, func(n *node) {
		hang := make(chan struct{})
		defer close(hang)
		n.hang.Store(&hang)
		n.note("never synced")
		require.ErrorContains(t, n.stop(), "hung")
	})
}

func TestTheFolderKeepsItsNewestBackupsAndTheEntriesAfterThem(t *testing.T) {
	onNode(t, func(n *node) {
		stranger, err := n.disk.Create("/archive/00000000-first-00000001-20000101T000000Z.backup.kept", vfs.WriteCategoryUnspecified)
		require.NoError(t, errors.Join(err, stranger.Close()))
		for range 5*60 + 30 {
			n.note("a minute")
			time.Sleep(time.Minute)
		}
		require.Len(t, n.files(n.disk, ".kept"), 1)
		require.InDelta(t, 35, n.Status().BackupAge.Minutes(), 6)
		require.InDelta(t, 16, len(n.files(n.disk, ".entries")), 2, "two and a half hours")
		for _, newest := range slices.Backward(n.files(n.disk, ".backup")[1:]) {
			require.Equal(t, newest, n.requireRestorable().Base.Path)
			require.NoError(t, n.disk.Remove(newest))
			folder, err := n.disk.OpenDir("/archive")
			require.NoError(t, errors.Join(err, folder.Sync()))
		}
		n.requireRestorable()
		require.Len(t, n.files(n.disk, ".backup"), 1)
	})
}

func TestUsageIsWrittenEveryFiveSecondsIfItHasChangedAndAtAStop(t *testing.T) {
	onNode(t, func(n *node) {
		for _, ms := range []uint64{10, 10, 30} {
			n.usage.Store(ms)
			time.Sleep(5*time.Second + time.Millisecond)
		}
		n.usage.Store(35)
		require.NoError(t, n.stop())
		var written [][2]uint64
		require.NoError(t, n.afterPowerLoss().Batches(0, func(b *moneyv1.Batch) {
			for _, u := range b.Usage {
				written = append(written, [2]uint64{u.Ms, u.AddedMs})
			}
		}))
		require.Equal(t, [][2]uint64{{10, 0}, {30, 20}, {35, 5}}, written, "the first sample cannot tell what the node began with")
	})
}

func TestAnEntryThatIsAwaitedBeforeItIsAppliedIsWrittenAtOnce(t *testing.T) {
	onNode(t, func(n *node) {
		began, done, next := time.Now(), make(chan error), n.Newest().Count+1
		go func() { done <- n.Await(n.Context(), next) }()
		synctest.Wait()
		n.note("late")
		require.NoError(t, <-done)
		require.Zero(t, time.Since(began))
		require.Equal(t, next, n.afterPowerLoss().Ends()[0].Mark.Count)
	})
}

func TestASessionIsWrittenAtOnce(t *testing.T) {
	onNode(t, func(n *node) {
		n.AppendNews(&moneyv1.Batch{Sessions: []*moneyv1.Batch_Session{{Channel: "news", Id: 7}}})
		synctest.Wait()
		require.Len(t, n.afterPowerLoss().Sessions()["news"], 1)
	})
}

// restart makes the writer begin a new chain, as the start of a node does.
func (n *node) restart() {
	n.machine.Hook(money.Hooks{})
	n.note("missed")
	n.machine.Hook(money.Hooks{Applied: n.Append})
	n.note("first")
	time.Sleep(time.Second)
	synctest.Wait()
}

func TestRestartsPushOutNoHourlyBackupAndNoEntry(t *testing.T) {
	onNode(t, func(n *node) {
		for range 2 {
			time.Sleep(time.Hour + time.Minute)
			n.note("hourly")
		}
		synctest.Wait()
		before := n.files(n.disk, "")
		for range 30 {
			n.restart()
		}
		require.Subset(t, n.files(n.disk, ""), before)
		require.Less(t, len(n.files(n.disk, ".backup")), 10, "a node that keeps crashing fills its disk")
	})
}

func TestNothingIsConfirmedThatNeedsAFileWhichWasTakenAway(t *testing.T) {
	for _, kind := range []string{"", ".entries", ".backup"} {
		onNode(t, func(n *node) {
			n.note("earlier")
			require.NoError(t, n.awaitNewest())
			for _, path := range n.files(n.disk, kind) {
				require.NoError(t, n.disk.Remove(path))
			}
			for n.note("later"); n.awaitNewest() != nil; {
				time.Sleep(time.Second)
				n.note("again")
			}
			set, err := archive.Read(n.disk, n.key, n.files(n.disk, ""))
			require.NoError(t, err)
			ends := set.Ends()
			require.True(t, len(ends) > 0 && ends[0].Base != nil && ends[0].Mark.Count == n.machine.History().Mark.Count, kind)
		})
	}
}
