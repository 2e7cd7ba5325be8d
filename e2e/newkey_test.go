package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANewKeyStopsABroadcastWhoseGatewayDies(t *testing.T) {
	t.Parallel()
	h, spec := startHooks(t)
	spec.Ledgers, spec.Gateways, spec.Workers = 1, 3, 2
	n := startNetwork(t, spec)
	c := n.createChannel("news")
	require.Equal(t, http.StatusOK, n.pushClip(c.StreamKey))
	n.tombola("channel", "rotate-key", c.Name).ok()
	n.Gateways[0].Kill()
	require.Equal(t, "stopped", h.await("broadcast.ended/news/1")["reason"])
	_, text := httpGet(t, beside(n.Gateways[1].PlaylistURL(c.Name), "240p.m3u8"))
	require.Contains(t, string(text), "#EXT-X-ENDLIST")
}
