package e2e

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/devnet/cluster"
	"github.com/tombola-live/tombola/internal/worker/engine/filler"
	"github.com/tombola-live/tombola/proof"
)

func TestASecondCopyBeginsBeforeItsSegmentEndsAndOutlivesTheFirst(t *testing.T) {
	t.Parallel()
	const bytes = 1_500_000
	n := startNetwork(t, cluster.Spec{Ledgers: 1, Gateways: 2})
	first, second := n.Gateways[0], n.Gateways[1]
	b := n.broadcaster("news", first)
	early := func() int { return n.metricOf(first, "tombola_store_early_bytes_total") }

	// Nothing is sent early to a peer that is late with an answer, so each kind of segment has several tries.
	eventually(t, "an upload's copy begins early", func() bool {
		n.requireListed(b.push(b.cut(filler.Source(rand.Uint64(), 0, bytes, 2000))))
		return early() > 0
	})
	var streamed *segment
	eventually(t, "a stream's copy begins before its end", func() bool {
		before, a := early(), b.arriving(bytes)
		answer := a.sendBy(b.sender)
		a.writeUntil(2000)
		began := early() > before
		a.finish()
		streamed = <-answer
		n.requireListed(streamed)
		return began
	})
	require.Zero(t, n.metricOf(first, "tombola_store_early_bytes_wasted_total"))

	first.Kill()
	v := n.viewer("news")
	for _, rung := range proof.DefaultLadder() {
		for _, e := range v.await(second, rung.Name, streamed.Position+1) {
			_, err := v.fetch(second, e)
			require.NoError(t, err)
		}
	}
}
