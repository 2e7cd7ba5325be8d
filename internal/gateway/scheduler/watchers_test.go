package scheduler

import (
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

var watchFor = flag.Duration("watch-for", 2*time.Minute, "simulated time for which each watching cheat meets each fleet")

// fleetLags give the median time that honest workers add to a part, at a time since the start.
var fleetLags = map[string]func(time.Duration) time.Duration{
	"healthy": func(time.Duration) time.Duration { return 50 * time.Millisecond },
	"busy":    func(time.Duration) time.Duration { return 180 * time.Millisecond },
	"swamped": func(time.Duration) time.Duration { return 500 * time.Millisecond },
	"bursts": func(at time.Duration) time.Duration {
		if at%time.Minute < 10*time.Second {
			return 500 * time.Millisecond
		}
		return 50 * time.Millisecond
	},
}

// watcherLags give the time that a watching worker chooses to add to its own parts.
var watcherLags = map[string]time.Duration{"quick": 0, "trailing": 120 * time.Millisecond, "past the hold": 210 * time.Millisecond}

// looksUnchecked reports whether a job's parts all had a worker's own receipt, and appeared as soon as its hold and its own lag allowed.
func (log *partLog) looksUnchecked(rendition int, w *Worker, lag time.Duration) bool {
	for index, outputs := range log.released {
		if outputs[rendition].Receipt.Worker != w.Key || log.releasedAfter[index] > max(log.outcome.hold+TickEvery-1, lag+3*TickEvery) {
			return false
		}
	}
	return len(log.released) >= 3
}

// One operator's workers watch the playlist. They would spoil the last part of each job that looks unchecked,
// and be convicted of it if anyone else makes that job too.
func TestAWatchingWorkerWouldBeConvictedOfAtLeastFourInAHundredJobs(t *testing.T) {
	for fleet, fleetLag := range fleetLags {
		for watcher, ownLag := range watcherLags {
			t.Run(fleet+"/"+watcher, func(t *testing.T) {
				t.Parallel()
				w, watchers := watchedWorld(fleetLag, ownLag)
				var logs []*partLog
				w.offer(40, *watchFor, func(channel int, _ ...func(*outcome)) *outcome {
					logs = append(logs, new(partLog))
					return w.stream(channel, logs[len(logs)-1].follow)
				})
				w.run(2 * lookBackFor)

				var spoiled, convicting float64
				for _, log := range logs {
					for i, j := range log.outcome.jobs {
						if j.has(func(t *task) bool {
							return t.output != nil && slices.Contains(watchers, t.worker) && log.looksUnchecked(i, t.worker, ownLag)
						}) {
							spoiled++
							convicting += float64(min(len(j.tasks)-1, 1))
						}
					}
				}
				rate := convicting / spoiled
				t.Logf("%.2f%% of %.0f jobs; referees reran %.2f%% of all", 100*rate, spoiled, 25*float64(w.Counts.PartReruns)/float64(len(logs)))
				const least = 0.04
				assert.Greater(t, spoiled, 500.0)
				assert.GreaterOrEqual(t, rate, least-2*math.Sqrt(least/spoiled), "less two standard errors")
			})
		}
	}
}

func watchedWorld(fleetLag func(time.Duration) time.Duration, ownLag time.Duration) (w *world, watchers []*Worker) {
	w = newWorld(18, 2)
	for range 6 {
		watchers = append(watchers, w.join(Member{Operator: "watchers"}, false).Worker)
	}
	began := w.clock
	for _, f := range w.fleet {
		f.MakesParts = true
		f.answer = func(task *fakeTask) {
			task.partLag = time.Duration(float64(fleetLag(w.clock.Sub(began))) * math.Exp(0.4*w.noise.NormFloat64()))
		}
		if slices.Contains(watchers, f.Worker) {
			f.answer = func(task *fakeTask) { task.partLag = ownLag }
		}
	}
	return w, watchers
}
