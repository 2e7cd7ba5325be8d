package replay

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
)

// Go's runtime makes choices by chance, even in a synctest bubble. A simulation is compiled with an overlay that fixes each of them.
// Nothing on disk changes. If a new Go has moved one of these lines, the build says which.

// bubbleChance depends only on how often the bubble has drawn from it.
const bubbleChance = `
var bubbleDraws uint64

//go:nosplit
func scramble(x uint64) uint64 {
	for range 3 {
		x = (x ^ x>>29 + 1) * 0x5851f42d4c957f2d
	}
	return x
}

//go:nosplit
func bubbleChance() uint32 {
	if getg().bubble == nil {
		return cheaprand()
	}
	bubbleDraws++
	return uint32(scramble(bubbleDraws) >> 32)
}
`

var chanceInTheRuntime = []mutant.Edit{
	// Timers that are due at one instant, and the ready cases of a select.
	{File: "runtime/rand.go", Old: "var readRandomFailed bool", New: "var readRandomFailed bool\n" + bubbleChance},
	{File: "runtime/time.go", Old: "t.rand = cheaprand()", New: "t.rand = bubbleChance()"},
	{File: "runtime/select.go", Old: "cheaprandn(uint32(norder + 1))", New: "bubbleChance() % uint32(norder+1)"},
	// The order of maps. It goes by the simulated time, since the number of maps that are made depends on caches.
	{File: "runtime/rand.go", Old: "func rand() uint64 {", New: "func rand() uint64 {\nif b := getg().bubble; b != nil { return scramble(uint64(b.now)) }"},
	{File: "runtime/alg.go", Old: "hashkey[i] = uintptr(bootstrapRand())", New: "hashkey[i] = uintptr(scramble(uint64(i)))"},
	{File: "runtime/alg.go", Old: "key[i] = bootstrapRand()", New: "key[i] = scramble(uint64(i))"},
	// Package rand takes from the same source, and must not give one number twice in an instant.
	{
		File: "math/rand/v2/rand.go", Old: "func (runtimeSource) Uint64() uint64 {\n\treturn runtime_rand()",
		New: "var draws uint64\n\n//go:norace\nfunc (runtimeSource) Uint64() uint64 {\ndraws++\nreturn runtime_rand() + draws*0x5851f42d4c957f2d",
	},
	// The scheduler: time slices, the shuffling under -race, the turn of the global queue, and the runtime's own goroutines jumping the queue.
	{File: "runtime/proc.go", Old: "const forcePreemptNS = ", New: "const forcePreemptNS = 1_000_000 * "},
	{File: "runtime/proc.go", Old: "const randomizeScheduler = raceenabled", New: "const randomizeScheduler = false"},
	{File: "runtime/proc.go", Old: "pp.schedtick%61 == 0", New: "false"},
	{File: "runtime/proc.go", Old: "if !haveSysmon && next {", New: "if gp.bubble == nil {"},
	// A goroutine that waits for a disk lets others run first, or not, by how long that takes.
	{File: "runtime/proc.go", Old: "if retake(now) != 0 {", New: "if false {"},
	// A context cancels its children in the order of their addresses.
	{File: "context/context.go", Old: "\tchildren map[canceler]struct{}", New: "\tborn []canceler\n\tchildren map[canceler]struct{}"},
	{File: "context/context.go", Old: "p.children[child] = struct{}{}", New: "p.children[child], p.born = struct{}{}, append(p.born, child)"},
	{File: "context/context.go", Old: "for child := range c.children {", New: "for _, child := range c.born {\nif _, lives := c.children[child]; !lives { continue }"},
	// A mutex changes its rules for a waiter that has waited a real millisecond.
	{File: "runtime/sema.go", Old: "func internal_sync_nanotime() int64 {\n\treturn nanotime()", New: "func internal_sync_nanotime() int64 {\n\treturn 1"},
}

// fixedRuntime returns chanceInTheRuntime, for the Go that is installed.
func fixedRuntime(t *testing.T) (edits []mutant.Edit) {
	root, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	for _, e := range chanceInTheRuntime {
		e.File = filepath.Join(strings.TrimSpace(string(root)), "src", e.File)
		edits = append(edits, e)
	}
	return edits
}
