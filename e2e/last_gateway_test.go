package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

func TestTheLastLivingGatewayServesItsPublicSegmentsInAnOutage(t *testing.T) {
	t.Parallel()
	const symptom = "it takes the others' deaths for being cut off"
	if knownbug.Fails(t, symptom) {
		return
	}
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	last := n.Gateways[0]
	b, v := n.broadcaster("news", last), n.viewer("news")
	require.Equal(t, push.Listed, b.push(b.next()).outcome)
	segment := v.await(last, "240p", 1)[0].uri
	for _, node := range []*cluster.Node{n.Ledgers[0], n.Gateways[1], n.Gateways[2]} {
		node.Kill()
	}
	time.Sleep(2 * registry.MaxAge)
	_, err := v.get(last, segment)
	require.NoError(t, err, symptom)
}
