package ledger_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func (n *network) approve(engine string) string {
	return must(n.admin.ApproveEngine(n.ctx, &pb.ApproveEngineRequest{Id: engine})).Id
}

// evidence has the worker and a judge disagree about a job.
func (n *network) evidence(judge *identity.Identity, job proof.Job) *pb.ConvictRequest {
	receipt := func(signer *proof.Signer, output byte) []byte {
		r := &proof.Receipt{Job: job, Output: proof.Hash{output}, Worker: signer.Key()}
		signer.Sign(n.public.Key, r)
		return canon.Marshal(r)
	}
	return &pb.ConvictRequest{
		Receipt: receipt(n.worker.Signer, 'w'), Verdict: receipt(judge.Signer, 'r'), RefereeCertificate: canon.Marshal(judge.Certificate),
	}
}

func TestAGatewayFilesTheVerdictOfARefereeThatIsNotRevoked(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	job := proof.Job{Channel: "news", Engine: n.approve("engine")}
	uncertified, own, borrowed := n.evidence(n.referee.Identity, job), n.evidence(n.gateway.Identity, job), n.evidence(n.gateway.Identity, job)
	uncertified.RefereeCertificate, own.RefereeCertificate, borrowed.RefereeCertificate = nil, nil, canon.Marshal(n.referee.Certificate)
	for name, request := range map[string]*pb.ConvictRequest{
		"no certificate":            uncertified,
		"its own verdict":           own,
		"a referee's certificate":   borrowed,
		"a gateway's certificate":   n.evidence(n.gateway.Identity, job),
		"another network's referee": n.evidence(identity.Issue(proof.NewSigner(), proof.RoleReferee, "referee"), job),
	} {
		require.Equal(t, connect.CodeInvalidArgument, code(n.gateway.Convict(n.ctx, request)), name)
	}
	must(n.admin.Revoke(n.ctx, &pb.Holder{Role: "referee", Name: "stolen"}))
	stolen := identity.Issue(n.secret.Signer, proof.RoleReferee, "stolen")
	require.Equal(t, connect.CodePermissionDenied, code(n.gateway.Convict(n.ctx, n.evidence(stolen, job))))
	require.Equal(t, "referee", must(n.gateway.Convict(n.ctx, n.evidence(n.referee.Identity, job))).Referee)
}

func TestOverturnedEvidenceConvictsNoMoreWhoeverJudgesIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	job := proof.Job{Channel: "news", Engine: n.approve("engine"), Profile: proof.DefaultLadder()[0]}
	conviction := must(n.referee.Convict(n.ctx, n.evidence(n.referee.Identity, job)))
	require.True(t, must(n.admin.Overturn(n.ctx, &pb.OverturnRequest{Id: conviction.Id})).Overturned)

	slow := identity.Issue(n.secret.Signer, proof.RoleReferee, "slow")
	for _, job.Profile = range proof.DefaultLadder() {
		require.Equal(t, connect.CodeFailedPrecondition, code(n.gateway.Convict(n.ctx, n.evidence(slow, job))))
	}
	job.Position++
	require.Positive(t, must(n.gateway.Convict(n.ctx, n.evidence(slow, job))).Held, "another segment")
}

func TestAConvictionNeedsOneEngineThatWasApproved(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	on := func(engine string) *pb.ConvictRequest {
		return n.evidence(n.referee.Identity, proof.Job{Engine: engine})
	}
	mixed := on(n.approve("old"))
	mixed.Verdict = on(n.approve("new")).Verdict
	require.Equal(t, connect.CodeInvalidArgument, code(n.referee.Convict(n.ctx, mixed)))
	for _, engine := range []string{"", "builtin", "never-approved"} {
		require.Equal(t, connect.CodeFailedPrecondition, code(n.referee.Convict(n.ctx, on(engine))), engine)
	}
	must(n.admin.RetireEngine(n.ctx, &pb.RetireEngineRequest{Id: "old"}))
	require.Positive(t, must(n.referee.Convict(n.ctx, on("old"))).Held, "a job that was in flight at the retirement")
}

func TestARepeatedVerdictIsAnsweredWithoutACommitAndGatewaysHearOfTheConviction(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	job := proof.Job{Channel: "news", Engine: n.approve("engine")}
	version := must(n.gateway.Sync(n.ctx, &pb.SyncRequest{})).Version
	conviction := must(n.referee.Convict(n.ctx, n.evidence(n.referee.Identity, job)))
	heard := must(n.gateway.Sync(n.ctx, &pb.SyncRequest{Version: version})).Convictions
	require.Len(t, heard, 1)
	require.Equal(t, conviction.Receipt, heard[0].Receipt)

	// Without a verdict, a request can succeed only if nothing is verified or committed.
	repeated := n.evidence(n.referee.Identity, job)
	repeated.Verdict = nil
	require.Equal(t, conviction.Id, must(n.gateway.Convict(n.ctx, repeated)).Id)
	job.Position++
	another := n.evidence(n.referee.Identity, job)
	another.Verdict = nil
	require.Equal(t, connect.CodeInvalidArgument, code(n.gateway.Convict(n.ctx, another)), "another segment")
	must(n.admin.Overturn(n.ctx, &pb.OverturnRequest{Id: conviction.Id}))
	require.Equal(t, connect.CodeInvalidArgument, code(n.gateway.Convict(n.ctx, repeated)), "after the overturn")
}
