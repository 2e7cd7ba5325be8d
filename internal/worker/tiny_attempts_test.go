package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

// The meter holds each attempt to within three times the median one, however little CPU that had.
// Attempts that use a few percent of the CPU must not set the capacity. The times are ffmpeg's.
func TestTinyAttemptsDoNotSetTheCapacity(t *testing.T) {
	type attempt struct {
		cost        work.CPU
		media, used time.Duration
	}
	ladder := attempt{619, 2 * time.Second, 975 * time.Millisecond} // The default one, from 720p30.
	capacity := func(tiny attempt, count int) float64 {
		m := &meter{cores: 8}
		for i := range meterWindow {
			a := ladder
			if i < count {
				a = tiny
			}
			m.observe(time.Now(), 1, a.cost, a.media, a.used)
		}
		return float64(m.capacity())
	}
	truth := capacity(ladder, 0)
	for name, tiny := range map[string]attempt{
		"audio alone":       {10, 2 * time.Second, 0},
		"one frame of 180p": {23, 33 * time.Millisecond, 65 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			got := capacity(tiny, meterWindow/2+1)
			require.InEpsilon(t, truth, got, 0.25, "the capacity is %.2f times what the video shows", got/truth)
		})
	}
}

// These are long enough to count, and come ten to each ladder.
func TestAFloodOfLightAttemptsCountsByItsCPU(t *testing.T) {
	m := &meter{cores: 8}
	truth := m.run(meterWindow, 0.8)
	for range 100 {
		for range 10 {
			m.observe(time.Now(), 1, 10, 500*time.Millisecond, 70*time.Millisecond)
		}
		require.InEpsilon(t, truth, m.run(1, 0.8), 0.25)
	}
}
