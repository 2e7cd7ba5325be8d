package e2e

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/protocol/push"
	"github.com/tombola-live/tombola/internal/worker"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

func TestWithFullCheckingALoneCheatPublishesNothing(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Workers: 2})
	cheat, checker, referee := n.Workers[0], n.Workers[1], n.Referees[0]
	honest, err := engine.New(n.Network)
	require.NoError(t, err)
	var wrong atomic.Int64
	n.impersonate(cheat, func(cfg *worker.Config) {
		cfg.Engine = wrongEngine{honest, &wrong}
		cfg.WrapLedger = func(l worker.Ledger) worker.Ledger { return &deafLedger{Ledger: l} }
	})
	account := n.addAccount("final", plenty)
	n.tombola("channel", "set", "final", "--account", "final", "--check-percent", "100").ok()
	final, ordinary := n.broadcasterOf(account, n.Gateways[0]), n.broadcaster("ordinary", n.Gateways[0])
	// Without a referee the cheat is never convicted, and the checker is the only one who can check it.
	referee.Kill()

	for _, fault := range []struct {
		name          string
		during, after func()
	}{
		{"the checker dies", checker.Kill, func() { require.NoError(t, cluster.Start(bounded(t), checker)) }},
		{"the check is late", func() {}, checker.Resume},
	} {
		checker.Pause()
		made, answer := wrong.Load(), make(chan *segment, 1)
		go func() { answer <- final.push(final.next()) }()
		eventually(t, "the cheat's outputs", func() bool { return wrong.Load() >= made+4 })
		fault.during()
		// At the usual rate, its outputs get through. One in 18 is checked, and is then left out.
		eventually(t, "an unchecked output", func() bool { return ordinary.push(ordinary.next()).outcome != push.Gap })
		require.Equal(t, push.Gap, (<-answer).outcome, fault.name)
		fault.after()
	}
	madeByCheat := func(b *broadcaster) (outputs int) {
		for _, p := range n.viewer(b.channel).confirm(b.answers()...) {
			for _, receipt := range p.Receipts {
				if receipt.Worker == cheat.Key {
					outputs++
				}
			}
		}
		return outputs
	}
	require.Positive(t, madeByCheat(ordinary))

	require.NoError(t, cluster.Start(bounded(t), referee))
	eventually(t, "a whole segment, and a conviction", func() bool {
		return final.push(final.next()).outcome == push.Listed && len(n.inspect().Convictions) > 0
	})
	require.Zero(t, madeByCheat(final))
	require.Equal(t, cheat.Key, proof.Key(n.inspect().Convictions[0].Worker))
}
