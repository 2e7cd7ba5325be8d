package peers

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/health"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlink"
	"github.com/tombola-live/tombola/proof"
)

func TestASenderThatBringsARefusedSegmentBackIsNotRefusedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := proof.NewSigner()
		id := identity.Issue(network, proof.RoleGateway, "self")
		w := New(Config{
			Awake: func() time.Duration { return 0 }, Registry: registry.New(listingLedger{}, 1<<20),
			Playlists: playlink.NewClient(&identity.Network{Key: network.Key(), PlaylistGroups: 1}, id),
			Store:     segmentstore.New(segmentstore.Config{Self: "self", Identity: id, Network: network.Key()}),
		})
		w.slow = startedSlowWatch(health.Delays{health.Backlog: 800 * time.Millisecond})
		w.survey.note(time.Now(), "steady", withRoom(100))
		refer := func(channel string, position proof.Position, whole bool) error {
			return w.ReferIfAvoided(t.Context(), &proof.Header{Channel: channel, Position: position}, whole)
		}
		for channel, comesBackWhole := range map[string]bool{"a": false, "b": true} {
			require.ErrorIs(t, refer(channel, 1, false), ingest.ErrMoved)
			require.NoError(t, refer(channel, 1, comesBackWhole))
			require.NoError(t, refer(channel, 2, false), "its next segment")
			require.Empty(t, w.AdviseIfAvoided(&proof.Header{Channel: channel, Position: 3}))
		}
		require.ErrorIs(t, refer("c", 1, false), ingest.ErrMoved)
		require.ErrorIs(t, refer("c", 2, false), ingest.ErrMoved, "one that moved, and has returned since")
		require.NoError(t, refer("d", 1, true), "a whole segment is never sent back")
	})
}
