package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/cluster"
)

func TestJoiningAgainKeepsTheRate(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Referees: -1, Workers: 1})
	join := []string{"worker", "join", "--operator", "operator-1", "--home", t.TempDir()}
	require.Regexp(t, `Rate +60\n`, n.tombola(append(join, "--rate", "60")...).ok())
	require.Regexp(t, `Rate +60\n`, n.tombola(join...).ok())
	require.Regexp(t, `Rate +70\n`, n.tombola(append(join, "--rate", "70")...).ok())
}

func TestPrintedURLsHaveTheGatewaysOwnPorts(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Referees: -1, Workers: -1, Customize: func(node *cluster.Node) {
		if node.Name == "gateway-1" {
			node.Settings["srt"] = ""
		}
	}})
	var c channel
	// A broadcaster has no folder of the network's.
	tombola(t, "channel", "create", "show", "--json", "--network", n.NetworkFile(), "--key", n.AccountKey("demo")).into(&c)
	require.Equal(t, n.Gateways[0].RTMPURL(c.StreamKey), c.RTMPURL)
	require.Equal(t, n.Gateways[1].SRTURL(c.StreamKey), c.SRTURL)
}
