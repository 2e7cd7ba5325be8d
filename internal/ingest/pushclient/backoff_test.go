package pushclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

func TestResendsSlowDownWhileEveryGatewayIsUnavailable(t *testing.T) {
	withFleet(t, 3, func(f *fleet) {
		for _, g := range f.gateways {
			g.set(behaviour{refusal: ingest.ErrUnavailable})
		}
		_, _, err := f.send(f.sender("show.secret"), 100)
		require.ErrorIs(t, err, ingest.ErrUnavailable)
		for _, count := range f.counts() {
			require.InDelta(t, 9, count, 1)
		}
	})
}

func TestAStartIsRefusedAfterFiveSecondsOfAnAuthWebhookThatHangs(t *testing.T) {
	for _, gateways := range []int{1, 3} {
		withFleet(t, gateways, func(f *fleet) {
			for _, g := range f.gateways {
				g.set(behaviour{startTakes: 2 * time.Second, refusal: ingest.ErrAuthWebhook})
			}
			s, began := f.sender("show.secret"), time.Now()
			err := ingest.Persist(f.t.Context(), func(ctx context.Context) error { _, err := s.Start(ctx); return err })
			require.ErrorContains(f.t, err, "auth webhook")
			require.Equal(f.t, 5*time.Second, time.Since(began))
		})
	}
}
