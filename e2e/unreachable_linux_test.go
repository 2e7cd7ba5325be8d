package e2e

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

func TestALeaderThatNoGatewayReachesHandsOn(t *testing.T) {
	t.Parallel()
	r := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool { return !offers(hello, "tombola-replica/") }}
	n := startNetwork(t, cluster.Spec{Customize: func(node *cluster.Node) {
		if node.Name == "ledger-1" {
			r.front(node)
		}
	}})
	eventually(t, "the first member to lead", func() bool { return n.moneyLeader() == "ledger-1" })
	b := n.broadcaster("unreached", n.Gateways...)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)

	r.cut.Store(true)
	eventually(t, "a listing while only its peers reach the first member", func() bool { return b.push(b.next()).outcome == push.Listed })
	r.cut.Store(false)
	eventually(t, "the first member to lead again", func() bool { return n.moneyLeader() == "ledger-1" })
}
