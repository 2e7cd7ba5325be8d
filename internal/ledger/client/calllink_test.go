package client

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/api/tombola/v1/tombolav1connect"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

type countingListener struct {
	net.Listener
	accepted atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.accepted.Add(1)
	return conn, err
}

// agree answers every call, and asks for all evidence that is offered.
func agree(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/proto")
	if r.URL.Path == tombolav1connect.DocketServiceOfferEvidenceProcedure {
		answer, _ := proto.Marshal(&pb.OfferEvidenceResponse{Answers: []pb.OfferEvidenceResponse_Answer{pb.OfferEvidenceResponse_ANSWER_SEND}})
		_, _ = w.Write(answer)
	}
}

func TestAGatewayNeedsASecondConnectionToANodeOnlyForLargeEvidence(t *testing.T) {
	simnet.Test(t, func(t *testing.T) {
		signer, listener := proof.NewSigner(), &countingListener{Listener: simnet.Listen(t)}
		address, ctx := listener.Addr().String(), t.Context()
		port := transport.NewServer(func(identity.Peer) transport.Trust { return transport.Trusted })
		go port.Serve(ctx, listener, identity.Issue(signer, proof.RoleLedger, "ledger").ServerTLS(signer.Key()), http.HandlerFunc(agree)) //nolint:errcheck // It ends with the test.
		c := New(&identity.Network{Key: signer.Key(), Ledgers: []string{address}}, identity.Issue(signer, proof.RoleGateway, "gateway"))
		defer c.Close()
		succeeds := func(_ proto.Message, err error) { t.Helper(); require.NoError(t, err) }

		disputes := c.DisputeStores()(address)
		succeeds(c.Sync(ctx, &pb.SyncRequest{}))
		succeeds(c.AudienceNode(address).ReportAudience(ctx, &pb.ReportAudienceRequest{}))
		succeeds(c.RecordersAt(address).ListRecorders(ctx, &pb.ListRecordersRequest{}))
		succeeds(disputes.OfferEvidence(ctx, &pb.OfferEvidenceRequest{}))
		succeeds(disputes.FileDispute(ctx, &pb.Dispute{}))
		require.EqualValues(t, 1, listener.accepted.Load())

		succeeds(disputes.FileDispute(ctx, &pb.Dispute{Evidence: &pb.Evidence{Source: make([]byte, 2*smallEvidenceBytes)}}))
		require.EqualValues(t, 2, listener.accepted.Load())
	})
}
