// Package simulated plays the scenarios in testdata with every node in one process, on a simulated clock.
package simulated

import (
	"flag"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/lab"
	"github.com/tombola-live/tombola/internal/lab/report"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

var seed = flag.Int("seed", 1, "of the scenarios")

// simulate runs a subtest on a clock of its own. A killed node may leave goroutines behind, which would have ended with its process.
func simulate(t *testing.T, name string, f func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		defer func() {
			if cause := recover(); cause != nil && !strings.Contains(fmt.Sprint(cause), "main bubble goroutine has exited") {
				panic(cause)
			}
		}()
		synctest.Test(t, f)
	})
}

func TestScenariosKeepTheirPromisesAndTargets(t *testing.T) {
	// The clock stands still while a goroutine waits for a mutex, so one that is held across a wait stops the test for good.
	watchdog := time.AfterFunc(50*time.Minute, func() {
		debug.SetTraceback("all")
		panic("the simulation is stuck; look for a goroutine of a bubble that is not marked as durable")
	})
	t.Cleanup(func() { watchdog.Stop() })
	files, err := filepath.Glob("testdata/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		simulate(t, strings.TrimSuffix(filepath.Base(file), ".yaml"), func(t *testing.T) {
			resolved, err := scenario.Resolve(file, []string{fmt.Sprint("seed=", *seed)})
			require.NoError(t, err)
			dir := t.TempDir()
			require.NoError(t, lab.Simulate(t.Context(), dir, resolved))
			r, err := report.Build(dir)
			require.NoError(t, err)
			r.Summarize(t.Output())
			require.Empty(t, r.Violations)
			require.Empty(t, r.Unsound)
			require.Zero(t, r.Missed(), "targets were missed")
		})
	}
}
