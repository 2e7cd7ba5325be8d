package sim

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/pace"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed")
	seeds     = flag.Uint64("seeds", usualSeeds, "how many networks to simulate for each plan")
)

// usualSeeds are enough to reach all that the runs are meant to.
const usualSeeds = 32

// recovery is how long after the last fault everything must be whole again.
const recovery = time.Minute

// play runs one seed: calm, faults, recovery, and then every draw.
func play(seed uint64, planOf func(*dice) *plan) outcome {
	ctx, end := context.WithCancel(context.Background())
	faults := newDice(seed, 0)
	w := &world{ctx: ctx, began: time.Now(), dice: newDice(seed, 1), plan: planOf(faults), money: new(moneyGroup), oracle: newOracle()}
	defer w.tasks.Wait()
	defer end()
	w.tasks.Go(w.collectGarbage)
	w.net = &network{shutUntil: map[[2]string]time.Time{}, mishapOneIn: w.plan.mishapOneIn}
	for _, number := range w.plan.cells {
		w.cells = append(w.cells, w.newCell(number))
		for range w.plan.gateways {
			w.gateways = append(w.gateways, &gatewayHost{name: fmt.Sprint("gateway-", len(w.gateways)+1), cell: number})
		}
	}
	w.tell("%s", w.plan)
	w.found()
	for _, g := range w.cells {
		g.playlists.elect(false)
		g.elect(nil)
	}
	for _, h := range w.gateways {
		w.tasks.Go(func() { w.host(h) })
	}
	for _, c := range w.channels {
		w.tasks.Go(func() { w.broadcast(c) })
	}
	w.tasks.Go(func() {
		pace.Repeat(ctx, segmentTime, func() {
			for _, g := range w.cells {
				g.playlists.show()
			}
			w.checkCopies()
		})
	})
	w.tasks.Go(func() { pace.Repeat(ctx, 15*time.Second, w.checkBalances) })

	switch time.Sleep(calmStart); {
	case w.plan.story != nil:
		w.plan.story(w, faults)
	case w.plan.plain:
		w.playPlain(faults)
	default:
		w.playFaults(faults)
	}
	w.heal()
	w.settle()
	return w.outcome()
}

func (w *world) heal() {
	w.tell("all faults end")
	w.healed.Store(true)
	w.net.heal()
	w.emptying.Wait()
	time.Sleep(recovery)
	w.checkOnAir(steady)
	w.checkOnAir(moderated)
	w.awaitVerdicts()
	w.checkMerged(w.inspect())
}

// settle stops the gateways, and then draws all rounds at once, up to the last book's charge.
func (w *world) settle() {
	w.over.Store(true)
	for _, h := range w.gateways {
		if g := h.process.Load(); g != nil {
			w.tasks.Go(g.stop)
		}
	}
	time.Sleep(sendFor + 5*roundTime)
	l := w.money.current()
	for range 3 * w.inspect().Rules.BookRounds {
		l.draw()
	}
	w.checkBalances()
	w.checkPay(w.inspect())
}

func TestPromisesHoldThroughFaults(t *testing.T) {
	if total := newPlayer(t).keepsPromises(t, oneCell, *seeds); *seeds >= usualSeeds {
		require.Greater(t, 10*total.tasksOnCellLease, total.listed, "too little happens in outages")
		require.NotZero(t, min(total.standbyWins, total.bansInCell, total.confirmed, total.restores))
	}
}

func TestPromisesHoldWithSeveralCells(t *testing.T) {
	if total := newPlayer(t).keepsPromises(t, twoCells, *seeds); *seeds >= usualSeeds {
		require.NotZero(t, min(total.tasksOnCellLease, total.standbyWins, total.bansInCell, total.confirmed, total.restores, total.rescued, total.moves))
	}
}

func TestPromisesHoldThroughEachStory(t *testing.T) {
	p := newPlayer(t)
	for _, name := range slices.Sorted(maps.Keys(stories)) {
		t.Run(name, func(t *testing.T) { p.keepsPromises(t, name, max(*seeds/8, 1)) })
	}
}

func (p player) keepsPromises(t *testing.T, plan string, count uint64) (total counts) {
	for o := range p.playSeeds(t, plan, count) {
		if total.add(o.Counts); len(o.Violations) > 0 {
			t.Errorf("seed %d of the plan %q: %v\n%s", o.Seed, plan, o.Violations, o.Story)
		}
	}
	t.Logf("%+v", total)
	return total
}

func TestASeedReplaysExactly(t *testing.T) {
	p := newPlayer(t)
	for _, plan := range []string{oneCell, twoCells} {
		first := slices.Collect(p.playSeeds(t, plan, max(*seeds/8, 2)))
		for again := range p.playSeeds(t, plan, uint64(len(first))) {
			assert.Equal(t, first[again.Seed-*firstSeed], again, "seed %d of the plan %q has run differently", again.Seed, plan)
		}
		assert.NotEqual(t, first[0].Trace, first[1].Trace)
	}
}
