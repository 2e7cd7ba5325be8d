package ledger_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// atNewGateway makes a call with no memory of earlier ones.
func (n *network) atNewGateway(call func(*playlink.Client) error) (err error) {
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

func TestARecordedConnectionOrStartIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	shake := func(connection uint64) error {
		return n.atNewGateway(func(g *playlink.Client) error { return g.Handshake(n.ctx, "news", 1, connection) })
	}
	push := func(nonce byte) error {
		start := playlink.Start{Nonce: [16]byte{nonce}, Session: uint64(nonce), Ladder: proof.DefaultLadder()}
		return n.atNewGateway(func(g *playlink.Client) error { return second(g.Start(n.ctx, "news", start)) })
	}
	require.NoError(t, errors.Join(shake(7), push(2), push(3)))
	n.stopAll()
	n.restore(n.replay("ledger-?"), ".lost")

	require.ErrorIs(t, shake(8), playview.ErrReplayed)
	require.ErrorIs(t, push(2), playview.ErrFenced, "its nonce is known, as it was before the restore")
	underAnotherNonce := playlink.Start{Nonce: [16]byte{9}, Session: 2, Ladder: proof.DefaultLadder()}
	require.ErrorIs(t, n.atNewGateway(func(g *playlink.Client) error { return second(g.Start(n.ctx, "news", underAnotherNonce)) }), playview.ErrReplayed)
	require.NoError(t, shake(7), "the connection itself may have outlasted the ledger, at an ingest process")
	require.NoError(t, push(4))
}

// Nothing that is left tells the first replay from a new connection.
func TestARecordedConnectionThatNoArchiveHasIsTakenOnlyOnceAfterARestore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	must(n.owner.CreateChannel(n.ctx, &pb.CreateChannelRequest{Name: "news", Account: "acme", StreamKeyHash: make([]byte, 32)}))
	shake := func(connection uint64) error {
		return n.atNewGateway(func(g *playlink.Client) error { return g.Handshake(n.ctx, "news", 1, connection) })
	}
	n.stopAll()
	backup := n.replay("ledger-?")
	n.start(n.members...)
	require.NoError(t, shake(7))
	n.restore(backup, ".lost")
	require.NoError(t, shake(8))
	require.ErrorIs(t, shake(9), playview.ErrReplayed)
	n.stopAll()
	n.restore(n.replay("ledger-?"), ".lost-again")
	require.ErrorIs(t, shake(10), playview.ErrReplayed)
}
