package raft_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAWinSurvivesAnEmptyDisk(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		winSurvives(t, func(b *host, _ string) { require.NoError(t, os.RemoveAll(b.dir)) })
	})
}

func TestAWinSurvivesAnOldDisk(t *testing.T) {
	simnet.Test(t, func(t *testing.T) { winSurvives(t, func(b *host, old string) { b.dir = old }) })
}

// winSurvives has A and B commit a win while C lags. A stops, B returns with a bad disk, and A returns later.
func winSurvives(t *testing.T, spoil func(b *host, old string)) {
	c := newCluster(t, 3, 1)
	c.adjust = func(cfg *raft.Config) { cfg.Machines[0] = money.New() }
	a, b, lagging := c.start().hosts[0], c.hosts[1], c.hosts[2]
	claim := c.drawWinner()

	b.stop()
	old := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(old, os.DirFS(b.dir)))
	b.start()
	b.awaitServing()

	c.cutOff(lagging.Name)
	win := c.spend(&moneyv1.Command{Change: &moneyv1.Command_Redeem{Redeem: claim}})
	a.stop()
	b.stop()
	spoil(b, old)
	b.start()
	c.cutOff("")
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		require.False(t, b.Status(0).Serving || lagging.Status(0).Leading, "the two nodes without the win went on")
	}

	a.start()
	for _, h := range c.hosts {
		c.until(h.Name+" has the win", func() bool {
			state, err := h.machines[0].(*money.Machine).Inspect(&pb.InspectRequest{Books: true})
			return err == nil && slices.ContainsFunc(state.Books, func(b *pb.Book) bool { return proto.Equal(b.Payment, win) })
		})
	}
}

func (c *cluster) spend(cmd *moneyv1.Command) proto.Message {
	cmd.Caller = &moneyv1.Caller{Key: c.network.Key[:], Admin: true, Gateway: "gateway"}
	result := c.commit(0, string(money.Encode(cmd))).(money.Result)
	if cmd.GetDraw() == nil { // A draw is refused if it had to be sent twice.
		require.NoError(c.t, result.Err)
	}
	return result.Reply
}

// drawWinner draws a book of one ticket, and returns that ticket.
func (c *cluster) drawWinner() *moneyv1.Claim {
	key, id := c.network.Key[:], c.network.Key[:16]
	join := &pb.JoinWorkerRequest{RequestId: "join", Operator: "o", Worker: key, Consent: key}
	order := &pb.BuyBooksRequest_Order{Id: id, Account: "a", Least: 100, Most: 100, Draw: 1}
	for _, cmd := range []*moneyv1.Command{
		{Change: &moneyv1.Command_Found{Found: money.DefaultRules()}},
		{Change: &moneyv1.Command_CreateAccount{CreateAccount: &pb.CreateAccountRequest{Name: "a", Owner: key}}},
		{Change: &moneyv1.Command_FundAccount{FundAccount: &pb.FundAccountRequest{RequestId: "fund", Account: "a", Deposit: 1000}}},
		{Change: &moneyv1.Command_CreateOperator{CreateOperator: &pb.CreateOperatorRequest{Name: "o", Key: key}}},
		{Change: &moneyv1.Command_FundOperator{FundOperator: &pb.FundOperatorRequest{RequestId: "fund", Operator: "o", Amount: 1 << 40}}},
		{Change: &moneyv1.Command_JoinWorker{JoinWorker: &moneyv1.Join{Request: join}}},
		{Change: &moneyv1.Command_StartRun{StartRun: &pb.StartRunRequest{Run: key, LinkAddress: "gateway:1", Url: "http://gateway"}}},
		{Change: &moneyv1.Command_Report{Report: &pb.ReportRequest{Run: key, Sequence: 1}}},
		{Change: &moneyv1.Command_BuyBooks{BuyBooks: &pb.BuyBooksRequest{Run: key, Orders: []*pb.BuyBooksRequest_Order{order}}}},
		{Change: &moneyv1.Command_Draw{Draw: &pb.Draw{Round: 1, Seed: key}}},
	} {
		c.spend(cmd)
	}
	return &moneyv1.Claim{Book: id, Slice: &pb.Slice{Size: 100}, Worker: key, Run: key}
}

func TestANodeRestartsWhileAnotherOfFiveIsDownForGood(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 2).start()
		c.commit(1, "before")
		c.hosts[0].stop()
		h := c.hosts[1]
		h.stop()
		require.NoError(t, os.RemoveAll(h.dir))
		h.start()
		h.awaitServing()
		h.awaitLine(1, "before")
	})
}

func TestADamagedFolderIsRefusedAndCanBeReplaced(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 1).start()
		c.commit(0, "kept")
		h := c.hosts[2]
		h.stop()
		require.NoError(t, os.WriteFile(filepath.Join(h.dir, "snapshots", "0-1"), []byte("what a bad sector left"), 0o600))
		_, err := raft.Open(h.config())
		require.ErrorContains(t, err, h.dir+" is damaged")

		require.NoError(t, os.Rename(h.dir, h.dir+".damaged"))
		h.start()
		h.awaitLine(0, "kept")
	})
}

func TestAFullDiskStopsItsNodeAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	h := c.hosts[0]
	full := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	})}
	c.adjust = func(cfg *raft.Config) {
		if cfg.Dir == h.dir {
			cfg.FS = errorfs.Wrap(vfs.Default, full)
		}
	}
	c.start().commit(0, "before")
	full.On()
	c.commit(0, "after")
	err := h.await()
	require.ErrorContains(t, err, "no space left on device")
	require.ErrorContains(t, err, "free some space")

	// The failed store holds its lock until the process exits.
	roomy := filepath.Join(t.TempDir(), "roomy")
	require.NoError(t, os.CopyFS(roomy, os.DirFS(h.dir)))
	h.dir, c.adjust = roomy, nil
	h.start()
	h.awaitLine(0, "before")
	h.awaitLine(0, "after")
}

func TestANewClusterCarriesOnFromABackup(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 2)
		c.adjust = func(cfg *raft.Config) { cfg.SnapshotBytes = 500 }
		c.start()
		lines := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i"}
		for _, line := range lines {
			c.commit(1, line)
		}
		c.hosts[0].awaitLine(1, "i")
		backup, err := c.hosts[0].Backup()
		require.NoError(t, err)
		c.stop()

		c.hosts = nil
		c.newHost()
		c.newHost()
		require.ErrorContains(t, raft.Restore(c.hosts[0].dir, "A", c.members(), backup[:len(backup)-1]), "not a whole ledger backup")
		for _, h := range c.hosts {
			require.NoError(t, raft.Restore(h.dir, h.Name, c.members(), backup))
		}
		c.start().commit(1, "new")
		for _, line := range append(lines, "new") {
			c.hosts[1].awaitLine(1, line)
		}
		require.Equal(t, c.members(), c.hosts[1].Members())
	})
}

func TestTheWinIsLostWithoutTheRecoveryRule(t *testing.T) {
	t.Parallel()
	const file = "internal/raft/core/recovery.go"
	output := mutant.Test(t, "./internal/raft", "TestAWinSurvives", []mutant.Edit{
		{File: file, Old: "needed := min(others, size/2+1)", New: "needed := 0"},
		{File: file, Old: "stocked < min(others, (size+1)/2)", New: "stocked < 0 * others"},
	})
	require.Contains(t, output, "the two nodes without the win went on")
}
