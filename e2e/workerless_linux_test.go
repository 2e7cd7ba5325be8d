package e2e

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// cutWorkers starts a broadcast at the first of two gateways, and silently cuts that one from its workers.
func cutWorkers(t *testing.T) (*network, *broadcaster) {
	r := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool { return offers(hello, work.Protocol) }}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			r.front(node)
		}
	}})
	b := n.broadcaster("stranded", n.Gateways...)
	r.cut.Store(true)
	return n, b
}

func TestASegmentThatIsNotBoughtLeavesAGatewayThatHasLostItsWorkers(t *testing.T) {
	t.Parallel()
	n, b := cutWorkers(t)
	time.Sleep(time.Second) // It has found its workers silent, but does not yet refuse segments. If that is not so, the test only proves less.
	s := b.push(b.next())
	if n.attempts(n.Gateways[0], "first") == 0 {
		require.Equal(t, push.Listed, s.outcome, "%s", s)
	} else {
		require.Zero(t, n.attempts(n.Gateways[1], "first"), "it was bought twice")
	}
}

func TestAGatewayThatHasGivenUpOnItsWorkersBuysNothingAndCostsNoSegment(t *testing.T) {
	t.Parallel()
	n, b := cutWorkers(t)
	eventually(t, "it to give up on them", func() bool { return n.metric(n.Gateways[0], "workers")+n.metric(n.Gateways[0], "referees") == 0 })
	s := b.push(b.next())
	require.Equal(t, push.Listed, s.outcome, "%s", s)
	require.Zero(t, n.attempts(n.Gateways[0], "first"))
}
