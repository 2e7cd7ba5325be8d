package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The test holds the bytes back, as a starved link does. See journal/starved-link-looks-silent.md.
func TestASegmentThatALinkHoldsUpIsChargedOnce(t *testing.T) {
	t.Parallel()
	n, log := startLogged(t, 2)
	b := n.broadcaster("held", n.Gateways[0])
	a, answer := log.beginArrival(b)
	time.Sleep(time.Until(a.began.Add(deadline + time.Second))) // It has a second left.
	a.finish()
	<-answer
	var whole, beginning int
	for _, attempt := range log.awaitMade(b.channel, a.Position) {
		for _, receipt := range attempt.receipts {
			if attempt.trailer.DurationMs == a.DurationMs {
				whole += int(log.earnedBy(receipt))
			} else {
				beginning += int(log.earnedBy(receipt))
			}
		}
	}
	require.Positive(t, beginning, "its workers are paid for its beginning")
	// Each ticket is billed once, and all of the beginning's alike. Some of those may have been made void since.
	billed := func(charge string) int { return n.metric(n.Gateways[0], `billed_total{charge="`+charge+`"}`) }
	eventually(t, "every ticket to be billed", func() bool { return billed("charged")+billed("flagged")+billed("refunded") >= whole+beginning })
	require.GreaterOrEqual(t, billed("flagged")+billed("refunded"), beginning, "its beginning was charged by itself")
}
