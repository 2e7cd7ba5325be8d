package registry_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func TestAnImportedKeyIsFoundThoughTheRegistryHasNoRoomForItsChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowded(t)
		c.apply(&moneyv1.Command{Version: version.V8, Change: &moneyv1.Command_RaiseVersion{RaiseVersion: &v1.RaiseVersionRequest{Version: version.V8}}})
		hashOf := func(n int) proof.Hash { return proof.Sum(fmt.Append(nil, "key ", n)) }
		create := func(name string, key int) {
			channel := &v1.Channel{Name: name, Account: "acme", StreamKeyHash: c.random(), ImportedKeyHash: new(hashOf(key))[:], Certificate: canon.Marshal(&proof.Channel{Name: name})}
			c.apply(&moneyv1.Command{Version: version.V8, Change: &moneyv1.Command_CreateChannel{CreateChannel: channel}})
		}
		for n := range 5 * places {
			create(fmt.Sprint("channel-", n), n)
		}
		go c.Follow(t.Context(), func(registry.Update) {}) //nolint:errcheck // It ends with the test.
		find := func(key int) string {
			channel, known := c.FindImportedKey(t.Context(), hashOf(key))
			require.True(t, known)
			return channel
		}
		for n := range 5 * places {
			require.Equal(t, fmt.Sprint("channel-", n), find(n))
		}
		require.Empty(t, find(-1))

		last := 5*places - 1
		c.update(&v1.UpdateChannelRequest{Name: fmt.Sprint("channel-", last), StreamKeyHash: c.random()})
		create("heir", last)
		c.Refresh(t.Context())
		require.Equal(t, "heir", find(last))

		time.Sleep(time.Second)
		c.down.Store(true)
		_, known := c.FindImportedKey(t.Context(), hashOf(-1))
		require.False(t, known, "a key that may be good must not be refused for good")
	})
}
