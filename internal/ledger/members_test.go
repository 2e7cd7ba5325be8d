//go:build unix

package ledger_test

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/raft"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// newLoneNetwork has one node, so that no peer can give it a file again.
func newLoneNetwork(t *testing.T) *network {
	n := newNetwork(t)
	for _, m := range n.members[1:] {
		n.until(func() bool { return second(n.admin.RemoveMember(n.ctx, &pb.RemoveMemberRequest{Name: m.Name})) == nil })
	}
	for _, m := range n.members[1:] {
		n.stops[m.Name]()
	}
	n.members = n.members[:1]
	return n
}

// behindRelay starts the lone node again on another port, and passes its own on to that. reset breaks every connection so far.
func (n *network) behindRelay() (reset func()) {
	m := n.members[0]
	n.stops[m.Name]()
	alone := &identity.Network{Key: n.public.Key, PlaylistGroups: n.public.PlaylistGroups, Engine: n.public.Engine, Ledgers: []string{m.Address}}
	require.NoError(n, alone.Save(n.path("network.json")))
	listener, hidden := must(net.Listen("tcp", m.Address)), raft.Member{Name: m.Name, Address: must(cluster.FreeAddress())}
	var conns sync.Map
	reset = func() {
		for conn := range conns.Range {
			conn.(net.Conn).Close()
		}
	}
	n.Cleanup(func() { listener.Close(); reset() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from) // Either end may break.
		to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := net.Dial("tcp", hidden.Address)
			if err != nil {
				near.Close()
				continue
			}
			conns.Store(near, nil)
			go pass(near, far)
			go pass(far, near)
		}
	}()
	n.start(hidden)
	return reset
}

// hang makes the reads of a file hang, until they are freed.
func (n *network) hang(file string) (free func()) {
	aside, fifo := filepath.Join(n.TempDir(), "aside"), filepath.Join(n.TempDir(), "fifo")
	data := must(os.ReadFile(file))
	require.NoError(n, os.Link(file, aside))
	require.NoError(n, syscall.Mkfifo(fifo, 0o600))
	pipe := must(os.OpenFile(fifo, os.O_RDWR, 0))
	require.NoError(n, os.Rename(fifo, file)) // A node that missed the file for a moment would copy it again.
	n.Cleanup(func() { pipe.Close() })
	return func() {
		require.NoError(n, os.Rename(aside, file))
		must(pipe.Write(data))
		require.NoError(n, pipe.Close())
	}
}

// replaceSlowly requires that members change only once the new node has been able to read the file, whatever happens meanwhile.
func (n *network) replaceSlowly(pattern string, meanwhile func(), check func(added raft.Member)) {
	var frees []func()
	for _, file := range must(filepath.Glob(n.path(pattern))) {
		frees = append(frees, n.hang(file))
	}
	require.Len(n, frees, len(n.members))
	added, old, addresses := n.newMember("ledger-3"), n.members[len(n.members)-1], slices.Clone(n.public.Ledgers[:len(n.members)])
	both := &identity.Network{Key: n.public.Key, PlaylistGroups: n.public.PlaylistGroups, Engine: n.public.Engine, Ledgers: append(addresses, added.Address)}
	n.public = both
	require.NoError(n, both.Save(n.path("network.json")))
	n.admin = n.party(proof.RoleAdmin)
	n.launch(added)
	// On a busy machine, the time can run out at an earlier step.
	refused := func(why string, args ...string) {
		n.until(func() bool {
			status, said := n.try(append(args, "--timeout=2s")...)
			require.NotZero(n, status, said)
			return strings.Contains(said, why)
		})
	}
	refused("ledger-3 is a member, but is still catching up", "add", added.Name, added.Address)
	n.until(func() bool {
		return must(n.admin.Node(added.Address).GetNode(n.ctx, &pb.GetNodeRequest{})).CopyingDisputes
	})
	meanwhile()
	refused("ledger-3 is a member, but is still catching up", "add", added.Name, added.Address)
	refused("is still copying", "remove", old.Name)
	require.Len(n, must(n.admin.ListMembers(n.ctx, &pb.ListMembersRequest{})).Members, len(n.members)+1)

	for _, free := range frees {
		free()
	}
	n.run("add", added.Name, added.Address, "--timeout=5m")
	check(added)
	n.run("remove", old.Name, "--timeout=5m")
}

func TestMembersChangeOnlyOnceDisputesAreCopied(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	statement := &proof.Source{Channel: "news", Hash: proof.Sum([]byte("source")), DurationMs: 2000}
	receipt := &proof.Receipt{Job: proof.Job{Channel: "news", Source: proof.Digest(n.public.Key, statement)}, Output: proof.Sum([]byte("wrong")), Worker: n.worker.Key()}
	n.worker.Sign(n.public.Key, receipt)
	dispute := &pb.Dispute{
		Receipt:  canon.Marshal(receipt),
		Evidence: &pb.Evidence{SourceStatement: canon.Marshal(statement), Source: []byte("source"), WorkerOutput: []byte("wrong")},
	}
	for _, m := range n.members {
		must(n.gateway.DisputeStores()(m.Address).FileDispute(n.ctx, dispute))
	}
	n.replaceSlowly("*/disputes/*.evidence.v1", func() {}, func(added raft.Member) {
		got := must(n.referee.DisputeStores()(added.Address).GetDispute(n.ctx, &pb.GetDisputeRequest{Receipt: dispute.Receipt}))
		require.Equal(t, "wrong", string(got.Evidence.WorkerOutput))
	})
}

func TestMembersChangeOnlyOnceTheEvidenceOfConvictionsIsCopied(t *testing.T) {
	t.Parallel()
	n := newLoneNetwork(t)
	reset := n.behindRelay()
	c, evidence := n.convictOf(1, []byte("source"))
	evidence.WorkerOutput = []byte("wrong")
	n.until(func() bool { return second(n.referee.Node(n.members[0].Address).KeepEvidence(n.ctx, evidence)) == nil })
	n.replaceSlowly("*/evidence/*.source.v1", reset, func(added raft.Member) {
		require.Equal(t, "source", string(must(n.admin.Node(added.Address).GetEvidence(n.ctx, &pb.GetEvidenceRequest{Conviction: c.Id})).Source))
	})
}

func TestAnEmptyNodeServesThoughAPeersDiskHangs(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	hung, emptied := n.members[0], n.members[2]
	c, evidence := n.convictOf(1, []byte("source")) // No node has the worker's output, so every peer is asked.
	for _, m := range n.members {
		n.until(func() bool { return second(n.referee.Node(m.Address).KeepEvidence(n.ctx, evidence)) == nil })
	}
	n.stops[emptied.Name]()
	require.NoError(t, os.RemoveAll(n.path(emptied.Name)))
	n.hang(must(filepath.Glob(n.path(hung.Name + "/evidence/*.source.v1")))[0])
	n.start(emptied)
	require.Equal(t, "source", string(must(n.admin.Node(emptied.Address).GetEvidence(n.ctx, &pb.GetEvidenceRequest{Conviction: c.Id})).Source))
}
