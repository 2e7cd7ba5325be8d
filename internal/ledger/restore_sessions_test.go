package ledger_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

func TestARecordedConnectionOrStartIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	atNewGateway := func(call func(*playlink.Client) error) (err error) {
		ctx, cancel := context.WithCancel(n.ctx)
		defer cancel()
		gateway := playlink.NewClient(n.public, n.gateway.Identity)
		go func() { _ = gateway.Run(ctx) }()
		n.until(func() bool {
			err = call(gateway)
			return !errors.Is(err, playlink.ErrUnavailable)
		})
		return err
	}
	shake := func(connection uint64) error {
		return atNewGateway(func(g *playlink.Client) error { return g.Handshake(n.ctx, "news", 1, connection) })
	}
	push := func(nonce byte) error {
		start := playlink.Start{Nonce: [16]byte{nonce}, Session: uint64(nonce), Ladder: proof.DefaultLadder()}
		return atNewGateway(func(g *playlink.Client) error { return second(g.Start(n.ctx, "news", start)) })
	}
	require.NoError(t, errors.Join(shake(7), push(2), push(3)))
	n.stopAll()
	n.restore(n.replay("ledger-?"), ".lost")

	require.Equal(t, []bool{true, true}, []bool{errors.Is(shake(8), playlist.ErrReplayed), errors.Is(push(2), playlist.ErrReplayed)})
	require.NoError(t, shake(7), "the connection itself may have outlasted the ledger, at an ingest process")
	require.NoError(t, push(4))
}
