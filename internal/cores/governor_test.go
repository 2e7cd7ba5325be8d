package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGovernorGivesUpIdleCoresAndTakesThemBack(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { assert.NoError(t, new(Governor).Run(ctx)) })
	reaches := func(cores int) {
		require.Eventually(t, func() bool { return runtime.GOMAXPROCS(0) == cores }, time.Minute, 20*time.Millisecond)
	}
	reaches(1)
	for range 4 {
		running.Go(func() {
			for ctx.Err() == nil {
				continue
			}
		})
	}
	reaches(2)
}
