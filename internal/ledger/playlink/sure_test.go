package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

// The publisher always tells the second gateway that the first had no trailer.
func TestAPublishersWordWaivesNoCheckOnceAnotherGatewayMayHavePassedATrailerOn(t *testing.T) {
	for name, test := range map[string]struct {
		// The first gateway dies so long after the segment's start, and has the trailer if it ends there.
		diesAfter      time.Duration
		ends, believed bool
	}{
		"in mid-segment":             {diesAfter: time.Second, believed: true},
		"at the segment's end":       {diesAfter: 1900 * time.Millisecond, ends: true},
		"after an end that is early": {diesAfter: 500 * time.Millisecond, ends: true},
	} {
		t.Run(name, func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				_, a, b := underOneLeader(t)
				a.start("c", 1)
				src, end := source("c", 1, 0), time.Now().Add(1900*time.Millisecond)
				first := a.claim(src, end)
				if time.Sleep(test.diesAfter); test.ends {
					first.End(&segment.Trailer{Source: *src, Ingested: end}, false)
					require.True(t, first.AwaitSure(a.ctx(), end.Add(time.Second)))
				}
				a.stop()

				second := b.claim(src, time.Now().Add(1900*time.Millisecond))
				time.Sleep(time.Until(end))
				second.End(&segment.Trailer{Source: *src, Ingested: time.Now()}, true)
				require.True(t, second.AwaitSure(b.ctx(), time.Now().Add(time.Second)))
				_, err := second.Decide(b.ctx(), Offer{Listing: listingBy("b"), Until: b.Clock("c").Add(testWindow)})
				if test.believed {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, playview.ErrTakenOver, "it was listed unchecked")
				}
			})
		})
	}
}
