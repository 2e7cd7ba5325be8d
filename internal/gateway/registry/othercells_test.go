package registry_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
)

func TestOnlyTheLedgersWordRulesOutAnotherCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		c.Registry = registry.New(ledgerFunc(func(ctx context.Context, r *v1.SyncRequest) (*v1.SyncResponse, error) {
			reply, err := machineOf{c}.Sync(ctx, r)
			if err == nil {
				reply.Cells = []*v1.Cell{{Number: 1}}
			}
			return reply, err
		}), 1<<20)
		c.create("own", "acme")
		c.create("deleted", "acme")
		go c.Follow(t.Context(), func(registry.Update) {}) //nolint:errcheck // It ends with the test.
		time.Sleep(time.Second)
		c.update(&v1.UpdateChannelRequest{Name: "deleted", Delete: true})
		time.Sleep(time.Second)
		for _, name := range []string{"new", "own", "deleted"} {
			require.False(t, c.MayBeElsewhere(t.Context(), name), name)
		}
		c.down.Store(true)
		time.Sleep(time.Second)
		require.True(t, c.MayBeElsewhere(t.Context(), "new"))
		require.True(t, c.MayBeElsewhere(t.Context(), "own"), "it may have moved, and the cell does not answer")
		require.True(t, c.MayBeElsewhere(t.Context(), "deleted"), "another cell may have a new channel of that name")
		require.False(t, c.MayBeElsewhere(t.Context(), "No name"))
	})
}
