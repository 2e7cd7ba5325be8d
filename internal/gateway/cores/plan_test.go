package cores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// load offers work for so many cores, of which the plan's can do only their share.
func (p *plan) load(cores float64, lasting time.Duration) {
	for range lasting / sampleEvery {
		p.observe(sampleEvery, time.Duration(min(cores, float64(p.cores))*float64(sampleEvery)), 0)
	}
}

func TestCoresFollowTheLoad(t *testing.T) {
	p := plan{cores: 32, most: 32}
	for _, step := range []struct {
		load    float64
		lasting time.Duration
		cores   int
	}{
		{0.4, settleFor, 1},
		{1.5, 2 * settleFor, 3},
		{25, 4 * sampleEvery, 32},
		{25, time.Minute, 32},
		{4, 2 * settleFor, 7},
		{0, 2 * settleFor, 1},
	} {
		p.load(step.load, step.lasting)
		require.Equal(t, step.cores, p.cores, step)
	}
}

func TestUseCountsOtherProgramsAndTheProcessesOwnLimit(t *testing.T) {
	use := func(used time.Duration, spare, most float64, cores int) Use {
		s := sample{at: time.Unix(1, 0), cpu: used, spare: spare, cores: cores}
		s.measure(&sample{at: time.Unix(0, 0), cores: 8}, most)
		return s.Use
	}
	require.Equal(t, Use{1, 2, 0}, use(2*time.Second, 6, 2, 8), "it fills what it may use")
	require.Equal(t, Use{0.875, 1, 1}, use(time.Second, 1, 8, 8), "other programs fill its machine")
	require.Equal(t, Use{0.125, 1, 7}, use(time.Second, 0, 8, 0), "the kernel does not tell")
	require.Equal(t, Use{0.125, 1, 7}, use(time.Second, -9000, 8, 4), "it has just lost four cores, and their totals")
}

func TestCoresGrowWhenMessagesWaitThoughTheyNeverLookFull(t *testing.T) {
	p := plan{cores: 2, most: 32}
	p.observe(sampleEvery, sampleEvery, 2*behind)
	require.Equal(t, 2, p.cores, "the collector ran")
	p.observe(time.Second, sampleEvery, time.Second)
	require.Equal(t, 2, p.cores, "the process was paused")
	for range 5 {
		p.observe(sampleEvery, sampleEvery, 2*behind)
		require.Equal(t, 4, p.cores, "they grow only as long as that gets the process more CPU")
	}
	p.observe(sampleEvery, 2*sampleEvery, 2*behind)
	require.Equal(t, 7, p.cores)
}
