package main

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAStampGivesItsAgeAcrossItsWrapAndNoMisreadCellPasses(t *testing.T) {
	drawn := time.UnixMilli(1000*stampPeriod - 700)
	age, valid := stampOf(drawn).age(drawn.Add(4 * time.Second))
	assert.True(t, valid)
	assert.Equal(t, 4*time.Second, age)
	for cell := range stampCells {
		_, valid := (stampOf(drawn) ^ 1<<cell).age(drawn)
		assert.False(t, valid, "cell %d", cell)
	}
	_, valid = stamp(0).age(drawn)
	assert.False(t, valid, "a black picture")
}

func TestAPlayerThatStopsHasStalledUntilTheEnd(t *testing.T) {
	from := time.UnixMilli(1_000_000)
	var frames []frame
	for _, ms := range []int64{-5000, 100, 200, 700, 800} {
		shown := from.Add(time.Duration(ms) * time.Millisecond)
		frames = append(frames, frame{shown.UnixMilli(), height, new(stampOf(from.Add(-time.Second)))})
	}
	want := figures{Samples: 4, MedianMs: 1700, P95Ms: 1800, Stalls: 2, StalledMs: 500 + 1200, FrameRate: 2, Height: height}
	assert.Equal(t, want, measure(frames, from, from.Add(2*time.Second)))
}

func TestAPlayerThatShowsNothingFailsTheRun(t *testing.T) {
	assert.ErrorContains(t, report(io.Discard, []result{{Server: "Tombola", Player: "stock hls.js"}}, false), "no picture was shown")
}
