package payments

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func TestAGatewayAmongManyRegistersSeldomButAtOnceForAListing(t *testing.T) {
	for gateways, perSecond := range map[int]int{1: 10, 39: 10, 40: 5, 100: 2, 1000: 2} {
		synctest.Test(t, func(t *testing.T) {
			s := newShop(1e9)
			var registrations atomic.Int64
			s.meanwhile = func() { registrations.Add(1) }
			s.SetGateways(gateways)
			s.issueSome(1)
			go s.Run(t.Context())
			for range 200 {
				s.Issue("acme", false, 1, proof.Key{}, proof.Hash{})
				time.Sleep(50 * time.Millisecond)
			}
			require.InDelta(t, 10*perSecond, registrations.Load(), 1, "%d gateways", gateways)

			time.Sleep(time.Millisecond)
			job, began := proof.Hash{1}, time.Now()
			require.NotNil(t, s.Issue("acme", false, 1, proof.Key{}, job))
			require.NoError(t, s.AwaitRegistered(t.Context(), []proof.Hash{job}))
			require.Zero(t, time.Since(began))
		})
	}
}
