package identity_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
)

func TestALoadedNetworkFollowsOnlyASoundFileOfItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, key := filepath.Join(t.TempDir(), "network.json"), identity.New().Key()
		require.NoError(t, identity.Network{Key: key, Ledgers: []string{"a:1"}}.Save(path))
		network, err := identity.LoadNetwork(path)
		require.NoError(t, err)
		after := func(err error) []string {
			require.NoError(t, err)
			time.Sleep(time.Second)
			network.Nodes()
			synctest.Wait()
			return network.Nodes()
		}
		moved := []string{"b:1", "c:1"}
		require.Equal(t, moved, after(identity.Network{Key: key, Ledgers: moved}.Save(path)))
		require.Equal(t, moved, after(identity.Network{Key: identity.New().Key(), Ledgers: []string{"d:1"}}.Save(path)))
		require.Equal(t, moved, after(identity.Network{Key: key}.Save(path)))
		require.Equal(t, moved, after(os.WriteFile(path, []byte("{"), 0o600)))
		require.Equal(t, moved, after(os.Remove(path)))
	})
}
