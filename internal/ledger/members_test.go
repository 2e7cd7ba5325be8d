//go:build unix

package ledger_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// slowDispute files a dispute with every node. Their reads of its evidence hang until they are freed.
func (n *network) slowDispute() (request *pb.GetDisputeRequest, free func()) {
	statement := &proof.Source{Channel: "news", Hash: proof.Sum([]byte("source")), DurationMs: 2000}
	receipt := &proof.Receipt{Job: proof.Job{Channel: "news", Source: proof.Digest(n.public.Key, statement)}, Output: proof.Sum([]byte("wrong")), Worker: n.worker.Key()}
	n.worker.Sign(n.public.Key, receipt)
	dispute := &pb.Dispute{
		Receipt:  canon.Marshal(receipt),
		Evidence: &pb.Evidence{SourceStatement: canon.Marshal(statement), Source: []byte("source"), WorkerOutput: []byte("wrong")},
	}
	var pipes []*os.File
	for _, m := range n.members {
		must(n.gateway.Dockets()(m.Address).FileDispute(n.ctx, dispute))
	}
	files := must(filepath.Glob(n.path("*/disputes/*.evidence.v1")))
	require.Len(n, files, len(n.members))
	for _, file := range files {
		require.NoError(n, os.Rename(file, file+".whole"))
		require.NoError(n, syscall.Mkfifo(file, 0o600))
		pipes = append(pipes, must(os.OpenFile(file, os.O_RDWR, 0)))
		pipe := pipes[len(pipes)-1]
		n.Cleanup(func() { pipe.Close() })
	}
	return &pb.GetDisputeRequest{Receipt: dispute.Receipt}, func() {
		for i, file := range files {
			require.NoError(n, os.Rename(file+".whole", file))
			require.NoError(n, pipes[i].Close())
		}
	}
}

func TestMembersChangeOnlyOnceDisputesAreCopied(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	dispute, free := n.slowDispute()
	added, old := n.newMember("ledger-3"), n.members[2]
	n.launch(added)
	// On a busy machine, the time can run out at an earlier step.
	n.until(func() bool {
		return strings.Contains(n.run(1, "add", added.Name, added.Address, "--timeout=2s"), "ledger-3 is a member, but is still catching up")
	})
	n.until(func() bool {
		return must(n.admin.Node(added.Address).GetNode(n.ctx, &pb.GetNodeRequest{})).CopyingDisputes
	})
	n.until(func() bool {
		return strings.Contains(n.run(1, "remove", old.Name, "--timeout=2s"), "is still copying disputes")
	})
	require.Len(t, must(n.admin.ListMembers(n.ctx, &pb.ListMembersRequest{})).Members, 4)

	free()
	n.run(0, "add", added.Name, added.Address, "--timeout=5m")
	require.Equal(t, "wrong", string(must(n.referee.Dockets()(added.Address).GetDispute(n.ctx, dispute)).Evidence.WorkerOutput))
	n.run(0, "remove", old.Name, "--timeout=5m")
}
