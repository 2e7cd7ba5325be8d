package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/status"
	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/identity"
)

func TestStatusSaysHowLongVideoCanGoOnWithoutTheMoneyGroup(t *testing.T) {
	t.Parallel()
	n := startSilenceable(t, cluster.Spec{})
	b := n.broadcaster("news", n.Gateways[0])
	n.addAccount("barred", plenty)
	b.stream()
	n.silence(moneyIsDead)
	n.tombola("channel", "suspend", "barred").ok()

	admin, err := identity.Load(n.AdminKey())
	require.NoError(t, err)
	reader := status.NewReader(n.Network, admin) // It has never read the money group, like a new `tombola status`.
	defer reader.Close()
	s, err := reader.Read(t.Context(), 15*time.Second)
	require.Error(t, err)
	require.True(t, s.OnStandby(), "%+v", s.Alerts)
	require.Len(t, s.Standby.Gateways, len(n.Gateways))
	require.Less(t, s.Standby.SecondsLeft, uint64(325))
	require.Equal(t, 1, s.Standby.Orders)
	require.Equal(t, 1, s.Totals.Live)
	for _, c := range s.Channels {
		require.Equal(t, c.Name == "barred", c.Suspended, c.Name)
	}
	require.True(t, slices.ContainsFunc(s.Accounts, func(a status.Account) bool { return a.Live == 1 && *a.Standby > 0 }), "%+v", s.Accounts)

	n.endSilence()
	eventually(t, "the handover", func() bool {
		s, err := reader.Read(t.Context(), 15*time.Second)
		return err == nil && s.Standby == nil
	})
}

func TestAGatewayWithoutTheMoneyGroupPagesAtOnce(t *testing.T) {
	t.Parallel()
	const alert, silence = "TombolaMoneyGroupSilent", `tombola_gateway_money_silence_seconds{job="tombola-gateway"}`
	requireAlert(t, alert, silence, "0 0 2 0", 30*time.Second, false)
	requireAlert(t, alert, silence, "0 0 6 16", 30*time.Second, true)
}
