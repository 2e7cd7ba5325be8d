package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

// handedOver returns the sum of the prizes of the books that the cell has sold, and the money group has opened.
func (n *network) handedOver() (prizes uint64) {
	for _, b := range n.inspect().Books {
		if b.HandedOver > 0 {
			prizes += b.Prize
		}
	}
	return prizes
}

func TestBooksThatOnlyTheCellHadOutlastACrashAndARestore(t *testing.T) {
	t.Parallel()
	for name, restores := range map[string]bool{"crash": false, "restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, backup := startSilenceable(t, cluster.Spec{Ledgers: 1}), filepath.Join(t.TempDir(), "backup")
			news := n.addAccount("news", plenty)
			n.tombola("ledger", "backup", backup).ok()
			n.silence(moneyIsOutOfReach)
			b := n.broadcasterOf(news, n.Gateways[0])
			for range 3 {
				b.requireListed()
			}
			n.Ledgers[0].Kill() // Sooner than the archive writes by itself.
			bought := uint64(gauge(t, n.Gateways[0], "tombola_gateway_standby_bought_total"))
			require.Positive(t, bought)

			if n.endSilence(); restores {
				n.restorePaused(n.replayed(backup))
				n.tombola("ledger", "release").ok()
			} else {
				require.NoError(t, cluster.Start(bounded(t), n.Ledgers[0]))
			}
			eventually(t, "the money group to open those books", func() bool { return n.handedOver() >= bought })
			eventually(t, "the account to have standby money", func() bool { return n.inspect().Standby["news"] > 0 })
		})
	}
}

func TestAnAccountWithNoStandbyMoneyIsRefusedOnlyUntilTheMoneyGroupIsBack(t *testing.T) {
	t.Parallel()
	n := startSilenceable(t, cluster.Spec{})
	small, rich := n.addAccount("small", 30_000), n.addAccount("rich", plenty)
	n.silence(moneyIsOutOfReach)
	n.broadcasterOf(rich, n.Gateways[0]).requireListed()
	b := n.broadcasterOf(small, n.Gateways[0])
	require.ErrorContains(t, b.next().pushTo(t, b.sender).err, "no standby money")

	n.endSilence()
	eventually(t, "the handover", func() bool { return n.handedOver() > 0 })
	n.broadcasterOf(small, n.Gateways[0]).requireListed()
}
