package fleet

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

// A usage is how an engine spent cores on assignments that it was given at the same instant.
type usage struct {
	// cores is CPU time over wall time.
	cores float64
	// order has each assignment's renditions as they were answered.
	order [][]string
	// together says that each assignment's answers all came in the last fifth of its time.
	together bool
}

// play gives an engine the assignments, and waits for all answers.
func play(t *testing.T, assignments [][]proof.Profile, transcodeAll func([]engine.Rendition), cpuTime func() time.Duration) usage {
	u := usage{order: make([][]string, len(assignments)), together: true}
	var answers sync.WaitGroup
	var mu sync.Mutex
	times, began, before := make([][]time.Duration, len(assignments)), time.Now(), cpuTime()
	for i, profiles := range assignments {
		var renditions []engine.Rendition
		for _, profile := range profiles {
			answers.Add(1)
			renditions = append(renditions, engine.Rendition{Ctx: t.Context(), Profile: profile, Done: func(_ []byte, err error) {
				defer answers.Done()
				if err != nil {
					t.Error(err)
				}
				mu.Lock()
				defer mu.Unlock()
				u.order[i], times[i] = append(u.order[i], profile.Name), append(times[i], time.Since(began))
			}})
		}
		go transcodeAll(renditions)
	}
	answers.Wait()
	u.cores = float64(cpuTime()-before) / float64(time.Since(began))
	for _, at := range times {
		u.together = u.together && slices.Min(at) > slices.Max(at)*4/5
	}
	return u
}

func childrenCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_CHILDREN, &usage) // It fails only for another constant.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// watchChildren samples how many threads of this process's children are on a core or waiting for one. Its result
// is the median of the samples that found any, which is what CPU time over wall time would be on an idle machine.
func watchChildren() (result func() int) {
	var samples []int
	var watcher sync.WaitGroup
	stop, unrelated := make(chan struct{}), map[int]bool{}
	watcher.Go(func() {
		for {
			if n := runnableChildThreads(unrelated); n > 0 {
				samples = append(samples, n)
			}
			select {
			case <-stop:
				return
			case <-time.After(5 * milli):
			}
		}
	})
	return func() int {
		close(stop)
		watcher.Wait()
		if slices.Sort(samples); len(samples) == 0 {
			return 0
		}
		return samples[len(samples)/2]
	}
}

// runnableChildThreads skips whatever ends while it looks.
func runnableChildThreads(unrelated map[int]bool) (n int) {
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if unrelated[p.PID] {
			continue
		}
		if stat, err := p.Stat(); err != nil || stat.PPID != os.Getpid() {
			unrelated[p.PID] = true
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
	version, err := exec.Command("ffmpeg", "-version").Output()
	require.NoError(t, err)
	if regexp.MustCompile(`^ffmpeg version n?([7-9]|\d\d)\.`).Match(version) {
		t.Skip("the lab stands for ffmpeg 5.1; from version 7, a process has a thread for each rendition")
	}
	// The lab stands for a source that is light enough for one process.
	data, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i testsrc2=s=854x480:r=30 -t 2 -c:v libx264 -preset ultrafast -f mpegts -")...).Output()
	require.NoError(t, err)
	source, err := engine.Expect(engine.FFmpeg, &proof.Source{Hash: proof.Sum(data), DurationMs: 2000, Frames: 60}, data)
	require.NoError(t, err)
	ffmpeg, err := engine.New(&identity.Network{Engine: engine.FFmpeg})
	require.NoError(t, err)

	for _, assignments := range [][][]proof.Profile{{ladder}, {ladder[:2], {ladder[1], ladder[0]}}} {
		t.Run(fmt.Sprint(len(assignments), " at once"), func(t *testing.T) {
			var simulated usage
			synctest.Test(t, func(t *testing.T) {
				c := newCPU(6)
				simulated = play(t, assignments, func(renditions []engine.Rendition) {
					var jobs []job
					for _, r := range renditions {
						jobs = append(jobs, job{r, burst{cpu: time.Duration(r.Profile.Height) * milli}})
					}
					runProcess(c, jobs, false, produceNothing)
				}, c.used)
			})
			// On a busy machine one assignment can end long before the other, so the watch ends with the first.
			runnable := sync.OnceValue(watchChildren())
			measured := play(t, assignments, func(renditions []engine.Rendition) {
				done := renditions[0].Done
				renditions[0].Done = func(output []byte, err error) { runnable(); done(output, err) }
				engine.StartWhole(ffmpeg, source, renditions)
			}, childrenCPUTime)
			wanted := runnable()
			t.Logf("ffmpeg wanted %d cores and had %.2f; the lab used %.2f", wanted, measured.cores, simulated.cores)

			// A busy machine gives ffmpeg fewer cores than it wants, and never more.
			require.InDelta(t, simulated.cores, wanted, 0.01)
			require.Less(t, measured.cores, 1.1*simulated.cores)
			require.Equal(t, simulated.order, measured.order)
			require.Equal(t, simulated.together, measured.together)
		})
	}
}
