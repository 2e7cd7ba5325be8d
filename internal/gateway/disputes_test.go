package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/ledger/client"
	"github.com/tombola-live/tombola/proof"
)

func TestAGatewayFindsAFolderForItsDisputes(t *testing.T) {
	keys, state := t.TempDir(), t.TempDir()
	open := func(config Config) error {
		_, err := openDisputeTracker(config, proof.Key{1}, client.New(new(identity.Network), identity.New()), budget.New(1), nil)
		return err
	}
	config := Config{Key: filepath.Join(keys, "east.key")}
	for env, under := range map[string]string{"": keys, state + ":/other": state} {
		t.Setenv("STATE_DIRECTORY", env)
		require.NoError(t, open(config))
		require.DirExists(t, filepath.Join(under, "east-data", "disputes"))
	}

	require.NoError(t, os.WriteFile(config.Key, nil, 0o600))
	t.Setenv("STATE_DIRECTORY", config.Key)
	require.NoError(t, open(config), "a config from before gateway.dir keeps working")
	config.Dir = config.Key
	require.ErrorContains(t, open(config), "gateway.dir")
}
