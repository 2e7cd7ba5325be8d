package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/testutil/prooftest"
)

const channelName, accountName = "show", "acme"

var (
	errDown = errors.New("it is down")
	signers = prooftest.NewSigners()
	network = signers.Network.Key()
)

// A world is one network with one channel. No goroutine waits while it holds the lock, which guards all of the models.
type world struct {
	t     *testing.T
	ctx   context.Context
	tasks sync.WaitGroup
	born  time.Time
	store *bucket

	mu     sync.Mutex
	random *rand.Rand
	story  strings.Builder

	money     *money.Machine
	moneyDown bool
	requests  int
	key       string
	cells     []*cell
	// broadcasts is the history, by number.
	broadcasts map[uint64]*onAir
	// blobs has all that gateways have offered for listing. They forget nothing.
	blobs map[[32]byte][]byte

	// These are faults of all gateways.
	workersOut, soundOnly      bool
	refusal                    error
	sendersCutOff, cellsParted bool

	oracle oracle
}

func (w *world) with(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

// read returns a value under the lock.
func read[T any](w *world, value *T) T {
	w.mu.Lock()
	defer w.mu.Unlock()
	return *value
}

func set[T any](w *world, value *T, to T) { w.with(func() { *value = to }) }

func (w *world) seconds(t time.Time) float64 { return t.Sub(w.born).Seconds() }

func (w *world) tell(format string, a ...any) { w.with(func() { w.tellLocked(format, a...) }) }

func (w *world) tellLocked(format string, a ...any) {
	fmt.Fprintf(&w.story, "%8.3f %s\n", w.seconds(time.Now()), fmt.Sprintf(format, a...))
}

// trace is tell for details, which only -details shows.
func (w *world) trace(format string, a ...any) {
	if *traces {
		w.tell("    "+format, a...)
	}
}

func (w *world) below(n int) (drawn int) {
	w.with(func() { drawn = w.random.IntN(n) })
	return drawn
}

func (w *world) oneIn(n int) bool { return w.below(n) == 0 }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.below(int((most-least)/time.Microsecond)))*time.Microsecond
}

func pick[T any](w *world, all ...T) T { return all[w.below(len(all))] }

// hop is the time that a message takes.
func (w *world) hop() { time.Sleep(w.between(100*time.Microsecond, 4*time.Millisecond)) }

// await reports whether something has come true within a time.
func (w *world) await(within time.Duration, isTrue func() bool) bool {
	for until := time.Now().Add(within); !isTrue(); {
		if time.Now().After(until) || !pace.Sleep(w.ctx, time.Second) {
			return false
		}
	}
	return true
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
