package cores

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACollectionIsDueJustBeforeTheRuntimesOwn(t *testing.T) {
	due := func(was, is float64) bool {
		return heap{100, is, 200, leastScanned}.dueAfter(heap{live: 100, allocated: was})
	}
	require.False(t, due(168, 170))
	require.True(t, due(177, 179))
	require.True(t, due(130, 160), "a heap that grows fast would be past it by the next sample")
	require.False(t, due(195, 190), "it is being swept")
	require.False(t, heap{101, 195, 202, leastScanned}.dueAfter(heap{live: 100, allocated: 170}), "one has just ended")
	require.False(t, heap{100, 195, 200, leastScanned / 2}.dueAfter(heap{live: 100, allocated: 170}), "it is nearly all media")
}

func TestACollectionHasMoreCoresAndDoesNotCountAsLoad(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := steering{plan: plan{cores: 1, most: 8}, heap: readHeap()}
	s.collect()
	require.Equal(t, 3, runtime.GOMAXPROCS(0))
	<-s.collection
	s.steer(sampleEvery, 3*sampleEvery, 0)
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
	require.Nil(t, s.collection)
}
