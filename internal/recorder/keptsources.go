package recorder

import (
	"os"
	"path/filepath"
	"syscall"
	"time"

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
	p.Store.Date = p.LedgerDate
	return keptsources.Open(keptsources.Config{
		Network: p.Network, Identity: p.Identity, Store: p.Store, Ledger: p.Ledger, Recorder: p.Recorder,
		Dir: filepath.Join(p.config.Dir, "kept-sources"), DiskBytes: diskBytes, MemoryBytes: p.MemoryBytes / 8,
	})
}

// LedgerDate returns the ledger's in Unix ms, or 0 before the first feed.
func (r *Recorder) LedgerDate() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.date == 0 {
		return 0
	}
	return r.date + uint64(time.Since(r.fed).Milliseconds())
}
