package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFaultCanHitASiteOrTakeItsNodesInTurn(t *testing.T) {
	p, err := load("smoke.yaml", "network.gateways=4", "workers.normal.count=4",
		"sites={east: {on: [ledger-1], share: 0.5}, west: {share: 0.25}}",
		"faults={east: {do: [pause], on: [sites.east], at_s: 1}, west: {do: [stop], on: [sites.west], at_s: 10, for_s: 1, in_turn_s: 3}}")
	require.NoError(t, err)
	require.False(t, p.NeedsPackets(), "several hosts can run it")
	require.Len(t, p.Faults, 3)
	require.Equal(t, []string{"ledger-1", "gateway-1", "gateway-3", "worker-1", "worker-3", "referee-1"}, p.Faults[0].Nodes)
	for i, node := range []string{"gateway-2", "worker-2"} {
		require.Equal(t, []string{node}, p.Faults[1+i].Nodes)
		require.Equal(t, time.Duration(10+3*i)*time.Second, p.Faults[1+i].At)
	}
}

func TestASitesNodesAreDealtAmongItsZonesByRole(t *testing.T) {
	p, err := load("smoke.yaml", "network.gateways=4",
		"sites={east: {on: [ledger-1, gateway-1, gateway-2, gateway-3], zones: 2, round_trip_ms: 1}, west: {on: [gateway-4], zones: 1, region: far, round_trip_ms: 1}}")
	require.NoError(t, err)
	for node, want := range map[string]string{
		"ledger-1": "east/east-1", "gateway-1": "east/east-1", "gateway-2": "east/east-2", "gateway-3": "east/east-1", "gateway-4": "far/west-1", "ledger-2": "",
	} {
		require.Equal(t, want, p.LocationOf(node).String(), node)
	}
}
