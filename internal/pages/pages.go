// Package pages allocates room for media bytes.
package pages

// largeBytes keeps huge pages, and the memory that they round up to, away from a node with small segments.
const largeBytes = 128 << 10

// Make is make([]byte, n), and asks the kernel for huge pages under a large slice. A segment is walked
// from end to end several times, and in pages of 4 KB each walk misses the TLB hundreds of times.
func Make(n int) []byte {
	data := make([]byte, n)
	if n >= largeBytes {
		adviseHuge(data)
	}
	return data
}
