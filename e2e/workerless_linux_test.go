package e2e

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

func TestASegmentLeavesAGatewayThatHasLostItsWorkers(t *testing.T) {
	t.Parallel()
	r := &relay{t: t, doomed: func(hello *tls.ClientHelloInfo) bool { return offers(hello, work.Protocol) }}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			r.front(node)
		}
	}})
	b := n.broadcaster("stranded", n.Gateways...)
	a := b.arriving(streamedBytes)
	answer := a.sendBy(b.sender)
	eventually(t, "its jobs", func() bool { return n.attempts(n.Gateways[0], "first") > 0 })
	r.cut.Store(true)
	a.finish()
	s := <-answer
	require.Equal(t, push.Listed, s.outcome, "%s", s)
}
