package hugepages

import (
	"bytes"
	"runtime/debug"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyMemoryThatIsNearlyAllInUseGetsHugePages(t *testing.T) {
	mapped, err := unix.Mmap(-1, 0, 6*hugeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	_ = unix.Madvise(mapped, unix.MADV_NOHUGEPAGE) // A kernel that has none refuses this.
	memory := mapped[-uintptr(unsafe.Pointer(&mapped[0]))%hugeBytes:]
	start := uintptr(unsafe.Pointer(&memory[0]))
	for page, used := range []int{hugeBytes, leastResidentBytes, hugeBytes / 2, 0, hugeBytes} {
		copy(memory[page*hugeBytes:], bytes.Repeat([]byte{7}, used))
	}
	all, last := region{start, start + 5*hugeBytes}, region{start + 4*hugeBytes, start + 5*hugeBytes}
	require.Equal(t, []region{{start, start + 2*hugeBytes}, last}, all.denseParts())

	require.NoError(t, unix.Madvise(memory[hugeBytes/2:][:hugeBytes], unix.MADV_DONTNEED))
	require.Equal(t, []region{last}, all.denseParts(), "memory that was given back stays so")
}

func TestMemoryThatTheRuntimeDoesNotKnowCountsAgainstItsLimit(t *testing.T) {
	const resident = 64 << 20
	mapped, err := unix.Mmap(-1, 0, resident, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_POPULATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapped)) }()
	self, err := procfs.Self()
	require.NoError(t, err)

	original := debug.SetMemoryLimit(16 * resident)
	defer debug.SetMemoryLimit(original)
	require.False(t, nearMemoryLimit(self))
	debug.SetMemoryLimit(resident / 4 * 5)
	require.True(t, nearMemoryLimit(self))
}
