package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/zones"
)

func TestStatusShowsEveryKindOfNodesZoneAndWarnsOfACrowdedOne(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 3, Workers: 1, Ingests: 1, Recorders: 1, Customize: func(node *cluster.Node) {
		node.Env = append(node.Env, "TOMBOLA_REGION=East", fmt.Sprint("TOMBOLA_ZONE=", []string{"a", "b", "c"}[node.Index]))
	}})
	require.NoError(t, cluster.Start(bounded(t), n.Ingests[0], n.Recorders[0]))
	first := status.Zone{
		Location: zones.Location{Region: "east", Zone: "a"},
		Ledgers:  []string{"ledger-1"}, Gateways: []string{"gateway-1"}, Ingests: []string{"ingest-1"}, Recorders: []string{"recorder-1"},
	}
	var s status.Summary
	eventually(t, "all nodes to be heard", func() bool {
		s = n.status()
		return len(s.Zones) == 3 && len(s.Zones[0].Ingests)+len(s.Zones[0].Recorders) == 2 && len(s.Zones[0].Gateways) == 1
	})
	require.Equal(t, first, s.Zones[0])

	var warnings []string
	for _, a := range s.Alerts {
		if strings.Contains(a.What, "zone") {
			warnings = append(warnings, a.What)
		}
	}
	slices.Sort(warnings)
	require.Equal(t, []string{"The zone east/a has 1 of the 1 ingest processes.", "The zone east/a has 1 of the 1 recorders."}, warnings)
	require.Contains(t, n.tombola("status").ok(), "east/c")
}
