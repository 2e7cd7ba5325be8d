package sim

import (
	"flag"
	"iter"
	"strconv"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/testutil/mutant"
	"github.com/tombola-live/tombola/internal/testutil/replay"
)

// Each seed is played by a process of its own. See package replay.

var playedPlan = flag.String("play", "", "the plan of which this process plays the first seed. The other tests set it")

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
	replay.Print(t, *firstSeed, func(*testing.T) outcome { return play(*firstSeed, planNamed(*playedPlan)) })
}

func (w *world) collectGarbage() { replay.CollectGarbage(w.ctx, 20*time.Second) }

type player struct{ replay.Player }

func newPlayer(t *testing.T) player { return player{replay.NewPlayer(t, "./internal/ledger/cell/sim")} }

func newFaultyPlayer(t *testing.T, fault mutant.Edit) player {
	return player{replay.NewPlayer(t, "./internal/ledger/cell/sim", fault)}
}

// play takes a crash, or a data race, for a violation.
func (p player) play(t *testing.T, plan string, seed uint64) (o outcome) {
	output, err := p.Play(t, &o, "-play", plan, "-first", strconv.FormatUint(seed, 10))
	if o.Seed = seed; err != nil {
		o.Violations, o.Story = map[string]string{"the player runs": err.Error()}, output
	}
	return o
}

// playSeeds yields outcomes in the order of their seeds, from the flag's first.
func (p player) playSeeds(t *testing.T, plan string, count uint64) iter.Seq[outcome] {
	return replay.Seeds(*firstSeed, count, func(seed uint64) outcome { return p.play(t, plan, seed) })
}
