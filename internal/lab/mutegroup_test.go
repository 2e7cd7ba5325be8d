package lab

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheEditsThatMuteALedgerNodeStillCompile(t *testing.T) {
	module, err := filepath.Abs("../..")
	require.NoError(t, err)
	dir, overlay := t.TempDir(), map[string]string{}
	require.NoError(t, muteGroupEdit(module).write(dir, overlay))
	require.NoError(t, hideMoneyEdit(module).write(dir, overlay))
	description, err := json.Marshal(map[string]any{"Replace": overlay})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay.json"), description, 0o600))
	_, err = goTool(t.Context(), module, "build", "-overlay", filepath.Join(dir, "overlay.json"), "./internal/ledger")
	require.NoError(t, err)
}
