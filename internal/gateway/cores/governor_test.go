package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/tier"
)

func TestGovernorGivesUpIdleCoresUntilItStops(t *testing.T) {
	tier.System(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { assert.NoError(t, new(Governor).Run(ctx)) })
	require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == fewest }, time.Minute, 20*time.Millisecond)
	stop()
	running.Wait()
	require.Equal(t, 8, runtime.GOMAXPROCS(0))
}
