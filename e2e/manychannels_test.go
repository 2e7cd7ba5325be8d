package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// A gateway of 128 MB has room for the records of 1,024 channels.
func TestAGatewayServesChannelsThatItHadNoRoomToKeep(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2, Settings: map[cluster.Role]cluster.Settings{cluster.Gateway: {"memory_mb": 128}}})
	ingest, other := n.Gateways[0], n.Gateways[1]
	early, idle := n.addAccount("early", plenty), &cluster.Account{Name: "idle", Deposit: plenty}
	for i := range 1500 {
		idle.Channels = append(idle.Channels, cluster.Channel{Name: fmt.Sprint("idle-", i)})
	}
	require.NoError(t, n.AddAccounts(bounded(t), idle))
	answers := func(g *cluster.Node, channel string, want int) {
		eventually(t, fmt.Sprint(channel, " to get ", want), func() bool {
			status, _ := httpGet(t, g.URL()+"/hls/"+channel+"/index.m3u8")
			return status == want
		})
	}
	for _, g := range n.Gateways {
		answers(g, "made-up", http.StatusNotFound) // So it has read all of them.
	}

	b := n.broadcasterOf(early, ingest)
	require.Equal(t, push.Listed, b.push(b.next()).outcome)
	answers(other, "early", http.StatusOK)
	n.tombola("channel", "delete", "early").ok()
	answers(other, "early", http.StatusNotFound)
}
