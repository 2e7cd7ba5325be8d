package e2e

import (
	"slices"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// startWithLastGateway has the first of three gateways list a segment of "news". It returns a way to ask it for that, and the nodes that it will outlive.
func startWithLastGateway(t *testing.T) (n *network, fetch func() error, others []*cluster.Node) {
	n = startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	last := n.Gateways[0]
	b, v := n.broadcaster("news", last), n.viewer("news")
	require.Equal(t, push.Listed, b.push(b.next()).outcome)
	segment := v.await(last, "240p", 1)[0].uri
	return n, func() error {
		_, err := v.get(last, segment)
		return err
	}, slices.Concat(n.Ledgers, n.Gateways[1:])
}

func TestTheLastLivingGatewayServesItsPublicSegmentsInAnOutage(t *testing.T) {
	t.Parallel()
	_, fetch, others := startWithLastGateway(t)
	for _, node := range others {
		node.Kill()
	}
	time.Sleep(2 * registry.MaxAge)
	require.NoError(t, fetch(), "it takes the others' deaths for being cut off")
}

// So it is when machines lose their power.
func TestTheLastLivingGatewayServesItsPublicSegmentsThoughTheLedgerFellSilent(t *testing.T) {
	t.Parallel()
	const symptom = "it takes the others' silence for being cut off"
	if knownbug.Fails(t, symptom) {
		return
	}
	_, fetch, others := startWithLastGateway(t)
	for _, node := range others {
		node.Pause()
		defer node.Resume()
	}
	time.Sleep(2 * registry.MaxAge)
	require.NoError(t, fetch(), symptom)
}

func TestTheLastLivingGatewayServesNothingThatWasDeletedWhileItSlept(t *testing.T) {
	t.Parallel()
	n, fetch, others := startWithLastGateway(t)
	n.Gateways[0].Pause()
	_, err := n.Admin.UpdateChannel(bounded(t), &tombolav1.UpdateChannelRequest{Name: "news", Delete: true})
	require.NoError(t, err)
	for _, node := range others {
		node.Kill()
	}
	n.Gateways[0].Resume()
	for woke := time.Now(); time.Since(woke) < registry.MaxAge; time.Sleep(100 * time.Millisecond) {
		require.ErrorContains(t, fetch(), "503")
	}
}

func TestGatewaysThatAreKilledWithTheLedgerCostTheOthersNoEncoder(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 4})
	c, g := n.createChannel("kept"), n.Gateways[0]
	encoder := encodeClip(t, g.RTMPURL(c.StreamKey))
	awaitPlaylist(t, g.PlaylistURL(c.Name), "240p", "a first segment", func(*m3u8.Media) bool { return true })
	for _, node := range slices.Concat(n.Gateways[2:], n.Ledgers[:2]) {
		node.Kill()
	}
	time.Sleep(2 * registry.MaxAge)
	require.Nil(t, encoder.State(), "the encoder was dropped")
	require.NoError(t, g.Ready(t.Context()))
}

func TestTheLastLivingGatewayServesNothingThatAReturnedLedgerDeletedWhileItSlept(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	status := n.listedSegment()
	for _, node := range slices.Concat(n.Ledgers, n.Gateways[1:]) {
		node.Kill()
	}
	time.Sleep(registry.MaxAge)
	require.Equal(t, "200", status())
	n.Gateways[0].Pause()
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	_, err := n.Admin.UpdateChannel(bounded(t), &tombolav1.UpdateChannelRequest{Name: "news", Delete: true})
	require.NoError(t, err)
	n.Ledgers[0].Kill()
	n.Gateways[0].Resume()
	require.Equal(t, "503", status())
}
