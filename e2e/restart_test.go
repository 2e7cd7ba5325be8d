package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

func TestEveryGatewayRestartsInTurnAndNothingIsLost(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"drained", "killed"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{Gateways: 3})
			var broadcasters []*broadcaster
			var viewers []*viewer
			var stops []func()
			for i := range n.Gateways {
				b := n.broadcaster(fmt.Sprint("channel-", i), slices.Concat(n.Gateways[i:], n.Gateways[:i])...)
				v := n.viewer(b.channel)
				stops = append(stops, b.stream(), v.alternate(n.Gateways, v.play))
				broadcasters, viewers = append(broadcasters, b), append(viewers, v)
			}
			broadcasters[0].awaitListed(3)

			for _, g := range slices.Repeat(n.Gateways, 3) {
				if how == "killed" {
					// One gateway dies at a time: the others get two seconds to replace its copies.
					broadcasters[0].awaitListed(5)
					g.Kill()
				}
				require.NoError(t, g.Restart(bounded(t)))
			}
			broadcasters[0].awaitListed(3)
			for _, stop := range stops {
				stop()
			}
			for i, b := range broadcasters {
				b.requireAllListed()
				viewers[i].confirm(b.answers()...)
			}
		})
	}
}

func TestWholeClusterRestartsAndPositionsNeverGoBack(t *testing.T) {
	t.Parallel()
	// Gateways keep nothing on disk, so what was listed before cannot be fetched until it leaves the window.
	n := startNetwork(t, cluster.Spec{Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: {"window": "8s"}}})
	b, v := n.broadcaster("phoenix", n.Gateways...), n.viewer("phoenix")
	stop := b.stream()
	v.alternate(n.Gateways, nil)
	b.awaitListed(3)

	crash := func() { together(n.Nodes(), func(node *cluster.Node) bool { node.Kill(); return true }) }
	for _, halt := range []func(){crash, func() { require.NoError(t, n.Stop(bounded(t))) }, crash} {
		halt()
		require.NoError(t, cluster.Start(bounded(t), n.Nodes()...))
		b.awaitListed(3)
	}
	stop()
	crash()
	require.NoError(t, cluster.Start(bounded(t), n.Nodes()...))

	successor := n.broadcasterOf(b.account, n.Gateways...)
	require.Greater(t, successor.broadcast.Number, b.broadcast.Number)
	require.Equal(t, b.broadcast.Next, successor.broadcast.Next)
	first := successor.push(successor.next())
	require.Equal(t, push.Listed, first.outcome, "%s", first)
	v.await(n.Gateways[1], "240p", first.Position+1)

	history := v.history()
	v.play(history[place{"240p", first.Position}])
	for _, s := range b.answers() {
		if e, seen := history[place{"240p", s.Position}]; seen && s.outcome == push.Listed {
			require.False(t, e.gap, "%s", s)
		}
	}
}
