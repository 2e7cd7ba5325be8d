package pushclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ingest"
)

func TestARefusalSaysWhetherAGatewayWasUnavailableBeforeIt(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		f.gateways[0].set(behaviour{refusal: ingest.ErrUnavailable})
		f.gateways[1].set(behaviour{refusal: ingest.ErrNoFunds})
		s := f.sender("show.secret")
		for _, gapReported := range []bool{true, false} { // The second goes straight to the gateway that answered.
			_, _, err := f.send(s, 100)
			require.ErrorIs(f.t, err, ingest.ErrNoFunds)
			require.Equal(f.t, gapReported, ingest.MayBeGapReported(err))
		}
	})
}

func TestAGatewayOfAnotherCellReportsNoGap(t *testing.T) {
	withFleet(t, 2, func(f *fleet) {
		f.gateways[0].set(behaviour{refusal: ingest.ErrOtherCell})
		f.gateways[1].set(behaviour{refusal: ingest.ErrNoFunds})
		_, _, err := f.send(f.sender("show.secret"), 100)
		require.ErrorIs(f.t, err, ingest.ErrNoFunds)
		require.False(f.t, ingest.MayBeGapReported(err))
	})
}
