package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
)

func TestPartsDoNotWaitForAnOutagesBacklogWhileThereIsRoom(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, cluster.Spec{Ledgers: 1})
	g := n.Gateways[0]
	b := n.lowLatencyBroadcaster("news", g)
	first, answer := b.showTwoParts()
	first.finish()
	n.requireListed(<-answer)
	backlogged := n.broadcaster("sport", g)
	defer backlogged.stream()()
	backlogged.awaitListed(1)
	n.Ledgers[0].Kill()
	time.Sleep(deadline + 2*time.Second)
	require.NoError(t, cluster.Start(bounded(t), n.Ledgers...))
	eventually(t, "the outage's end", func() bool {
		_, err := n.viewer("sport").get(g, partsRendition+".m3u8")
		return err == nil
	})

	began := time.Now()
	second, answer := b.showTwoParts()
	require.Less(t, time.Since(began), 3*time.Second, "its turn in the backlog comes after 4 s")
	second.finish()
	n.requireListed(<-answer)
}
