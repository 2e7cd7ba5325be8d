// Package replay runs a simulation so that a seed gives the same run each time. It is for tests only.
//
// Each seed is played by a process of its own: the simulation's tests, compiled with a runtime that takes no chances, on one thread.
package replay

import (
	"bytes"
	"context"
	"encoding/json"
	"iter"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/tier"
)

// playersAtOnce is the most processes that one test runs.
const playersAtOnce = 4

// A Player is the path of a program.
type Player string

// NewPlayer compiles a package's tests, with any planted faults. Without one, it has the race detector if this process has.
func NewPlayer(t *testing.T, pkg string, faults ...mutant.Edit) Player {
	tier.System(t) // The first build compiles the standard library again.
	var flags []string
	if build, _ := debug.ReadBuildInfo(); len(faults) == 0 && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		flags = append(flags, "-race")
	}
	return Player(mutant.BuildTests(t, pkg, append(fixedRuntime(t), faults...), flags...))
}

// Play runs the package's TestPlay with some flags, and reads what that has given to Print. It returns all that was printed too.
func (p Player) Play(t *testing.T, outcome any, flags ...string) (output string, _ error) {
	cmd := exec.CommandContext(t.Context(), string(p), append([]string{"-test.run", "^TestPlay$"}, flags...)...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off", "GORACE=atexit_sleep_ms=0")
	cmd.Env = append(cmd.Env, "TMPDIR="+t.TempDir()) // Its names for temporary folders are not random either.
	printed, err := cmd.CombinedOutput()
	if err == nil {
		err = json.NewDecoder(bytes.NewReader(printed)).Decode(outcome)
	}
	return string(printed), err
}

// Print is the body of a TestPlay. It plays a seed on a simulated clock, and prints the outcome.
func Print[Outcome any](t *testing.T, seed uint64, play func(*testing.T) Outcome) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	cryptotest.SetGlobalRandom(t, seed)
	var outcome Outcome
	synctest.Test(t, func(t *testing.T) { outcome = play(t) })
	require.NoError(t, json.NewEncoder(os.Stdout).Encode(outcome))
}

// CollectGarbage does so until ctx ends, and only while every goroutine waits. At any other moment it would send the one that runs to the back of the queue.
func CollectGarbage(ctx context.Context, every time.Duration) {
	for ; ctx.Err() == nil; time.Sleep(every) {
		synctest.Wait()
		runtime.GC()
	}
}

// Seeds plays some at once, and yields their outcomes in order.
func Seeds[Outcome any](first, count uint64, play func(seed uint64) Outcome) iter.Seq[Outcome] {
	return func(yield func(Outcome) bool) {
		var running []chan Outcome
		defer func() {
			for _, done := range running {
				<-done
			}
		}()
		for next := uint64(0); next < count || len(running) > 0; {
			for ; next < count && len(running) < playersAtOnce; next++ {
				done, seed := make(chan Outcome, 1), first+next
				running = append(running, done)
				go func() { done <- play(seed) }()
			}
			o := <-running[0]
			if running = running[1:]; !yield(o) {
				return
			}
		}
	}
}
