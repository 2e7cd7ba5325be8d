package playauth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/witness"
)

func TestACellsOwnPlaylistLetsNobodyInOnceStaffMayHaveEmptiedTheCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := new(ledger)
		gate := l.gate(t)
		gate.Registry = registry.New(l, 1<<20)
		gate.Registry.Join(0, "a")
		gate.Registry.SetCell(1, func() int64 { return 0 })
		_, err := gate.Registry.Sync(t.Context())
		require.NoError(t, err)
		read := time.Now()
		askWith := func(hasWitness bool) error {
			if _, _, hear := gate.Registry.Question(); hasWitness {
				hear("b", &vitals.Testimony{Testimony: witness.Testimony{Age: time.Since(read)}})
			}
			_, err := gate.Authorise(t.Context(), viewers.Subject{Channel: "news"}, "")
			return err
		}
		time.Sleep(deadlines.MoneyOutage - time.Second)
		require.NoError(t, askWith(false))
		time.Sleep(time.Second)
		require.Equal(t, errBehind, askWith(false))
		require.NoError(t, askWith(true))
		time.Sleep(witness.OutageLimit - deadlines.MoneyOutage)
		require.Equal(t, errBehind, askWith(true))
	})
}
