package e2e

import (
	"testing"
	"time"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestUploadsThatACutOffGatewayRefusedAreListedOrGapsBeforeItIsBack(t *testing.T) {
	t.Parallel()
	n, relay := startWithCuttableGateway(t, "tombola-playlist/")
	cutOff, c := n.Gateways[0], n.createChannel("upload")
	require.NoError(t, uploadClip(bounded(t), cutOff, c.StreamKey, 0))

	relay.cut.Store(true)
	require.ErrorContains(t, uploadClip(bounded(t), cutOff, c.StreamKey, 1), "connect to another gateway", "an upload in flight")
	require.ErrorContains(t, uploadClip(bounded(t), cutOff, c.StreamKey, 2), "connect to another gateway", "an upload that is refused at once")

	media := awaitPlaylist(t, n.Gateways[1].PlaylistURL(c.Name), "240p", "a position for each upload", func(m *m3u8.Media) bool { return len(m.Segments) >= 3 })
	require.Len(t, media.Segments, 3)
}

func TestAnUploadThatAGatewayWithoutPeersRefusesIsAGapInTime(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 3})
	alone, c := n.Gateways[0], n.createChannel("upload")
	require.NoError(t, uploadClip(bounded(t), alone, c.StreamKey, 0))

	for _, peer := range n.Gateways[1:] {
		peer.Pause()
		defer peer.Resume()
	}
	require.ErrorContains(t, uploadClip(bounded(t), alone, c.StreamKey, 1), "connect to another gateway", "an upload in flight")
	require.ErrorContains(t, uploadClip(bounded(t), alone, c.StreamKey, 2), "connect to another gateway", "an upload that is refused at once")
	time.Sleep(deadlines.Gap + time.Second)

	entries, err := n.viewer("upload").read(alone, "240p")
	require.NoError(t, err)
	require.Len(t, entries, 3, "a refused upload is neither listed nor a gap")
}
