package sim

import (
	"cmp"
	"flag"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"
)

var (
	seeds  = flag.Uint64("seeds", 50, "how many seeds each test plays")
	replay = flag.Uint64("seed", 0, "play this seed alone, and trace it")
)

func TestSeeds(t *testing.T) {
	playSeeds(t, Usual,
		"lost write", "empty disk", "old disk", "power loss", "partition", "one-way cut", "pause", "bad network", "wrong clock",
		"snapshot sent", "members changed", "down for good", "read", "win", "repeated claim", "late void",
		"registered win", "loser dropped", "held win paid", "held win forfeited", "overturned evidence")
}

func TestSmallClusters(t *testing.T) {
	playSeeds(t, Small, "empty disk", "old disk", "outgrown disk", "changed from 1 members", "changed from 2 members", "changed from 3 members")
}

func TestNarrowLinks(t *testing.T) { playSeeds(t, Narrow, "congested", "members changed", "old disk") }

// playSeeds requires that each of the events came about in some run.
func playSeeds(t *testing.T, shape Shape, events ...string) {
	if *replay != 0 {
		_, err := Run(shape, *replay, os.Stdout)
		assert.NoError(t, err)
		return
	}
	var mu sync.Mutex
	counts := map[string]int{}
	failures := make([]error, *seeds+1)
	runs, ctx := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := uint64(1); seed <= *seeds && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			report, err := Run(shape, seed, nil)
			mu.Lock()
			defer mu.Unlock()
			for what, n := range report.Counts {
				counts[what] += n
			}
			failures[seed] = err
			return err
		})
	}
	if runs.Wait() != nil {
		// Which seed fails first depends on the machine. The lowest that fails does not.
		t.Fatalf("%v\nreplay it with: go test ./internal/raft/sim -run %s -v -seed N", cmp.Or(failures...), t.Name())
	}
	t.Log(counts)
	for _, what := range events {
		assert.Positive(t, counts[what], "no run had %q", what)
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	digests := map[uint64]bool{}
	for seed := range uint64(5) {
		first, _ := Run(Usual, seed, nil)
		second, _ := Run(Usual, seed, nil)
		assert.Equal(t, first, second)
		digests[first.Digest] = true
	}
	assert.Len(t, digests, 5)
}
