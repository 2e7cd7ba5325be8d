package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"iter"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// Each seed is played by a process of its own: these tests, compiled with the fixed runtime, on one thread.

var playedPlan = flag.String("play", "", "the plan of which this process plays the first seed. The other tests set it")

// playersAtOnce is the most processes that one test runs.
const playersAtOnce = 4

// An outcome is what one run leaves.
type outcome struct {
	Seed uint64
	// Violations is by promise.
	Violations map[string]string
	Story      string
	Counts     counts
	// Trace is a hash of every entry that the money group or a cell committed, and of when it did.
	Trace string
}

// TestPlay is the player's side. It prints an outcome.
func TestPlay(t *testing.T) {
	if *playedPlan == "" {
		t.Skip("the other tests run it")
	}
	slog.SetDefault(slog.New(slog.DiscardHandler))
	cryptotest.SetGlobalRandom(t, *firstSeed)
	var result outcome
	synctest.Test(t, func(*testing.T) { result = play(*firstSeed, planNamed(*playedPlan)) })
	require.NoError(t, json.NewEncoder(os.Stdout).Encode(result))
}

// collectGarbage does so only while every goroutine waits. At any other moment it would send the one that runs to the back of the queue.
func (w *world) collectGarbage() {
	for ; w.ctx.Err() == nil; time.Sleep(20 * time.Second) {
		synctest.Wait()
		runtime.GC()
	}
}

// A player is the path of a program.
type player string

// newPlayer returns one without faults. It has the race detector if this process has.
func newPlayer(t *testing.T) player {
	tier.System(t) // The first build compiles the standard library again.
	var flags []string
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		flags = append(flags, "-race")
	}
	return player(mutant.BuildTests(t, "./internal/ledger/cell/sim", fixedRuntime(t), flags...))
}

func newFaultyPlayer(t *testing.T, fault mutant.Edit) player {
	tier.System(t)
	return player(mutant.BuildTests(t, "./internal/ledger/cell/sim", append(fixedRuntime(t), fault)))
}

// play takes a crash, or a data race, for a violation.
func (p player) play(t *testing.T, plan string, seed uint64) (o outcome) {
	cmd := exec.CommandContext(t.Context(), string(p), "-test.run", "^TestPlay$", "-play", plan, "-first", strconv.FormatUint(seed, 10))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off", "GORACE=atexit_sleep_ms=0")
	output, err := cmd.CombinedOutput()
	if err == nil {
		err = json.NewDecoder(bytes.NewReader(output)).Decode(&o)
	}
	if o.Seed = seed; err != nil {
		o.Violations, o.Story = map[string]string{"the player runs": err.Error()}, string(output)
	}
	return o
}

// playSeeds yields outcomes in the order of their seeds, from the flag's first.
func (p player) playSeeds(t *testing.T, plan string, count uint64) iter.Seq[outcome] {
	return func(yield func(outcome) bool) {
		var running []chan outcome
		defer func() {
			for _, done := range running {
				<-done
			}
		}()
		for next := uint64(0); next < count || len(running) > 0; {
			for ; next < count && len(running) < playersAtOnce; next++ {
				done, seed := make(chan outcome, 1), *firstSeed+next
				running = append(running, done)
				go func() { done <- p.play(t, plan, seed) }()
			}
			o := <-running[0]
			if running = running[1:]; !yield(o) {
				return
			}
		}
	}
}
