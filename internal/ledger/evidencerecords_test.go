package ledger_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger"
	"github.com/tombola-live/tombola/internal/ledger/money"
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

// fileAndArchive returns once each node's archive has so many open disputes with their evidence.
func (n *network) fileAndArchive(d *pb.Dispute, count int) {
	for _, m := range n.members {
		must(n.gateway.DisputeStores()(m.Address).FileDispute(n.ctx, d))
	}
	n.until(func() bool {
		return len(must(filepath.Glob(n.path("ledger-?/archive/*.0.[1-9]*.exhibit")))) == count*len(n.members)
	})
}

func TestARestoreKeepsOpenDisputesAndReopensNone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	open, ruled := n.disputeAt(1), n.disputeAt(2)
	n.fileAndArchive(open, 1)
	n.fileAndArchive(ruled, 2)
	// A copy at another site keeps what the node removes.
	copied := map[string][]byte{}
	for _, path := range must(filepath.Glob(n.path("ledger-0/archive/*.exhibit"))) {
		copied[path], _ = os.ReadFile(path)
		require.NotContains(t, string(copied[path]), "private video")
	}
	n.fileAndArchive(&pb.Dispute{Receipt: ruled.Receipt, Ruling: pb.Dispute_RULING_REJECTED}, 1)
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
			return must(n.referee.DisputeStores()(m.Address).GetDispute(n.ctx, &pb.GetDisputeRequest{Receipt: d.Receipt}))
		}
		require.Equal(t, "private video", string(get(open).Evidence.GetSource()))
		require.Equal(t, pb.Dispute_RULING_REJECTED, get(ruled).Ruling, "its bytes stay barred")
	}
}

// The worker joined, and was convicted, in a history that the first restore left behind. The second carries only the conviction over.
func TestTheArchiveKeepsTheEvidenceOfAConvictionThatWaitsForItsWorker(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.stopAll()
	early := n.replay("ledger-?")
	n.start(n.members...)
	n.worker = n.party(proof.RoleNone)
	join := &pb.JoinWorkerRequest{Operator: "op", Worker: bytesOf(n.worker.Key()), Consent: money.Consent(n.public.Key, n.worker.Signer, "op")}
	must(n.operator.JoinWorker(n.ctx, join))
	c, evidence := n.convictOf(1, []byte("source"))
	require.NoError(t, n.referee.Deposit(n.ctx, evidence))
	n.restore(early, ".fork")
	n.round()
	n.stopAll()
	args := append(must(filepath.Glob(n.path("ledger-*/archive"))), "--out", n.path("forked.backup"))
	_, ends := n.offline(args...)
	newest := regexp.MustCompile(`(?m)^(\w+) .*/ledger-\d/archive/`).FindStringSubmatch(ends)
	status, said := n.offline(append(args, "--to", newest[1])...)
	require.Zero(t, status, said)
	n.restore(must(os.ReadFile(n.path("forked.backup"))), ".lost")
	n.release()
	// A node removes the open copy of a dispute in the same pass as all else that it no longer wants.
	d := n.disputeAt(2)
	n.fileAndArchive(d, 1)
	n.fileAndArchive(&pb.Dispute{Receipt: d.Receipt, Ruling: pb.Dispute_RULING_REJECTED}, 0)

	n.stopAll()
	n.restore(n.replay("ledger-?"), ".lost-again")
	n.release()
	_, _ = n.operator.JoinWorker(n.ctx, join) // That bans it, whatever the answer.
	var got *pb.Evidence
	n.until(func() bool {
		got, _ = n.admin.Evidence(n.ctx, n.public.Key, c)
		return got != nil
	})
	require.Equal(t, "source", string(got.GetSource()), "the evidence is lost")
}
