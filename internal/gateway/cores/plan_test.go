package cores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// load offers work for so many cores, of which the plan's can do only their share.
func (p *plan) load(cores float64, lasting time.Duration) {
	for range lasting / sampleEvery {
		p.observe(sample{span: sampleEvery, cpu: time.Duration(min(cores, float64(p.cores)) * float64(sampleEvery))})
	}
}

func TestCoresFollowTheLoad(t *testing.T) {
	p := plan{cores: 32, most: 32}
	for _, step := range []struct {
		load    float64
		lasting time.Duration
		cores   int
	}{
		{0.4, settleFor, 2},
		{1.5, settleFor, 3},
		{25, 4 * sampleEvery, 32},
		{25, time.Minute, 32},
		{4, 2 * settleFor, 7},
		{0, 2 * settleFor, 2},
	} {
		p.load(step.load, step.lasting)
		require.Equal(t, step.cores, p.cores, step)
	}
}

func TestAProcessThatFillsItsCoresHasNoneFree(t *testing.T) {
	m := useMeter{Use: Use{Cores: 2}}
	m.observe(sample{span: time.Second, cpu: 2 * time.Second})
	require.Equal(t, Use{Cores: 2, Used: 2}, m.Use)
	require.InDelta(t, 1, m.Busy(), 0)
}

func TestCoresGrowInABurstWhenMessagesWaitThoughTheyNeverLookFull(t *testing.T) {
	p := plan{cores: 2, most: 32}
	p.observe(sample{span: sampleEvery, cpu: sampleEvery / 2, lag: time.Second, burst: true})
	require.Equal(t, 2, p.cores, "the process was paused")
	p.observe(sample{span: sampleEvery, cpu: sampleEvery, lag: 2 * behind})
	require.Equal(t, 2, p.cores, "this load can be refused")
	p.observe(sample{span: sampleEvery, cpu: sampleEvery, lag: 2 * behind, burst: true})
	require.Equal(t, 8, p.cores)
}
