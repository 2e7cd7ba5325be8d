package keptsources

import (
	"crypto/rand"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/recordingtest"
	"github.com/tombola-live/tombola/proof"
)

// BenchmarkTakingASource checks and writes 2 s of 6 Mbit/s, as a recorder does in an outage.
func BenchmarkTakingASource(b *testing.B) {
	data := make([]byte, 1_500_000)
	rand.Read(data)
	d, err := openDisk(b.TempDir(), 1<<40)
	require.NoError(b, err)
	var next atomic.Uint64
	b.SetBytes(int64(len(data)))
	b.SetParallelism(4)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			h := segment{1, proof.Position(next.Add(1)), 1}.header(news, anyTerms, data)
			require.NoError(b, h.Statement.Verify(recordingtest.Network, news.Name, h.entry(), data))
			require.NoError(b, d.add(h, data))
		}
	})
}
