package e2e

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestASegmentThatIsNotBoughtLeavesAGatewayThatHasLostItsWorkers(t *testing.T) {
	t.Parallel()
	r := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool { return offers(hello, work.Protocol) }}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			r.front(node)
		}
	}})
	b := n.broadcaster("stranded", n.Gateways...)
	r.cut.Store(true)
	// It does not yet refuse segments then.
	eventually(t, "it to find its workers silent", func() bool {
		return n.metric(n.Gateways[0], "workers")+n.metric(n.Gateways[0], "referees") == 0
	})
	s := b.push(b.next())
	require.Equal(t, push.Listed, s.outcome, "%s", s)
	require.Zero(t, n.attempts(n.Gateways[0], "first"))
}
