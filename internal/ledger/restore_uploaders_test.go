package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

func TestAnEndedUploaderIsRememberedAfterARestore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	file := playlist.UploadFile{Sender: 7, Number: 20, Hash: 1, Begin: 100, End: 90_100}
	require.NoError(t, n.atNewGateway(func(g *playlink.Client) error {
		uploads, err := g.ClaimUploads(n.ctx, "news", playlist.UploadClaim{Gateway: "gateway-1"})
		if err != nil {
			return err
		}
		b, err := g.Start(n.ctx, "news", playlink.Start{Nonce: [16]byte{1}, Ladder: proof.DefaultLadder(), UploadEpoch: uploads.Epoch})
		if err != nil {
			return err
		}
		header := &proof.Header{Channel: "news", Broadcast: b.Number, Position: b.Next, NominalMs: 2000}
		return g.ReportGap(n.ctx, header, &playlist.UploadPart{Epoch: uploads.Epoch, Serial: 1, File: file, Last: true}, time.Now())
	}))
	must(n.owner.UpdateChannel(n.ctx, &pb.UpdateChannelRequest{Name: "news", End: true}))
	n.stopAll()
	n.restore(n.replay("ledger-?"), ".lost")

	var uploads *playlist.Uploads
	require.NoError(t, n.atNewGateway(func(g *playlink.Client) (err error) {
		uploads, err = g.ClaimUploads(n.ctx, "news", playlist.UploadClaim{})
		return err
	}))
	require.Empty(t, uploads.Records, "the backup is from before the broadcast")
	require.Len(t, uploads.EndedUploaders, 1)
	require.Equal(t, file, uploads.EndedUploaders[0].File)
	require.InDelta(t, time.Now().UnixMilli(), uploads.EndedUploaders[0].UnixMs, float64(10*time.Minute.Milliseconds()))
}
