package engine_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/media/segment"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/proof"
)

var busyShare = flag.Float64("busy", 0.9, "the share of the cores that BenchmarkBusyWorker fills")

// BenchmarkBusyWorker times the wait from a 720p30 segment's end, with and without turns. Each takes rounds of 12 s, with the same arrivals.
// One segment in twenty is a rerun, which comes whole. Give it cores of its own.
func BenchmarkBusyWorker(b *testing.B) {
	const round, rerunEvery, length = 12 * time.Second, 20, 2 * time.Second
	segments, ladder, cores := sources(b, formats[0]), proof.DefaultLadder(), runtime.GOMAXPROCS(0)
	var chunks [][]segment.Prefix
	for _, source := range segments {
		chunks = append(chunks, chunksOf(source))
	}
	type way struct {
		name               string
		engine             engine.Engine
		waits, reruns, cpu []time.Duration
	}
	ways := []*way{{name: "all at once", engine: engine.WithoutTurns(b)}, {name: "by turns", engine: engine.Installed(b)}}
	var mu sync.Mutex
	run := func(w *way, seed uint64, channels float64) {
		dice, began := rand.New(rand.NewPCG(seed, 1)), time.Now()
		var all sync.WaitGroup
		lanes := math.Ceil(channels)
		for range int(lanes) {
			// A lane is a channel, less the share of segments that go to other workers.
			for at := time.Duration(dice.Float64() * float64(length)); at < round; at += length + time.Duration(2*dice.Float64()*(lanes/channels-1)*float64(length)) {
				i, rerun := dice.IntN(len(segments)), dice.IntN(rerunEvery) == 0
				all.Go(func() {
					time.Sleep(time.Until(began.Add(at)))
					cpu, wait := asAWorker(b, w.engine, segments[i], map[bool][]segment.Prefix{false: chunks[i]}[rerun], ladder...)
					mu.Lock()
					defer mu.Unlock()
					if w.cpu = append(w.cpu, cpu); rerun {
						w.reruns = append(w.reruns, wait)
					} else if at < round-length {
						w.waits = append(w.waits, wait)
					}
				})
			}
		}
		all.Wait()
	}
	// A segment takes more CPU on a full machine, and a shared one's speed drifts. So each round is sized by the last, and the first by a trial.
	trial := &way{engine: ways[0].engine}
	run(trial, 0, float64(cores))
	last := trial.cpu
	for seed := uint64(1); b.Loop(); seed++ {
		for _, w := range ways {
			had := len(w.cpu)
			run(w, seed, *busyShare*float64(cores)*length.Seconds()/median(last))
			last = w.cpu[had:]
		}
	}
	for _, w := range ways {
		slices.Sort(w.waits)
		at := func(share float64) int64 { return w.waits[int(share*float64(len(w.waits)-1))].Milliseconds() }
		fmt.Printf("%s on %d cores: %d waits, p50 %d, p90 %d, p99 %d ms; %d reruns, p50 %.0f ms; %.0f ms of CPU a segment\n",
			w.name, cores, len(w.waits), at(0.5), at(0.9), at(0.99), len(w.reruns), 1000*median(append(w.reruns, 0)), 1000*median(w.cpu))
	}
}
