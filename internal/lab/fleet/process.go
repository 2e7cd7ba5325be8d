package fleet

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/worker/engine"
)

// A job is a rendition and the work that it takes.
type job struct {
	engine.Rendition
	work burst
}

// runProcess spends the work of one assignment as the ffmpeg engine does. One thread makes the renditions in turn
// for as long as any of them is wanted, and all are answered at its end. Meanwhile, produce makes the bytes.
// An oversubscribed worker has so many slots that a process can get under half of a core.
func runProcess(c *cpu, jobs []job, oversubscribed bool, produce func(engine.Rendition) ([]byte, error)) {
	running, exit := context.WithCancel(context.Background())
	defer exit()
	t, mayStarve := c.newThread(), oversubscribed
	defer t.cancel()
	var abandoned atomic.Int32
	for i, j := range jobs {
		defer context.AfterFunc(j.Ctx, func() {
			if int(abandoned.Add(1)) == len(jobs) {
				exit()
			}
		})()
		if i == len(jobs)-1 {
			j.work.done = exit
		}
		t.submit(j.work)
		mayStarve = mayStarve || j.work.slowdown > 1
	}
	if mayStarve {
		go reportStarvation(running, t, jobs)
	}
	outputs, errs := make([][]byte, len(jobs)), make([]error, len(jobs))
	for i, j := range jobs {
		outputs[i], errs[i] = produce(j.Rendition)
	}
	<-running.Done()
	for i, j := range jobs {
		if j.Ctx.Err() == nil {
			j.Done(outputs[i], errs[i])
		}
	}
}

// reportStarvation tells all of a process's jobs of each interval in which it had under half of a core.
func reportStarvation(ctx context.Context, t *thread, jobs []job) {
	var before time.Duration
	for since := time.Now(); pace.Sleep(ctx, engine.StarvedEvery); since = time.Now() {
		worked := t.used()
		s := engine.Starvation{Worked: worked, Share: float64(worked-before) / float64(time.Since(since))}
		before = worked
		for _, j := range jobs {
			if s.Share < 0.5 && j.Starved != nil {
				j.Starved(s)
			}
		}
	}
}
