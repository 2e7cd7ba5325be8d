package engine

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tombola-live/tombola/internal/media/clip"
	"github.com/tombola-live/tombola/internal/worker/engine/enginetest"
	"github.com/tombola-live/tombola/proof"
)

func TestOnlyTheHeaviestThreadOfLateKeepsItsPriority(t *testing.T) {
	job := func(decoder, encoder float64) []stage {
		return []stage{{loads: loads{"dec0": decoder, "enc0": encoder}}}
	}
	b, alone, heavy, beside, rerun := new(balance), job(100, 200), job(800, 400), job(100, 200), job(100, 200)
	synctest.Test(t, func(*testing.T) {
		b.weigh(alone, false)
		b.weigh(heavy, false)
		b.weigh(beside, false)
		b.weigh(rerun, true)
	})
	require.Equal(t, map[string]int{"": 0, "dec0": 3, "enc0": 0}, alone[0].niceness)
	require.Equal(t, map[string]int{"": 0, "dec0": 0, "enc0": 3}, heavy[0].niceness)
	require.Equal(t, map[string]int{"": 6, "dec0": 9, "enc0": 6}, beside[0].niceness)
	require.Equal(t, alone[0].niceness, rerun[0].niceness)
}

func TestALighterThreadRunsAtALowerPriority(t *testing.T) {
	t.Parallel()
	e, engine := expect(t, FFmpeg, clip.Segment(0), 0, 60), installed(t)
	if engine.layout == overPipes {
		engine.layout.lightRendition = size{320, 240}.pixelRate(60_000)
	}
	s, prefixes := start(t.Context(), engine, e.Source.Header(), proof.Profile{Height: 360, Kbps: 700}, proof.Profile{Height: 32, Kbps: 50}), enginetest.Prefixes(e)
	s.Write(prefixes[len(prefixes)/4])
	require.NoError(t, s.await(prefixes[len(prefixes)/4].Ms))
	p := s.Transcoder.(*transcoder).encoder.(*ffmpegEncoder).pipeline.Load()
	var priorities []int
	for _, proc := range p.processes {
		threads, err := filepath.Glob("/proc/" + strconv.Itoa(proc.pid) + "/task/*")
		require.NoError(t, err)
		for _, thread := range threads {
			id, _ := strconv.Atoi(filepath.Base(thread))
			priority, err := unix.Getpriority(unix.PRIO_PROCESS, id)
			require.NoError(t, err)
			priorities = append(priorities, priority)
		}
	}
	own, err := unix.Getpriority(unix.PRIO_PROCESS, os.Getpid())
	require.NoError(t, err)
	if own == 1 {
		t.Skip("it runs at the lowest priority already")
	}
	require.Equal(t, own, slices.Max(priorities))
	require.Less(t, slices.Min(priorities), own)
	_, err = s.finish(e)
	require.NoError(t, err)
}
