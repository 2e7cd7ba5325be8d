package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/knownbug"
)

// The test holds the bytes back, as a starved link does. See journal/starved-link-looks-silent.md.
func TestASegmentThatALinkHoldsUpIsBoughtOnce(t *testing.T) {
	t.Parallel()
	const symptom = "its beginning was bought by itself"
	if knownbug.Fails(t, symptom) {
		return
	}
	n, log := startLogged(t, 2)
	b := n.broadcaster("held", n.Gateways[0])
	a, answer := log.beginArrival(b)
	time.Sleep(time.Until(a.began.Add(deadline + time.Second))) // It has a second left.
	a.finish()
	<-answer
	for _, attempt := range log.awaitMade(b.channel, a.Position) {
		require.Equal(t, a.DurationMs, attempt.trailer.DurationMs, symptom)
	}
}
