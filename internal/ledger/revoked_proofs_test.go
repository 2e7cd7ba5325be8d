package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
	"github.com/tombola-live/tombola/proof"
)

func TestWhatAGatewaySignsLongAfterItsRevocationDoesNotVerify(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	run := bytesOf(n.incarnation.Key())
	started := must(n.gateway.StartRun(n.ctx, &pb.StartRunRequest{Run: run, LinkAddress: "gateway.invalid:1", Url: "http://gateway.invalid"}))
	renewed := must(n.gateway.RenewRun(n.ctx, &pb.RenewRunRequest{Run: run}))
	require.ErrorContains(t, second(n.gateway.RenewRun(n.ctx, &pb.RenewRunRequest{Run: bytesOf(proof.NewSigner().Key())})), "is not a run of gateway")
	must(n.admin.Revoke(n.ctx, &pb.Holder{Role: "gateway", Name: "gateway"}))
	require.ErrorContains(t, second(n.gateway.RenewRun(n.ctx, &pb.RenewRunRequest{Run: run})), "revoked")

	thief := prooftest.Signers{Network: n.secret.Signer, Broadcaster: n.owner.Signer, Gateway: n.incarnation, Worker: proof.NewSigner(), Version: 2}
	now := time.Now()
	for _, certificate := range [][]byte{started.Certificate, renewed.Certificate} {
		// The thief signs whatever date suits it.
		for _, date := range []time.Time{now, now.AddDate(0, 0, 8), now.AddDate(1, 0, 0)} {
			p := thief.Prove("news", 0, true, []byte("forged"))
			n.signed(certificate, &p.Gateway)
			p.Source.Time = uint64(date.UnixMilli())
			thief.Gateway.Sign(n.public.Key, &p.Source)
			p.Receipts[0].Job.Source = proof.Digest(n.public.Key, &p.Source)
			thief.Worker.Sign(n.public.Key, &p.Receipts[0])
			thief.Seal(p)
			verifyAt := func(liveAt time.Time) error {
				return p.Verify(n.public.Key, proof.Segment{Channel: "news", Rendition: proof.DefaultLadder()[0].Name, Hash: proof.Sum([]byte("forged")), LiveAt: liveAt})
			}
			require.NoError(t, verifyAt(now.AddDate(0, 0, 6)), "a viewer's clock may be days ahead")
			require.ErrorContains(t, verifyAt(now.AddDate(0, 0, 8)), "certificate expired", "the revoked gateway's proof verified")
		}
	}
}
