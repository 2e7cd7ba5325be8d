package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// twoDisks has a folder's, and an archive's that never answers.
type twoDisks struct {
	vfs.FS
	ctx  context.Context
	free atomic.Uint64
}

func (d *twoDisks) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if dir == "archive" {
		<-d.ctx.Done()
	}
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 1 << 40}, nil
}

func TestAFolderThatFillsIsSeenThoughTheArchivesDiskHasHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, disks := new(service), &twoDisks{ctx: t.Context()}
		go s.watchDisks(t.Context(), disks, "folder", "archive")
		for _, free := range []uint64{1 << 39, 1 << 20} {
			disks.free.Store(free)
			time.Sleep(2 * diskInterval)
			require.Equal(t, free > maxEvidenceBytes, s.spares(1))
			require.Equal(t, free, s.fullestDisk().AvailBytes)
		}
	})
}
