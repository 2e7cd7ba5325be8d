package ledger_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	api "github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

// convictOf has the referee convict the worker over these bytes.
func (n *network) convictOf(position proof.Position, source []byte) (*pb.Conviction, *pb.Evidence) {
	statement := &proof.Source{Channel: "news", Position: position, Hash: proof.Sum(source), DurationMs: 2000}
	job := proof.Job{Channel: "news", Position: position, Source: proof.Digest(n.public.Key, statement), Engine: n.approve("engine")}
	receipt := func(signer *proof.Signer, output string) []byte {
		r := &proof.Receipt{Job: job, Output: proof.Sum([]byte(output)), Worker: signer.Key()}
		signer.Sign(n.public.Key, r)
		return canon.Marshal(r)
	}
	c := must(n.referee.Convict(n.ctx, &pb.ConvictRequest{Receipt: receipt(n.worker.Signer, "wrong"), Verdict: receipt(n.referee.Signer, "right")}))
	return c, &pb.Evidence{Conviction: c.Id, SourceStatement: canon.Marshal(statement), Source: source, RefereeOutput: []byte("right")}
}

func TestEvidenceIsKeptWhileItsBondIsHeld(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	c, referees := n.convictOf(1, make([]byte, 5<<20)) // Over the limit of other requests.
	require.NoError(t, n.referee.Deposit(n.ctx, referees))
	leader := n.leader()
	keep := func(e *pb.Evidence) connect.Code {
		round := n.round() // The node may have handed over, and a follower learns of changes later.
		n.until(func() bool {
			node, err := n.admin.Node(leader.Address).GetNode(n.ctx, &pb.GetNodeRequest{})
			return err == nil && node.Round > round+1
		})
		return code(n.gateway.Node(leader.Address).KeepEvidence(n.ctx, e))
	}
	require.Equal(t, connect.CodeInvalidArgument, keep(&pb.Evidence{Conviction: c.Id, WorkerOutput: []byte("framed")}))
	require.Equal(t, connect.CodeInvalidArgument, keep(&pb.Evidence{Conviction: c.Id, SourceStatement: referees.SourceStatement, Source: []byte("other")}))
	require.Zero(t, keep(&pb.Evidence{Conviction: c.Id, WorkerOutput: []byte("wrong")}))

	// The one node with the worker's output has a torn source.
	files := func() []os.DirEntry { return must(os.ReadDir(n.path(leader.Name + "/evidence"))) }
	require.NoError(t, os.Truncate(n.path(leader.Name+"/evidence/"+files()[1].Name()), 100))
	got := must(n.operator.Evidence(n.ctx, n.public.Key, c))
	require.Equal(t, []any{5 << 20, "wrong", "right"}, []any{len(got.Source), string(got.WorkerOutput), string(got.RefereeOutput)})

	must(n.admin.Overturn(n.ctx, &pb.OverturnRequest{Id: c.Id}))
	require.Equal(t, connect.CodeFailedPrecondition, keep(referees))
	_, next := n.convictOf(2, []byte("source"))
	require.Zero(t, keep(next))
	require.Len(t, files(), 2, "only the new conviction's")
}

func TestADepositGoesOnUntilMostNodesHaveTheEvidence(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	c, evidence := n.convictOf(1, []byte("source"))
	var servers []*http.Server
	tried := make(chan struct{}, len(n.members))
	for _, m := range n.members {
		n.stops[m.Name]()
		once := sync.OnceFunc(func() { tried <- struct{}{} })
		server := &http.Server{ // It breaks each call off, as a node that dies does.
			TLSConfig: must(identity.Load(n.config(m).Key)).ServerTLS(n.public.Key),
			Handler:   http.HandlerFunc(func(http.ResponseWriter, *http.Request) { once(); panic(http.ErrAbortHandler) }),
		}
		listener := must(net.Listen("tcp", m.Address))
		go func() { _ = server.ServeTLS(listener, "", "") }()
		servers = append(servers, server)
	}
	deposited := make(chan error)
	go func() { deposited <- n.referee.Deposit(n.ctx, evidence) }()
	for range servers {
		<-tried
	}
	for _, server := range servers {
		require.NoError(t, server.Shutdown(n.ctx))
	}
	n.start(n.members...)
	require.NoError(t, <-deposited)
	require.Equal(t, "source", string(must(n.operator.Evidence(n.ctx, n.public.Key, c)).Source))
}

func TestEvidenceMayTakeLongerToComeThanOtherRequests(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	_, evidence := n.convictOf(1, []byte("source"))
	body, slowly := io.Pipe()
	time.AfterFunc(11*time.Second, func() {
		_, err := slowly.Write(must(proto.Marshal(evidence)))
		slowly.CloseWithError(err)
	})
	transport := &http.Transport{TLSClientConfig: n.referee.ClientTLS(n.public.Key, proof.RoleLedger, "h2"), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+n.leader().Address+api.LedgerServiceKeepEvidenceProcedure, body))
	request.Header.Set("Content-Type", "application/proto")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode, string(must(io.ReadAll(response.Body))))
}

func TestEvidenceOutlastsTheReplacementOfEveryNode(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	c, evidence := n.convictOf(1, []byte("source"))
	evidence.WorkerOutput = []byte("wrong")
	require.NoError(t, n.referee.Deposit(n.ctx, evidence))
	for _, m := range n.members {
		n.stops[m.Name]()
		require.NoError(t, os.RemoveAll(n.path(m.Name)))
		n.start(m)
		n.until(func() bool {
			got, _ := n.operator.Node(m.Address).GetEvidence(n.ctx, &pb.GetEvidenceRequest{Conviction: c.Id})
			return proto.Equal(got, evidence)
		})
	}
}
