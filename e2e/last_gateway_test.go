package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/protocol/push"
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

func TestTheSurvivorsOfOneGatewayAndTheLedgerServeTheirPublicSegments(t *testing.T) {
	t.Parallel()
	for gateways, fault := range map[int]func(*cluster.Node){2: (*cluster.Node).Pause, 3: (*cluster.Node).Kill} {
		t.Run(fmt.Sprint(gateways, " gateways"), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: gateways})
			status := n.listedSegment()
			for _, node := range []*cluster.Node{n.Ledgers[0], n.Gateways[1]} {
				fault(node)
				defer node.Kill()
			}
			time.Sleep(registry.MaxAge + time.Second)
			require.Equal(t, "200", status())
		})
	}
}

// It hears the same as one that is cut off while the others confirm a deletion. But it keeps its place in the balancer, and so its encoders.
func TestTheLastOfThreeGatewaysServesNoSegmentInAnOutageAndStaysReady(t *testing.T) {
	t.Parallel()
	n, fetch, others := startWithLastGateway(t)
	for _, node := range others {
		node.Kill()
	}
	time.Sleep(2 * registry.MaxAge)
	require.ErrorContains(t, fetch(), "503")
	require.NoError(t, n.Gateways[0].Ready(t.Context()))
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

func TestAGatewayServesNothingThatAReturnedLedgerDeletedWhileItSlept(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 3})
	status := n.listedSegment()
	n.Ledgers[0].Kill()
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

func TestADeletionIsConfirmedAtOnceAfterMostGatewaysHaveBeenStopped(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 5, Workers: -1})
	n.createChannel("news")
	for _, g := range n.Gateways[1:] {
		require.NoError(t, g.Stop(bounded(t)))
	}
	_, err := n.Admin.UpdateChannel(bounded(t), &tombolav1.UpdateChannelRequest{Name: "news", Delete: true})
	require.NoError(t, err)
}

// A balancer would drop the encoders of one that was not ready.
func TestAnIngestProcessStaysReadyThoughTheLedgerAndMostGatewaysAreKilled(t *testing.T) {
	t.Parallel()
	n := startWithIngest(t, cluster.Spec{Ledgers: 1, Gateways: 3, Ingests: 1})
	n.listedSegment()
	for _, node := range slices.Concat(n.Ledgers, n.Gateways[1:]) {
		node.Kill()
	}
	time.Sleep(3 * registry.MaxAge)
	require.NoError(t, n.Ingests[0].Ready(t.Context()))
}
