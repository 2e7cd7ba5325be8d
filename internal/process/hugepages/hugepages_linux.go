package hugepages

import (
	"bytes"
	"context"
	"os"
	"runtime/debug"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/process/pace"
)

const (
	hugeBytes = 2 << 20
	// A huge page is all in memory. So one is made only where that adds little, and the runtime can still give memory back.
	leastResidentBytes = hugeBytes / 8 * 7
	collapseEvery      = 3 * time.Second
	// A heap grows fastest when CPU is scarce, as at a takeover. So the work comes in steps, and takes at most one part in coreShare of a core.
	stepBytes, coreShare = 16 * hugeBytes, 10
)

// Run works until ctx ends, on a machine that gives huge pages to those who ask. One that gives them always, or never, is left alone.
func Run(ctx context.Context) {
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); bytes.Contains(mode, []byte("[madvise]")) {
		pace.Repeat(ctx, collapseEvery, func() { collapseAll(ctx) })
	}
}

// collapseAll ignores failures, which only leave pages small.
func collapseAll(ctx context.Context) {
	self, err := procfs.Self()
	if err != nil || nearMemoryLimit(self) {
		return
	}
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.Inode == 0 && m.Perms.Write {
			for _, dense := range (region{m.StartAddr, m.EndAddr}).denseParts() {
				began := time.Now()
				_ = dense.collapse()
				if !pace.Sleep(ctx, (coreShare-1)*time.Since(began)) {
					return
				}
			}
		}
	}
}

// nearMemoryLimit reports whether the eighth that huge pages can add, of which the runtime knows nothing, might pass its limit.
func nearMemoryLimit(self procfs.Proc) bool {
	stat, err := self.Stat()
	return err != nil || int64(stat.ResidentMemory()) > debug.SetMemoryLimit(-1)/4*3
}

type region struct{ start, end uintptr }

// denseParts returns the runs of aligned huge pages that are nearly all in memory, in steps.
func (r region) denseParts() (parts []region) {
	resident := make([]byte, hugeBytes/os.Getpagesize())
	for at := (r.start + hugeBytes - 1) &^ (hugeBytes - 1); at+hugeBytes <= r.end; at += hugeBytes {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugeBytes, uintptr(unsafe.Pointer(&resident[0])))
		if errno != 0 || bytes.Count(resident, []byte{1})*os.Getpagesize() < leastResidentBytes {
			continue
		}
		if n := len(parts); n == 0 || parts[n-1].end != at || at-parts[n-1].start == stepBytes {
			parts = append(parts, region{start: at})
		}
		parts[len(parts)-1].end = at + hugeBytes
	}
	return parts
}

// collapse has this goroutine wait while the kernel finds huge pages. With MADV_HUGEPAGE, any that touched new memory would.
func (r region) collapse() unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, r.start, r.end-r.start, unix.MADV_COLLAPSE)
	return errno
}
