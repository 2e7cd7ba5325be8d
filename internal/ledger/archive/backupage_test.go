package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/archive"
)

func TestARestartDoesNotMakeTheLastBackupLookNew(t *testing.T) {
	onNode(t, func(n *node) {
		require.NoError(t, n.stop())
		time.Sleep(3 * time.Hour)
		restarted, err := archive.Open(n.Config)
		require.NoError(t, err)
		require.InDelta(t, 3, restarted.Status().BackupAge.Hours(), 0.1)
	})
}
