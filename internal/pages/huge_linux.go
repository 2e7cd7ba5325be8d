package pages

import (
	"syscall"
	"unsafe"
)

const hugeBytes = 2 << 20

// adviseHuge covers each huge page that data touches. Go maps its heap in aligned pieces of 4 MB, so those are all heap.
// The advice changes no byte, and a kernel without huge pages refuses it.
func adviseHuge(data []byte) {
	at := uintptr(unsafe.Pointer(&data[0]))
	start, end := at&^(hugeBytes-1), (at+uintptr(len(data))+hugeBytes-1)&^(hugeBytes-1)
	_, _, _ = syscall.RawSyscall(syscall.SYS_MADVISE, start, end-start, syscall.MADV_HUGEPAGE)
}
