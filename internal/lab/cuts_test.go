package lab

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/lab/record"
)

func TestACutNamesTheNodesOfItsHosts(t *testing.T) {
	s := &Setup{Hosts: []string{"a", "b", "c"}, Cluster: &cluster.Cluster{
		Gateways: []*cluster.Node{{Name: "gateway-1", Host: "a"}, {Name: "gateway-2", Host: "b"}},
		Workers:  []*cluster.Node{{Name: "worker-1", Host: "c"}},
	}}
	cuts, err := s.Cuts([]string{"a,c@-1.5s..23s", "b@1m..70s"})
	require.NoError(t, err)
	require.Equal(t, []record.Cut{
		{Nodes: []string{"gateway-1", "worker-1"}, Began: -1500 * time.Millisecond, Ended: 23 * time.Second},
		{Nodes: []string{"gateway-2"}, Began: time.Minute, Ended: 70 * time.Second},
	}, cuts)

	for _, text := range []string{"", "a", "a@1s", "a@1..2", "a@2s..1s", "@1s..2s", "a,d@1s..2s"} {
		_, err := s.Cuts([]string{text})
		require.ErrorContains(t, err, "the fault", text)
	}
}
