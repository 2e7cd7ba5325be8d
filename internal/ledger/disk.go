package ledger

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const diskInterval = 2 * time.Second

// watchDisk keeps the node's figures of disk space fresh, so that no call waits for a disk that has stalled.
func (s *service) watchDisk(ctx context.Context, dir string) {
	for ok := true; ok; ok = pace.Sleep(ctx, diskInterval) {
		usage, err := vfs.Default.GetDiskUsage(dir)
		if err != nil {
			slog.Warn("could not read the free space of the ledger's folder", "error", err)
			continue
		}
		s.disk.Store(&usage)
		diskFreeGauge.Set(float64(usage.AvailBytes))
		diskTotalGauge.Set(float64(usage.TotalBytes))
	}
}
