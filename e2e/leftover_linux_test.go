package e2e

import (
	"testing"

	m3u8 "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	"github.com/stretchr/testify/require"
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
