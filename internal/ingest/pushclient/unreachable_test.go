package pushclient_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/push"
)

// orders are the two ways in which a broadcast's first request is made: a publisher's, and an ingest process's.
var orders = map[string]func(*fleet) error{
	"start": func(f *fleet) error {
		_, err := f.sender("show.secret").Start(f.t.Context())
		return err
	},
	"question": func(f *fleet) error {
		_, err := f.sender("show.secret").Ask(f.t.Context(), push.PathClock, nil)
		return err
	},
}

func TestANewBroadcastSoonLeavesGatewaysThatItCannotReach(t *testing.T) {
	for name, order := range orders {
		t.Run(name, func(t *testing.T) {
			var slowest time.Duration
			for reachable := 1; reachable <= 2; reachable++ {
				withFleet(t, 3, func(f *fleet) {
					for i, g := range f.gateways {
						if i != reachable {
							g.set(behaviour{perDial: 30 * time.Second, dead: true})
						}
					}
					began := time.Now()
					require.NoError(f.t, order(f))
					slowest = max(slowest, time.Since(began))
				})
			}
			assert.Equal(t, 600*time.Millisecond, slowest)
		})
	}
}

func TestAGatewayThatIsOnlyFarKeepsItsNewBroadcast(t *testing.T) {
	for name, order := range orders {
		t.Run(name, func(t *testing.T) {
			withFleet(t, 2, func(f *fleet) {
				f.gateways[0].set(behaviour{perDial: 280 * time.Millisecond, perRead: 280 * time.Millisecond})
				require.NoError(f.t, order(f))
				assert.Zero(f.t, f.gateways[1].accepted.Load())
			})
		})
	}
}
