package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

type usage struct{ Seconds, Price float64 }

func (n *network) firstUsage(channel string) (u usage) {
	eventually(n.t, "some usage", func() bool {
		n.tombola("channel", "usage", channel, "--json").into(&u)
		return u.Seconds > 0
	})
	return u
}

func TestAPublisherCannotHideVideoFromItsUsage(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	g := n.Gateways[0]

	halving := n.broadcaster("halving", g)
	s := halving.next()
	s.DurationMs = 1000
	halving.sender.Sign(&s.Source, s.data)
	n.requireListed(halving.push(s))
	require.InDelta(t, 2, n.firstUsage("halving").Seconds, 0.001, "it signs 2 s as 1 s")

	unfinished := n.lowLatencyBroadcaster("unfinished", g)
	unfinished.showTwoParts()
	_, err := unfinished.sender.Start(bounded(t))
	require.NoError(t, err)
	shown := n.firstUsage("unfinished")
	require.InDelta(t, 0.666, shown.Seconds, 0.001, "it shows parts, and never ends their segment")
	require.Positive(t, shown.Price)
}
