package identity_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

func TestKeyFileKeepsItsRoleAndIsPrivate(t *testing.T) {
	network, path := proof.NewSigner(), filepath.Join(t.TempDir(), "gateway.key")
	id := identity.Issue(network, proof.RoleGateway, "one")
	require.NoError(t, id.Save(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())

	loaded, err := identity.LoadAs(path, network.Key(), proof.RoleGateway)
	require.NoError(t, err)
	require.Equal(t, id, loaded)
	_, err = identity.LoadAs(path, network.Key(), proof.RoleAdmin)
	require.ErrorContains(t, err, "role admin")
	_, err = identity.LoadAs(path, proof.NewSigner().Key(), proof.RoleGateway)
	require.ErrorContains(t, err, "this network")
	_, err = identity.LoadNetwork(path)
	require.ErrorContains(t, err, "not a network file")
}

func TestNetworkFileSurvivesAWindowsEditorAndNamesAWrongVersion(t *testing.T) {
	path := filepath.Join(t.TempDir(), "network.json")
	require.NoError(t, identity.Network{Key: proof.Key{7}, Ledgers: []string{"a:1"}}.Save(path))
	clean, err := os.ReadFile(path)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(path, append([]byte("\ufeff"), bytes.ReplaceAll(clean, []byte("\n"), []byte("\r\n"))...), 0o600))
	network, err := identity.LoadNetwork(path)
	require.NoError(t, err)
	require.Equal(t, proof.Key{7}, network.Key)

	require.NoError(t, os.WriteFile(path, bytes.Replace(clean, []byte(`"version": 1`), []byte(`"version": 2`), 1), 0o600))
	_, err = identity.LoadNetwork(path)
	require.ErrorContains(t, err, "version 2")

	// A new file that was appended to the old one must not be ignored.
	require.NoError(t, os.WriteFile(path, bytes.Repeat(clean, 2), 0o600))
	_, err = identity.LoadNetwork(path)
	require.ErrorContains(t, err, "more text after its end")
}
