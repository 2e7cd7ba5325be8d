package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/proof"
)

// A sender gives a refused segment's position to the next, and cannot know that a gateway leased it and died.
func TestASegmentIsNotLostInTheGapOfTheOneThatItReplaces(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	dead := n.Gateways[0]
	b := n.broadcaster("reuses", n.Gateways[1])
	first := b.arriving(streamedBytes)
	first.sendBy(b.via(dead))
	eventually(t, "the lease", func() bool { return n.attempts(dead, "first") > 0 })
	dead.Kill()
	n.viewer("reuses").await(n.Gateways[1], proof.DefaultLadder()[0].Name, first.Position+1)

	replacement := func(position proof.Position) *arrival {
		a := b.arriving(streamedBytes)
		a.Position, a.Discontinuity = position, true
		b.sender.Sign(&a.Source, a.data)
		return a
	}
	require.ErrorIs(t, replacement(first.Position).pushTo(t, b.sender).err, playview.ErrConflict, "whole")
	require.ErrorIs(t, (<-replacement(first.Position).sendBy(b.sender)).err, playview.ErrConflict, "at its first frame")
	require.Equal(t, push.Listed, replacement(first.Position+1).pushTo(t, b.sender).outcome)
}
