package pushclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

func (g *gateway) Welcome(context.Context, string) error { return g.get().refusal }

func TestAPublisherGoesBackToItsFirstGatewayOnlyOnceThatWelcomesIt(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		s := f.sender("show.secret")
		sendFor := func(d time.Duration) (gateway string) {
			for range d / (2 * time.Second) {
				time.Sleep(2*time.Second - f.listed(s, 100))
			}
			return s.Current()
		}
		f.gateways[0].set(behaviour{refusal: &ingest.Referral{Err: ingest.ErrMoved, URL: f.urls[1]}})
		require.Equal(t, f.urls[1], sendFor(2*time.Minute))
		require.Equal(t, 1, f.counts()[0], "asking sends no media")

		f.gateways[0].set(behaviour{})
		require.Equal(t, f.urls[0], sendFor(48*time.Second))
	})
}
