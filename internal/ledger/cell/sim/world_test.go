package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// A world is one simulated network. It must be made and used inside a synctest bubble.
type world struct {
	// ctx ends with the simulation, and tasks has every goroutine.
	ctx   context.Context
	tasks sync.WaitGroup
	began time.Time
	// dice is for all chances but the plan's.
	*dice
	plan *plan

	net      *network
	money    *moneyGroup
	cells    []*cellGroup
	gateways []*gatewayHost
	channels []channel
	workers  []worker
	// emptying counts staff's work on a lost cell.
	emptying sync.WaitGroup
	*oracle
}

// cell returns nil for cell 0 of a network that does not use it.
func (w *world) cell(number uint32) *cellGroup {
	if at := slices.IndexFunc(w.cells, func(g *cellGroup) bool { return g.number == number }); at >= 0 {
		return w.cells[at]
	}
	return nil
}

// anyCell draws nothing if there is only one.
func (w *world) anyCell(d *dice) *cellGroup {
	if len(w.cells) == 1 {
		return w.cells[0]
	}
	return pick(d, w.cells...)
}

func (w *world) cellEnds() (ends []string) {
	for _, g := range w.cells {
		ends = append(ends, g.end)
	}
	return ends
}

// dice is a source of chance that is safe for concurrent use.
type dice struct {
	mu     sync.Mutex
	random *rand.Rand
}

func newDice(seed, stream uint64) *dice { return &dice{random: rand.New(rand.NewPCG(seed, stream))} }

func (d *dice) Uint64() uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.random.Uint64()
}

func (d *dice) below(n int) int { return int(d.Uint64() % uint64(n)) }

// oneIn is never true for 0.
func (d *dice) oneIn(n int) bool { return n > 0 && d.below(n) == 0 }

func (d *dice) upTo(limit time.Duration) time.Duration { return time.Duration(d.below(int(limit))) }

func (d *dice) entropy() []byte { return keyOf(fmt.Sprint(d.Uint64())) }

func pick[T any](d *dice, from ...T) T { return from[d.below(len(from))] }

// Everybody's key is the hash of their name.
func keyOf(name string) []byte { return new(proof.Sum([]byte(name)))[:] }

// after runs f later, unless the simulation has ended by then.
func (w *world) after(d time.Duration, f func()) {
	w.tasks.Go(func() {
		if pace.Sleep(w.ctx, d) {
			f()
		}
	})
}

// A story is what happened, for the report of a failure.
type story struct {
	mu    sync.Mutex
	began time.Time
	lines []string
}

func (s *story) tell(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lines = append(s.lines, fmt.Sprintf("%9.3f  ", time.Since(s.began).Seconds())+fmt.Sprintf(format, args...))
}

func (s *story) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Join(s.lines, "\n")
}
