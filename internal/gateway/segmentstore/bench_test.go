package segmentstore

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// Both gateways run in this process, so with -cpu 1 the time is the CPU of both.
func BenchmarkHold(b *testing.B) {
	for name, sizes := range map[string][]int{
		"10KB":  {4_400, 2_100, 1_100, 600, 1_800},
		"1.4MB": {760_000, 360_000, 180_000, 100_000, 1_800},
	} {
		b.Run(name, func(b *testing.B) {
			f, blobs := newFleet(b, 2), randomBlobs(sizes...)
			b.ReportAllocs()
			for n := uint64(0); b.Loop(); n++ {
				for i := range blobs {
					binary.BigEndian.PutUint64(blobs[i].Hash[:], n)
				}
				_, _, err := f.nodes["g0"].Hold(b.Context(), "news", 0, blobs)
				require.NoError(b, err)
				if n%64 == 0 {
					for _, node := range f.nodes {
						node.cache.sweep(at(1<<40), only())
					}
				}
			}
		})
	}
}

// The cache of a gateway that takes 300 segments a second: 28 s of its own and 14 s of copies.
func BenchmarkSweep(b *testing.B) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	s := newCache(1 << 30)
	for n := range uint64(300 * (28 + 14)) {
		s.hold(&segment{id: segmentID{1, n}, channel: fmt.Sprint(n % 1200), custody: custody{partner: 1}, blobs: randomBlobs(4_400, 2_100, 1_100, 600, 1_800)})
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	for b.Loop() {
		s.sweep(at(0), only(1))
	}
	b.ReportMetric(float64(s.heldBytes.Load())/1e6, "counted-MB")
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "heap-MB")
}
