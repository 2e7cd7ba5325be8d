package e2e

import (
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
)

// One output fails its check while no referee runs, and its gateway dies.
func TestAFailedCheckOutlastsItsGatewayAndBindsTheSameBytesInAnotherBroadcast(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Gateways: 3, Workers: 2, Rules: checkingAll()})
	referee, cheat, checker := n.Referees[0], n.Workers[0], n.Workers[1]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	corrupt := func(cfg *worker.Config) {
		cfg.Engine = wrongEngine{honest, new(atomic.Int64)}
		cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return &deafLedger{Ledger: l} }
	}
	n.impersonate(cheat, corrupt)
	referee.Kill()
	source, frames := filler.Source(rand.Uint64(), 0, 4<<10, 2000)
	first := n.broadcaster("news", n.Gateways[0])
	eventually(t, "both workers at every gateway", func() bool {
		return n.metric(n.Gateways[0], "workers")+n.metric(n.Gateways[1], "workers") == 4
	})
	require.Equal(t, push.Gap, first.push(first.cut(source, frames)).outcome)
	n.Gateways[0].Kill()

	// Two colluders now make the same bytes, at a new position, and pass each other's check.
	n.impersonate(checker, corrupt)
	second := n.broadcasterOf(first.account, n.Gateways[1])
	require.Equal(t, push.Gap, second.push(second.cut(source, frames)).outcome)
	n.Gateways[1].Kill()

	require.NoError(t, referee.Start())
	eventually(t, "a ruling on every dispute", func() bool { return n.metric(n.Gateways[2], "open_disputes") == 0 })
	eventually(t, "a conviction", func() bool { return len(n.inspect().Convictions) > 0 })
	convictions := n.inspect().Convictions
	require.Len(t, convictions, 1)
	require.Equal(t, cheat.Key[:], convictions[0].Worker)
	eventually(t, "its evidence", func() bool {
		files, _ := filepath.Glob(filepath.Join(n.Ledgers[0].DataDir(), "evidence", "*"))
		return len(files) == 3
	})
}
