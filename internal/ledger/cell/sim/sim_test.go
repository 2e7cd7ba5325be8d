package sim

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/process/pace"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 32, "how many networks to simulate")
	tries     = flag.Uint64("tries", 1, "how often to play each seed, since goroutines that wake at one instant run in any order")
	until     = flag.String("until", "", "a promise, such as P7: skip the seeds that are left once one has broken it")
)

// recovery is how long after the last fault everything must be whole again.
const recovery = time.Minute

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	debug.SetGCPercent(800)
	os.Exit(m.Run())
}

// play runs one seed: calm, faults, recovery, and then every draw.
func play(seed uint64, planOf func(*dice) *plan) *oracle {
	ctx, end := context.WithCancel(context.Background())
	faults := newDice(seed, 0)
	w := &world{ctx: ctx, began: time.Now(), dice: newDice(seed, 1), plan: planOf(faults), money: new(moneyGroup), oracle: newOracle()}
	defer w.tasks.Wait()
	defer end()
	w.net = &network{shutUntil: map[[2]string]time.Time{}, mishapOneIn: w.plan.mishapOneIn}
	for _, number := range w.plan.cells {
		w.cells = append(w.cells, w.newCell(number))
		for range w.plan.gateways {
			w.gateways = append(w.gateways, &gatewayHost{name: fmt.Sprint("gateway-", len(w.gateways)+1), cell: number})
		}
	}
	w.tell("%+v", *w.plan)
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

	if time.Sleep(calmStart); w.plan.plain {
		w.playPlain(faults)
	} else {
		w.playFaults(faults)
	}
	w.heal()
	w.settle()
	return w.oracle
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
	if total, all := playSeeds(t, newPlan); all {
		require.Greater(t, 10*total.tasksOnCellLease, total.listed, "too little happens in outages")
		require.NotZero(t, min(total.standbyWins, total.bansInCell, total.confirmed, total.restores))
	}
}

func TestPromisesHoldWithSeveralCells(t *testing.T) {
	if total, all := playSeeds(t, newPlanOfCells); all {
		require.NotZero(t, min(total.tasksOnCellLease, total.standbyWins, total.bansInCell, total.confirmed, total.restores, total.rescued, total.moves))
	}
}

// playSeeds reports whether it played enough of them to reach all that they are meant to.
func playSeeds(t *testing.T, planOf func(*dice) *plan) (total counts, enough bool) {
	count := *seeds
	if testing.Short() {
		count = min(count, 8)
	}
	var mu sync.Mutex
	var found atomic.Bool
	t.Run("seed", func(t *testing.T) {
		for run := range count * *tries {
			seed := *firstSeed + run%count
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				if found.Load() {
					t.SkipNow()
				}
				var o *oracle
				synctest.Test(t, func(*testing.T) { o = play(seed, planOf) })
				if violation := o.violation.Load(); violation != nil {
					found.CompareAndSwap(false, strings.HasPrefix(*violation, "broken: "+*until+":"))
					t.Fatalf("%s\n%s", *violation, &o.story)
				}
				mu.Lock()
				defer mu.Unlock()
				total.add(o.counts)
			})
		}
	})
	t.Logf("%+v", total)
	return total, count >= 32
}
