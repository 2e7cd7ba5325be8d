package gateway

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"testing"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"
)

func TestSharesMakeUpTheWhole(t *testing.T) {
	for _, mb := range []int{leastMemoryMB, smallMB, smallMB + 1, 1 << 20} {
		s := sharesOf(mb)
		require.Equal(t, mb<<20, s.store+s.budget+s.connections+s.link+s.channels)
	}
	require.Equal(t, shares{store: 1984 << 20, budget: 1280 << 20, connections: 640 << 20, link: 128 << 20, channels: 64 << 20}, sharesOf(4096))
}

func TestMemoryIsTakenFromTheMachineUnlessItIsSet(t *testing.T) {
	machine, err := memlimit.FromSystem()
	require.NoError(t, err)
	c := Defaults()
	c.MemoryMB = 0
	require.NoError(t, c.complete())
	require.GreaterOrEqual(t, c.MemoryMB, leastMemoryMB)
	require.LessOrEqual(t, uint64(c.MemoryMB)<<20, machine/2)
	c.MemoryMB = 300
	require.NoError(t, c.complete())
	require.Equal(t, 300, c.MemoryMB)
}

func TestAHeapOfMediaIsNotLeftToDouble(t *testing.T) {
	t.Setenv("GOGC", "")
	media := make([]byte, 512<<20) // Its pages are never touched.
	runtime.GC()
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { paceCollector(ctx) })
	goal := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	require.Eventually(t, func() bool {
		metrics.Read(goal)
		return goal[0].Value.Uint64() < uint64(len(media))*3/2
	}, time.Minute, 50*time.Millisecond)
	runtime.KeepAlive(media)
	require.Equal(t, 100, collectorPercent(100<<20, 200<<20), "a heap of pointers is left to Go")
}
