package registry_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/proof"
	"github.com/tombola-live/tombola/proof/canon"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestIdleChannelsFitInTheSmallestGateway(t *testing.T) {
	const symptom, channels, room = "idle channels take memory that memory_mb does not count", 100_000, 128 << 20 / 64
	before, ledger := liveHeap(), new(nextNews)
	d := registry.New(ledger, room)
	for i := 0; i < channels; {
		for ledger.news = new(v1.SyncResponse); len(ledger.news.Channels) < 1000; i++ {
			name := fmt.Sprint("event-", i)
			ledger.news.Channels = append(ledger.news.Channels, &v1.Channel{
				Name: name, Account: "acme", Ladder: money.Profiles(proof.DefaultLadder()), Certificate: canon.Marshal(&proof.Channel{Name: name}),
			})
		}
		_, err := d.Sync(t.Context())
		require.NoError(t, err)
	}
	ledger.news = nil
	require.Less(t, liveHeap()-before, int64(room), symptom)
	runtime.KeepAlive(d)
}
