package network

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab/scenario"
)

func TestALocalAudienceIsNearEveryGatewayAndItsBytesCrossNoSites(t *testing.T) {
	gatewayIn := func(site string) *station {
		return &station{Link: scenario.Link{Site: site, SiteRoundTrip: 70 * ms}, role: "gateway"}
	}
	east, west, audience := gatewayIn("east"), gatewayIn("west"), &station{role: "audience", everywhere: true}
	require.Equal(t, 35*ms, east.delayTo(west))
	require.Zero(t, audience.delayTo(west))
	require.Zero(t, east.delayTo(audience))

	counted := flows{}
	counted.add(audience, east, true, 100)
	counted.add(audience, west, true, 20)
	counted.add(east, west, false, 3)
	require.Equal(t, "from\tto\tdialled\tbetween_sites\tbytes\naudience\tgateway\ttrue\tfalse\t120\ngateway\tgateway\tfalse\ttrue\t3\n", string(counted.table()))
}
