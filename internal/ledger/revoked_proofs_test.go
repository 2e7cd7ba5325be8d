package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/proof"
)

func TestWhatAGatewaySignsLongAfterItsRevocationDoesNotVerify(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "the revoked gateway's proof verified") {
		return
	}
	n := newNetwork(t)
	started := must(n.gateway.StartRun(n.ctx, &pb.StartRunRequest{Run: bytesOf(n.incarnation.Key()), LinkAddress: "gateway.invalid:1", Url: "http://gateway.invalid"}))
	must(n.admin.Revoke(n.ctx, &pb.Holder{Role: "gateway", Name: "gateway"}))

	thief := prooftest.Signers{Network: n.secret.Signer, Broadcaster: n.owner.Signer, Gateway: n.incarnation, Worker: proof.NewSigner(), Version: 2}
	p := thief.Prove("news", 0, true, []byte("forged"))
	n.signed(started.Certificate, &p.Gateway)
	p.Source.Time = uint64(time.Now().AddDate(1, 0, 0).UnixMilli())
	thief.Gateway.Sign(n.public.Key, &p.Source)
	p.Receipts[0].Job.Source = proof.Digest(n.public.Key, &p.Source)
	thief.Worker.Sign(n.public.Key, &p.Receipts[0])
	thief.Seal(p)
	require.Error(t, p.Verify(n.public.Key, proof.Segment{Channel: "news", Rendition: proof.DefaultLadder()[0].Name, Hash: proof.Sum([]byte("forged"))}), "the revoked gateway's proof verified")
}
