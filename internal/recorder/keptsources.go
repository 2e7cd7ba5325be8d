package recorder

import (
	"os"
	"path/filepath"
	"syscall"

	"github.com/tombola-live/tombola/internal/recording/keptsources"
)

// openKeeper returns the part that keeps the sources of segments which were not listed.
func (p *process) openKeeper() (*keptsources.Keeper, error) {
	diskBytes := int64(p.config.KeptSourcesMB) << 20
	if diskBytes == 0 {
		var disk syscall.Statfs_t
		if err := syscall.Statfs(p.config.Dir, &disk); err != nil {
			return nil, os.NewSyscallError("statfs", err)
		}
		diskBytes = int64(disk.Blocks) * int64(disk.Bsize) / 4 //nolint:unconvert // Its type depends on the system.
	}
	return keptsources.Open(keptsources.Config{
		Network: p.Network, Store: p.Store, Ledger: p.Ledger, Recorder: p.Recorder,
		Dir: filepath.Join(p.config.Dir, "kept-sources"), DiskBytes: diskBytes, MemoryBytes: p.MemoryBytes / 8,
	})
}
