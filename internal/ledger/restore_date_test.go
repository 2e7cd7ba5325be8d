package ledger_test

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/cli"
)

func TestAnEarlierReleasesBackupWithNoLaterChangesIsRestoredAsOfItsLastRound(t *testing.T) {
	t.Parallel()
	for release, want := range map[string]string{
		"0855db6f": "2027-01-08T13:02:08Z",
		"21d8135":  "2027-01-06T17:11:59Z",
		"19020d4":  "an unknown time",
	} {
		t.Run(release, func(t *testing.T) {
			dir := t.TempDir()
			fixture := must(zip.OpenReader("testdata/released-" + release + ".zip"))
			defer fixture.Close()
			require.NoError(t, os.CopyFS(dir, fixture))
			require.NoError(t, os.Chmod(filepath.Join(dir, "network.key"), 0o600))
			synctest.Test(t, func(t *testing.T) {
				var said bytes.Buffer
				args := []string{"ledger", "restore", "--dir", dir, filepath.Join(dir, "backup"), "--out", filepath.Join(dir, "restored.backup")}
				require.Zero(t, cli.Main(t.Context(), args, &said, &said), said.String())
				require.Contains(t, said.String(), "the ledger as of "+want+",")
			})
		})
	}
}
