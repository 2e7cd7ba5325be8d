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
	time.Sleep(time.Second) // It has found its workers silent, but does not yet refuse segments. If that is not so, the test only proves less.
	s := b.push(b.next())
	require.True(t, s.outcome == push.Listed || n.attempts(n.Gateways[0], "first") > 0, "%s", s)
}
