package publisher_test

import (
	"testing"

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
