package money_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/restore"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A saga is a world that is restored now and then. Its three nodes keep real archives in memory, on a simulated clock.
type saga struct {
	*world
	t       *testing.T
	fs      *vfs.MemFS
	network *proof.Signer
	// folders has those of the nodes, and stop ends their writers.
	folders []string
	stop    func()
	// down has the nodes that archive nothing for now, and noBackups keeps all from healing the hole.
	down      [3]atomic.Bool
	noBackups atomic.Bool
	// heard, if set, is given each entry that the ledger applies.
	heard func(follows *moneyv1.Mark, entry *moneyv1.Batch_Entry, after *moneyv1.Moment)
	// archivesAs, if set, changes each decision before the nodes archive it. It is given nil for other entries.
	archivesAs func(*moneyv1.Decision)
	// started has the nodes archive that a channel has begun a broadcast.
	started func(channel string)
	// usage stands in for the playlist groups. It has each channel's total for usageHour.
	usage atomic.Pointer[map[string]uint64]
	// paid is what staff's bank has sent, once for each id.
	paid map[string]uint64
}

// inSaga starts with what newWorld has, with less money, and account "beta".
func inSaga(t *testing.T, play func(*saga)) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	synctest.Test(t, func(t *testing.T) {
		s := &saga{t: t, fs: vfs.NewMem(), network: proof.NewSigner(), stop: func() {}, paid: map[string]uint64{}}
		s.world = &world{TestingT: t, rules: shortRules(), random: rand.NewChaCha8([32]byte{1}), unixMs: 1_800_000_000_000}
		s.applied = func([]byte, money.Result) { synctest.Wait() }
		s.usage.Store(&map[string]uint64{})
		s.newDisks()
		s.run(money.New())
		defer func() { s.stop() }()
		s.must(nil, s.rules)
		s.addAccount("acme", 3_000_000, 100_000)
		s.addAccount("beta", 200_000, 100_000)
		s.addOperator("op", "w0", "w1")
		s.addGateway("g0")
		play(s)
	})
}

// newDisks gives the nodes empty folders, from their next start.
func (s *saga) newDisks() {
	disks := s.id()
	s.folders = []string{"/" + disks + "/0", "/" + disks + "/1", "/" + disks + "/2"}
}

// run starts the nodes with a state, under a new leader.
func (s *saga) run(m *money.Machine) {
	s.stop()
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	var nodes []*archive.Writer
	for i, folder := range s.folders {
		w, err := archive.Open(archive.Config{
			FS: s.fs, Dir: folder, Node: fmt.Sprint("node-", i), Key: archive.NewKey(s.network), Backups: 4,
			Members: func() []string { return []string{"node-0", "node-1", "node-2"} },
			Freeze:  func() *archive.Frozen { return s.freeze(m, i) }, Usage: func() (int64, []*moneyv1.Batch_Usage) { return s.sampleUsage(m) },
		})
		require.NoError(s, err)
		running.Go(func() { require.NoError(s, w.Run(ctx)) })
		nodes = append(nodes, w)
	}
	m.Hook(money.Hooks{
		Unlocked: func(u *moneyv1.Unlock) { s.paid[fmt.Sprint(u.Holder, u.RequestId, " ", u.Amount)] = u.Amount },
		Applied: func(follows *moneyv1.Mark, entry *moneyv1.Batch_Entry, after *moneyv1.Moment) {
			if s.archivesAs != nil {
				s.archivesAs(entry.Decision)
			}
			for i, w := range nodes {
				if !s.down[i].Load() {
					w.Append(follows, entry, after)
				}
			}
			if s.heard != nil {
				s.heard(follows, entry, after)
			}
		},
	})
	s.started = func(channel string) { nodes[0].AppendNews(&moneyv1.Batch{Started: []string{channel}}) }
	s.m, s.leadership, s.stop = m, s.random.Uint64(), func() { cancel(); running.Wait() }
}

func (s *saga) bringAllUp() {
	for node := range s.down {
		s.down[node].Store(false)
	}
}

func (s *saga) freeze(m *money.Machine, node int) *archive.Frozen {
	if s.noBackups.Load() || s.down[node].Load() {
		return nil
	}
	head, write := m.FreezeWithHead()
	head.PlaylistGroups = 1
	return &archive.Frozen{Head: head, Groups: []func(io.Writer) error{write, s.playlists().Freeze()}}
}

func (s *saga) files(suffix string) (paths []string) {
	for _, folder := range s.folders {
		names, _ := s.fs.List(folder)
		for _, name := range slices.Sorted(slices.Values(names)) {
			if strings.HasSuffix(name, suffix) {
				paths = append(paths, folder+"/"+name)
			}
		}
	}
	return paths
}

