package fleet

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/testutil/tier"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A usage is how an engine spent cores on a ladder.
type usage struct {
	// cores is CPU time over wall time.
	cores float64
	// order has the renditions as they were answered, and together says that all were in the last fifth of the time.
	order    []string
	together bool
}

// play gives an engine the ladder of a whole source, and waits for all answers.
func play(t *testing.T, start func([]engine.Rendition) engine.Transcoder) (u usage) {
	var answers sync.WaitGroup
	var times []time.Duration
	var renditions []engine.Rendition
	began := time.Now()
	for _, profile := range ladder {
		answers.Add(1)
		renditions = append(renditions, engine.Rendition{Ctx: t.Context(), Profile: profile, Done: func(_ []byte, err error) {
			defer answers.Done()
			assert.NoError(t, err)
			u.order, times = append(u.order, profile.Name), append(times, time.Since(began))
		}})
	}
	transcoder := start(renditions)
	answers.Wait()
	u.cores, u.together = float64(transcoder.Used())/float64(time.Since(began)), slices.Min(times) > slices.Max(times)*4/5
	return u
}

// watchChildren samples how many threads of this process's children are on a core or waiting for one. Its result
// is the mean of the samples that found any, which is what CPU time over wall time would be on an idle machine.
func watchChildren() (result func() float64) {
	var samples, sum float64
	var watcher sync.WaitGroup
	stop, strangers := make(chan struct{}), map[int]bool{}
	watcher.Go(func() {
		for {
			if n := runnableChildThreads(strangers); n > 0 {
				samples, sum = samples+1, sum+float64(n)
			}
			select {
			case <-stop:
				return
			case <-time.After(5 * milli):
			}
		}
	})
	return func() float64 {
		close(stop)
		watcher.Wait()
		return sum / samples
	}
}

// runnableChildThreads skips whatever ends while it looks.
func runnableChildThreads(strangers map[int]bool) (n int) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if strangers[p.PID] {
			continue
		}
		if stat, err := p.Stat(); err != nil || stat.PPID != os.Getpid() {
			strangers[p.PID] = true
			continue
		}
		threads, _ := procfs.AllThreads(p.PID)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State == "R" {
				n++
			}
		}
	}
	return n
}

func TestTheLabSpendsCoresAsTheFFmpegEngineDoes(t *testing.T) {
	tier.System(t)
	data, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=s=1280x720:r=30 -t 2 -c:v libx264 -preset ultrafast -f mpegts -")...).Output()
	require.NoError(t, err)
	source, err := engine.Expect(engine.FFmpeg, &proof.Source{Hash: proof.Sum(data), DurationMs: 2000, Frames: 60}, data)
	require.NoError(t, err)
	ffmpeg, err := engine.New(&identity.Network{Engine: engine.FFmpeg})
	require.NoError(t, err)

	builtin, err := engine.New(&identity.Network{Engine: engine.Builtin})
	require.NoError(t, err)

	var simulated usage
	synctest.Test(t, func(t *testing.T) {
		simulated = play(t, func(renditions []engine.Rendition) engine.Transcoder {
			var jobs []job
			for _, ms := range []time.Duration{400, 250, 150, 100} {
				jobs = append(jobs, job{t.Context(), burst{cpu: ms * milli}})
			}
			header := source.Source.Header()
			s := simulate(newCPU(6), header.NominalMs, jobs, builtin.Start(&header, renditions, nil))
			s.Close(source)
			return s
		})
	})
	runnable := watchChildren()
	measured := play(t, func(renditions []engine.Rendition) engine.Transcoder {
		return engine.StartWhole(ffmpeg, source, renditions)
	})
	wanted := runnable()
	t.Logf("ffmpeg wanted %.2f cores and had %.2f; the lab used %.2f", wanted, measured.cores, simulated.cores)

	// The engine spreads a ladder less evenly than the lab, since small renditions share a process. One thread would fail this.
	require.Greater(t, wanted, 0.6*simulated.cores)
	require.Equal(t, simulated.order, measured.order)
	require.Equal(t, simulated.together, measured.together)
}
