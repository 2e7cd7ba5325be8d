package playlink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/simnet"
)

func TestAPausedGatewayLosesItsPositionWithinASecond(t *testing.T) {
	for name, toEnd := range map[string]time.Duration{"in mid-segment": time.Second, "near its end": earlyLimit} {
		t.Run(name, func(t *testing.T) {
			simnet.Test(t, func(t *testing.T) {
				c, a, b := underOneLeader(t)
				a.start("c", 1)
				src, end := source("c", 1, 0), time.Now().Add(toEnd)
				claim := a.claim(src, end)
				a.freeze(true, c.hosts...)
				frozen := time.Now()
				opened, err := b.Lease(b.ctx(), new(src.Header()), end)
				require.NoError(t, err)
				require.True(t, opened.Reopened)
				require.WithinRange(t, time.Now(), frozen.Add(leastPatience-keepaliveEvery), frozen.Add(time.Second))
				require.True(t, claim.Lapsed())
			})
		})
	}
}
