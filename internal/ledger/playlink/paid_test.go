package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAGatewayThatMayHavePassedATrailerOnKeepsItsPositionThroughAPause(t *testing.T) {
	for name, test := range map[string]struct{ toEnd, least, most time.Duration }{
		"in mid-segment": {time.Second, 0, time.Second},
		"near its end":   {earlyLimit, playlist.Deadline - takeoverTime, playlist.Deadline - takeoverTime + time.Second/2},
	} {
		t.Run(name, func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				c, a, b := underOneLeader(t)
				a.start("c", 1)
				src, end := source("c", 1, 0), time.Now().Add(test.toEnd)
				claim := a.claim(src, end)
				a.freeze(true, c.hosts...)
				frozen := time.Now()
				opened, err := b.Lease(b.ctx(), new(src.Header()), end)
				require.NoError(t, err)
				require.True(t, opened.Reopened)
				require.WithinRange(t, time.Now(), frozen.Add(test.least), frozen.Add(test.most))
				require.True(t, claim.Lapsed())
			})
		})
	}
}
