package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

func TestAWorkerOfTheFirstProtocolIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 1, Workers: 1})
	conn, err := transport.Dial(bounded(t), n.Gateways[0].Link(), identity.New().ClientTLS(n.Network.Key, proof.RoleGateway, "tombola-work/1"), work.Limits)
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, conn.Send(work.KindHello, nil))
	frame, err := conn.Next()
	require.NoError(t, err)
	require.Equal(t, work.KindRefusal, frame.Kind)
	var refusal work.Refusal
	require.NoError(t, frame.Decode(&refusal))
	require.Contains(t, refusal.Reason, "upgrade it")
}
