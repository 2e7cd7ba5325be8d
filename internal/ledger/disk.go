package ledger

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const diskInterval = 2 * time.Second

// watchDisk keeps the node's figures of disk space fresh, so that no call waits for a disk that has stalled.
func (s *service) watchDisk(ctx context.Context, dir, changeLogDir string) {
	for ok := true; ok; ok = pace.Sleep(ctx, diskInterval) {
		first, err := vfs.Default.GetDiskUsage(dir)
		second, secondErr := vfs.Default.GetDiskUsage(changeLogDir)
		if err = errors.Join(err, secondErr); err != nil {
			slog.Warn("could not read the free space of the ledger's disks", "error", err)
			continue
		}
		usage := &first
		if float64(second.AvailBytes)/float64(second.TotalBytes) < float64(first.AvailBytes)/float64(first.TotalBytes) {
			usage = &second
		}
		s.disk.Store(&first)
		s.fullest.Store(usage)
		diskFreeGauge.Set(float64(usage.AvailBytes))
		diskTotalGauge.Set(float64(usage.TotalBytes))
	}
}
