package scenario

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/proof"
)

func TestAWorkerHasACoreForEachSlotUnlessToldOtherwise(t *testing.T) {
	p, err := load("smoke.yaml", "workers.normal.slots={min: 2, max: 20}", "workers.small={cores: 2}")
	require.NoError(t, err)
	for _, w := range p.Workers {
		if w.Group == "small" {
			require.Equal(t, []int{6, 2}, []int{w.Slots, w.Cores})
		} else {
			require.Equal(t, w.Slots, w.Cores)
		}
	}
}

func TestMisbehaviourRampsUpEndsAndKeepsToOneRendition(t *testing.T) {
	p, err := load("smoke.yaml",
		"workers.a={strategy: wrong, share: 0.8, from_s: 2, ramp_s: 4, until_s: 10, rendition: 480p}", "workers.b={strategy: wrong, ramp_s: 12}")
	require.NoError(t, err)
	ladder := proof.DefaultLadder()
	for second, want := range map[time.Duration]float64{1: 0, 3: 0.2, 4: 0.4, 6: 0.8, 9: 0.8, 10: 0} {
		share, open := p.Workers[0].ShareAt(second*time.Second, 1, ladder[1])
		require.InDelta(t, want, share, 1e-9)
		require.Equal(t, want > 0, open)
	}
	_, open := p.Workers[0].ShareAt(9*time.Second, 1, ladder[0])
	require.False(t, open)
	share, _ := p.Workers[1].ShareAt(0, 1, ladder[0])
	require.InDelta(t, 0.5, share, 1e-9, "the ramp starts with the warm-up")
}

func TestMistakesInWorkersAndTargetsAreNamed(t *testing.T) {
	for override, want := range map[string]string{
		"workers.normal.cores=0":                            "cores must be at least 1",
		"workers.normal.until_s=5":                          "needs a strategy",
		"workers.a={strategy: idle, rendition: 4k}":         `"4k" is not one of [720p`,
		"workers.a={strategy: idle, from_s: 5, until_s: 5}": "until_s must be after from_s",
		"targets.incomplete.channels=news":                  `no group of channels named "news"`,
		"targets.incomplete={from_s: 9, until_s: 3}":        "until_s after it",
	} {
		_, err := load("smoke.yaml", override)
		require.ErrorContains(t, err, want)
	}
}
