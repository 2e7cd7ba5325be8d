package ledger_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/history"
)

// tellOfBroadcast returns once a node has confirmed one of the channel "news".
func (n *network) tellOfBroadcast(address string, number uint64) {
	r := &pb.BroadcastRecord{Channel: "news", Number: number, Start: &pb.BroadcastRecord_Start{UnixMs: 1}, State: &pb.BroadcastRecord_State{EndReason: "finished"}}
	n.until(func() bool {
		return second(n.gateway.AudienceNode(address).MergeBroadcasts(n.ctx, &pb.BroadcastRecords{Records: []*pb.BroadcastRecord{r}})) == nil
	})
}

// broadcastsOnDisk reads what a crash would leave of a node's history. It is empty if it was copied during a write.
func (n *network) broadcastsOnDisk(node string) []*pb.BroadcastRecord {
	file, _ := os.ReadFile(n.path(node + "/broadcasts.v1"))
	left := filepath.Join(n.TempDir(), "broadcasts")
	require.NoError(n, os.WriteFile(left, file, 0o600))
	store := history.NewStore(left)
	defer store.Close()
	records, _ := store.Page("", 0)
	return records
}

func TestNewsOfABroadcastIsOnTheDiskBeforeItIsConfirmed(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for number := range uint64(3) {
		n.tellOfBroadcast(n.members[0].Address, number+1)
		require.Len(t, n.broadcastsOnDisk(n.members[0].Name), int(number+1))
	}
}

func TestAPeakThatOneNodeHasCountedReachesTheOthers(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	report := &pb.ReportAudienceRequest{Segments: []*pb.SegmentAudience{
		{Channel: "news", Broadcast: 1, Position: 1, Downloads: 60}, {Channel: "news", Broadcast: 1, Position: 2, Downloads: 60},
	}}
	n.until(func() bool {
		_, _ = n.gateway.AudienceNode(n.members[0].Address).ReportAudience(n.ctx, report)
		time.Sleep(100 * time.Millisecond)
		records := n.broadcastsOnDisk(n.members[1].Name)
		return len(records) == 1 && records[0].PeakViewers == 60
	})
}

func TestARestoreKeepsTheHistoryOfBroadcasts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))

	// No entry of an archive tells of the first, as if it were weeks old.
	n.stopAll()
	old := history.NewStore(n.path("ledger-0/broadcasts.v1"))
	require.NoError(t, old.Save([]*pb.BroadcastRecord{{Channel: "news", Number: 1, Start: &pb.BroadcastRecord_Start{UnixMs: 1}}}, time.Now()))
	require.NoError(t, old.Close())
	copies := n.path("ledger-0/archive/*.broadcasts")
	for _, path := range must(filepath.Glob(copies)) {
		require.NoError(t, os.Remove(path))
	}
	n.start(n.members...)
	n.until(func() bool { return len(must(filepath.Glob(copies))) == 1 })
	n.tellOfBroadcast(n.members[0].Address, 2)
	n.stopAll()

	n.restore(n.replay("ledger-0"), ".lost")
	for _, m := range n.members {
		require.Len(t, n.broadcastsOnDisk(m.Name), 2)
	}
}
