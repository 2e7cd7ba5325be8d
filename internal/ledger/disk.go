package ledger

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const diskInterval = 2 * time.Second

// watchDisk keeps the node's figures of disk space fresh, so that no call waits for a disk that has stalled.
func (s *service) watchDisk(ctx context.Context, dir, archiveDir string) {
	s.watchDisks(ctx, vfs.Default, dir, archiveDir)
}

// watchDisks asks each by itself, since one may hang while the other fills.
func (s *service) watchDisks(ctx context.Context, fs vfs.FS, dir, archiveDir string) {
	watch := func(dir string, figure *atomic.Pointer[vfs.DiskUsage]) {
		for ok := true; ok; ok = pace.Sleep(ctx, diskInterval) {
			usage, err := fs.GetDiskUsage(dir)
			if err != nil {
				slog.Warn("could not read the free space of a disk", "dir", dir, "error", err)
				continue
			}
			figure.Store(&usage)
			fullest := s.fullestDisk()
			diskFreeGauge.Set(float64(fullest.AvailBytes))
			diskTotalGauge.Set(float64(fullest.TotalBytes))
		}
	}
	go watch(archiveDir, &s.archiveDisk)
	watch(dir, &s.disk)
}

// fullestDisk returns nil until one has answered.
func (s *service) fullestDisk() *vfs.DiskUsage {
	free := func(disk *vfs.DiskUsage) float64 { return float64(disk.AvailBytes) / float64(disk.TotalBytes) }
	first, second := s.disk.Load(), s.archiveDisk.Load()
	if first == nil || second != nil && free(second) < free(first) {
		return second
	}
	return first
}
