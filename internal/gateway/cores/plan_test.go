package cores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// load offers work for so many cores, of which the plan's can do only their share. It reports whether it was ever short.
func (p *plan) load(cores float64, lag, lasting time.Duration) (short bool) {
	for range lasting / sampleEvery {
		used := min(cores, float64(p.cores))
		p.observe(sample{span: sampleEvery, cpu: time.Duration(used * float64(sampleEvery)), lag: lag})
		short = short || p.short
	}
	return short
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
		require.False(t, p.load(step.load, 0, step.lasting), step)
		require.Equal(t, step.cores, p.cores, step)
	}
}

func TestOnlyALastingShortageCounts(t *testing.T) {
	for name, behind := range map[string]func(*plan, time.Duration) bool{
		"its cores are full":  func(p *plan, d time.Duration) bool { return p.load(3, 0, d) },
		"others take its CPU": func(p *plan, d time.Duration) bool { return p.load(0.2, 2*late, d) },
	} {
		p := &plan{cores: 2, most: 2}
		for range 10 {
			require.False(t, behind(p, 3*time.Second), name)
			require.False(t, p.load(1.5, 0, 4*time.Second), name)
		}
		require.True(t, behind(p, time.Hour), name)
		p.load(1, 0, time.Second)
		require.True(t, p.short, "%s: a lull does not end it", name)
		p.load(1, 0, shortAfter)
		require.False(t, p.short, name)
	}
}

func TestAPauseIsNoShortage(t *testing.T) {
	p := plan{cores: 1, most: 2}
	p.observe(sample{span: time.Minute, lag: time.Minute})
	require.False(t, p.short)
}
