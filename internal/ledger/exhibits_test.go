package ledger_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func (n *network) disputeAt(position proof.Position) *pb.Dispute {
	statement := &proof.Source{Channel: "news", Position: position, Hash: proof.Sum([]byte("private video")), DurationMs: 2000}
	job := proof.Job{Channel: "news", Position: position, Source: proof.Digest(n.public.Key, statement)}
	receipt := &proof.Receipt{Job: job, Output: proof.Sum([]byte("wrong")), Worker: n.worker.Key()}
	n.worker.Sign(n.public.Key, receipt)
	evidence := &pb.Evidence{SourceStatement: canon.Marshal(statement), Source: []byte("private video"), WorkerOutput: []byte("wrong")}
	return &pb.Dispute{Receipt: canon.Marshal(receipt), Evidence: evidence}
}

// fileAndArchive returns once each node's archive has so many exhibits that match.
func (n *network) fileAndArchive(d *pb.Dispute, pattern string, count int) {
	for _, m := range n.members {
		must(n.gateway.Dockets()(m.Address).FileDispute(n.ctx, d))
	}
	n.until(func() bool {
		return len(must(filepath.Glob(n.path("ledger-?/archive/"+pattern)))) == count*len(n.members)
	})
}

func TestARestoreKeepsOpenDisputesAndReopensNone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	open, ruled := n.disputeAt(1), n.disputeAt(2)
	n.fileAndArchive(open, "*.0.[1-9]*.exhibit", 1)
	n.fileAndArchive(ruled, "*.0.[1-9]*.exhibit", 2)
	// A copy at another site keeps what the node removes.
	copied := map[string][]byte{}
	for _, path := range must(filepath.Glob(n.path("ledger-0/archive/*.exhibit"))) {
		copied[path], _ = os.ReadFile(path)
		require.NotContains(t, string(copied[path]), "private video")
	}
	n.fileAndArchive(&pb.Dispute{Receipt: ruled.Receipt, Ruling: pb.Dispute_RULING_REJECTED}, "*.0.[1-9]*.exhibit", 1)
	n.stopAll()
	for path, data := range copied {
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	for _, path := range must(filepath.Glob(n.path("ledger-1/archive/*.exhibit"))) {
		require.NoError(t, os.Truncate(path, 20))
	}

	backup := n.replay("ledger-?")
	require.ErrorContains(t, ledger.Restore(t.TempDir(), "ledger-0", n.members, backup[:len(backup)/2]), "not a whole ledger backup")
	n.restore(backup, ".lost")
	for _, m := range n.members {
		get := func(d *pb.Dispute) *pb.Dispute {
			return must(n.referee.Dockets()(m.Address).GetDispute(n.ctx, &pb.GetDisputeRequest{Receipt: d.Receipt}))
		}
		require.Equal(t, "private video", string(get(open).Evidence.GetSource()))
		require.Equal(t, pb.Dispute_RULING_REJECTED, get(ruled).Ruling, "its bytes stay barred")
	}
}