// settle returns once the nodes have written all that they will.
func (s *saga) settle() {
	time.Sleep(250 * time.Millisecond)
	synctest.Wait()
}

// hole has some nodes miss some entries, or with none all nodes. No backup comes after it. It returns the hash before it.
func (s *saga) hole(entries func(), nodes ...int) string {
	s.settle()
	before := s.hash()
	for node := range s.down {
		s.down[node].Store(len(nodes) == 0 || slices.Contains(nodes, node))
	}
	entries()
	s.noBackups.Store(true)
	s.bringAllUp()
	return before
}

func (s *saga) hash() string { return fmt.Sprintf("%x", s.m.History().Mark.Hash[:8]) }

// replay does what `tombola ledger restore` does, with the nodes' folders unless it is given others.
func (s *saga) replay(to string, paths ...string) (*restore.Outcome, error) {
	s.settle()
	if len(paths) == 0 {
		paths = s.folders
	}
	return restore.Run(restore.Request{FS: s.fs, Network: s.network, Paths: paths, To: to})
}

// stopped requires a restore to stop and ask.
func (s *saga) stopped(cause string, paths ...string) []restore.End {
	_, err := s.replay("", paths...)
	var stopped *restore.Stopped
	require.ErrorAs(s, err, &stopped)
	require.Contains(s, stopped.Cause, cause)
	return stopped.Ends
}

// restore replays the archives, and starts the nodes from the outcome.
func (s *saga) restore(to string, paths ...string) *restore.Outcome {
	out, err := s.replay(to, paths...)
	require.NoError(s, err)
	s.loadOutcome(out)
	return out
}

// loadOutcome also resumes the ledger if nothing is missing, as staff would.
func (s *saga) loadOutcome(out *restore.Outcome) {
	s.load(out.Backup)
	require.True(s, s.m.Stats().Paused)
	if out.Whole && s.m.ActiveVersion() >= version.V8 {
		s.must(admin, &pb.ResumeRequest{})
	}
}

// backup is what `tombola ledger backup` writes.
func (s *saga) backup() []byte {
	var playlists bytes.Buffer
	require.NoError(s, s.playlists().Freeze()(&playlists))
	return raft.BackupOf(s.network.Key(), [][]byte{s.m.Snapshot(), playlists.Bytes()})
}

func (s *saga) moneyOf(backup []byte) *money.Machine {
	m := money.New()
	require.NoError(s, raft.ReplayBackup(backup, s.network.Key(), func(int) []raft.Machine { return []raft.Machine{m} }))
	return m
}

// load does what `tombola ledger create --from-backup` does, and starts the nodes.
func (s *saga) load(backup []byte) {
	m := s.moneyOf(backup)
	s.stop()
	s.usage.Store(new(s.usageIn(backup)))
	s.noBackups.Store(false)
	s.bringAllUp()
	s.run(m)
	s.applied(nil, m.Apply(money.RestoreCommand(backup)).(money.Result))
	s.unixMs += 1000
	s.advance(1)
}

func (s *saga) release() { s.must(admin, &pb.ReleaseWithdrawalsRequest{}) }

func (s *saga) channel(name string) *pb.Channel {
	for _, c := range s.inspect().Channels {
		if c.Name == name {
			return c
		}
	}
	return nil
}

// cashOut takes out all that anybody can, and requires the bank's books to balance.
func (s *saga) cashOut() {
	for _, w := range s.inspect().Workers {
		s.do(as(w.Operator), &pb.RetireWorkerRequest{Worker: w.Key})
	}
	s.advance(2 * s.rules.HoldRounds)
	all := s.inspect()
	for _, a := range all.Accounts {
		s.do(&moneyv1.Caller{Key: a.Owner}, &pb.WithdrawFundsRequest{RequestId: s.id(), Account: a.Name, Deposit: a.Deposit, Reserve: a.Reserve})
	}
	for _, o := range all.Operators {
		s.do(as(o.Name), &pb.WithdrawEarningsRequest{RequestId: s.id(), Operator: o.Name, Amount: o.Balance})
	}
	s.advance(s.rules.UnlockRounds)
	var out uint64
	for _, amount := range s.paid {
		out += amount
	}
	require.Equal(s, all.Funded, out+all.Burnt+s.inspect().Fund.Balance, "what came in, against what left or was burnt")
}

func twinOf(t require.TestingT, m *money.Machine) *money.Machine {
	twin := money.New()
	require.NoError(t, twin.Restore(m.Snapshot()))
	return twin
}
