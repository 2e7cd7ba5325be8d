package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACutHasTwoSides(t *testing.T) {
	p, err := load("smoke.yaml", "workers.far.count=2",
		"faults.a={do: [cut], on: [workers.far], from: [gateway-1, audience], direction: in}",
		"faults.b={do: [cut], on: [ledger-2], from: [all-ledger], at_s: 1}",
		"faults.c={do: [cut], on: [gateway-1], from: [gateway], at_s: 2}")
	require.NoError(t, err)
	var got [][]any
	for _, f := range p.Faults {
		got = append(got, []any{f.Nodes, f.From, f.Direction})
	}
	require.Equal(t, [][]any{
		{[]string{"worker-1", "worker-2"}, []string{"gateway-1", "audience"}, In},
		{[]string{"ledger-2"}, []string{"ledger-1", "ledger-3"}, Both},
		{[]string{"gateway-1"}, []string{"gateway-2"}, Both},
	}, got)
}

func TestCoresAreForEachNodeOrShared(t *testing.T) {
	p, err := load("smoke.yaml", "cpus.a={on: [all-gateway], cores: 2}", "cpus.b={on: [ledger-1, all-referee], shared: true}")
	require.NoError(t, err)
	require.Equal(t, []Budget{{Nodes: []string{"gateway-1"}, Cores: 2}, {Nodes: []string{"gateway-2"}, Cores: 2}, {Nodes: []string{"ledger-1", "referee-1"}, Cores: 1}}, p.Budgets)
}

func TestALinkAddsUpFromWorkersLinksAndSites(t *testing.T) {
	p, err := load("smoke.yaml", "workers.far={count: 1, round_trip_ms: 30}")
	require.NoError(t, err)
	require.False(t, p.NeedsPackets(), "such a scenario needs no root")

	p, err = load("smoke.yaml", "workers.far={count: 1, round_trip_ms: 30}",
		"links.home={on: [workers.far], up_mbit_s: 20, down_mbit_s: 100, round_trip_ms: 10}",
		"sites.west={on: [worker-1, ledger-2], round_trip_ms: 70}")
	require.NoError(t, err)
	require.True(t, p.NeedsPackets())
	const ms = time.Millisecond
	require.Equal(t, map[string]Link{
		"worker-1": {Up: 20e6, Down: 100e6, Queue: 50 * ms, RoundTrip: 40 * ms, Site: "west", SiteRoundTrip: 70 * ms},
		"ledger-2": {Site: "west", SiteRoundTrip: 70 * ms},
	}, p.Links)
}

func TestMistakesAboutMachinesAreNamed(t *testing.T) {
	for override, want := range map[string]string{
		"faults.x.do=[cut]":                                      "cut needs from",
		"faults.x.from=[all-ledger]":                             "cut needs from",
		"faults.x={do: [cut-off], direction: in}":                "only cut takes a direction",
		"faults.x={do: [cut], from: [ledger], direction: up}":    `"up" is not one of`,
		"faults.x={do: [cut], from: [ledger-9]}":                 `"ledger-9" is no node`,
		"faults.x={do: [cut], on: [ledger-1], from: [ledger-1]}": "names no node besides",
		"links.x={on: [gateway-1], up_mbit_s: -1}":               "no rate or round trip below",
		"sites.x.on=[ledger-1]":                                  "sites.x.round_trip_ms must be above 0",
		"cpus.x.cores=2":                                         "cpus.x needs on",
		"cpus.x={on: [gateway-1], cores: 0}":                     "at least 1",
		"cpus.x.on=[money-leader]":                               `"money-leader" is no node`,
		"cpus={x: {on: [gateway-1]}, y: {on: [all-gateway]}}":    "gateway-1 is in both cpus.x and cpus.y",
	} {
		_, err := load("smoke.yaml", override)
		require.ErrorContains(t, err, want, override)
	}
}
