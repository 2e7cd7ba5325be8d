// Package sim runs the real replication core and money machine on a fake clock, network and
// disk, under faults drawn from a seed. The same seed gives the same run.
package sim

import (
	"container/heap"
	"fmt"
	"hash"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/tombola-live/tombola/internal/raft/core"
)

const (
	// Group 0 runs the money machine. Group 1 only records, and stands for the playlist groups.
	groups = 2
	// A run has faultyFor of faults. After that it must be whole again within healWithin.
	faultyFor  = 15 * time.Second
	healWithin = 15 * time.Second
)

// A Report says what a run did.
type Report struct {
	// Digest covers every packet and its time.
	Digest uint64
	// Counts holds how often each kind of fault and of outcome came about.
	Counts map[string]int
}

// A violation is a broken promise. It ends the run.
type violation string

func require(ok bool, format string, args ...any) {
	if !ok {
		panic(violation(fmt.Sprintf(format, args...)))
	}
}

type world struct {
	rand   *rand.Rand
	now    time.Duration
	events events
	serial int
	trace  io.Writer
	digest hash.Hash64
	counts map[string]int

	hosts     []*host
	network   network
	histories [groups]*history
	bank      *bank
	// idle stops the clients.
	idle bool
	faults
}

// A Shape is the sizes that a run's cluster goes through.
type Shape struct {
	// It begins with one of first, and keeps from least to most members.
	first       []int
	least, most int
	// restless says that its members change in every run, and often.
	restless bool
	// narrow says that most links are too narrow to lead over, and that other faults leave them time to fill.
	narrow bool
}

// The shapes.
var (
	Usual  = Shape{first: []int{3, 3, 5, 5, 5}, least: 3, most: 6}
	Small  = Shape{first: []int{1, 2, 3}, least: 1, most: 3, restless: true}
	Narrow = Shape{first: []int{3, 5}, least: 3, most: 6, narrow: true}
)

// Run plays one seed, and returns the first broken promise. It describes the run to trace, unless that is nil.
func Run(shape Shape, seed uint64, trace io.Writer) (Report, error) {
	w := newWorld(seed, trace)
	w.shape = shape
	err := w.play(func() {
		w.found(pick(w, shape.first...))
		w.work()
		w.misbehave()
		w.runFor(faultyFor)
		w.heal()
		w.checkWhole()
	})
	if err != nil {
		err = fmt.Errorf("seed %d %w", seed, err)
	}
	return Report{Digest: w.digest.Sum64(), Counts: w.counts}, err
}

func (w *world) play(run func()) (err error) {
	defer func() {
		switch p := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %v: %s", w.now, p)
		default:
			err = fmt.Errorf("at %v: a node panicked: %v\n%s", w.now, p, debug.Stack())
		}
	}()
	run()
	return nil
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), trace: trace,
		digest: crc64.New(crc64.MakeTable(crc64.ISO)), counts: map[string]int{},
	}
	w.network.cut = map[[2]*host]bool{}
	w.bank = newBank(w)
	for g := range w.histories {
		w.histories[g] = newHistory()
	}
	return w
}

func (w *world) found(size int) {
	var members []core.Member
	for range size {
		members = append(members, w.addHost().Member)
	}
	for _, h := range w.hosts {
		w.members = append(w.members, h)
		h.disk = core.Genesis(members, groups, core.Token(len(w.members)))
		h.copies = append(h.copies, clone(h.disk))
	}
	for _, h := range w.hosts {
		h.start()
	}
}

// note counts an event, and traces it with its details.
func (w *world) note(what string, details ...any) {
	w.counts[what]++
	if w.trace != nil {
		fmt.Fprintln(w.trace, append([]any{w.now.Round(time.Microsecond), what}, details...)...)
	}
}

func (w *world) after(d time.Duration, f func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, f})
}

// every calls f again and again, on average mean apart, until it returns false.
func (w *world) every(mean time.Duration, f func() bool) {
	w.after(w.upTo(2*mean), func() {
		if f() {
			w.every(mean, f)
		}
	})
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		w.step()
	}
	w.now = end
}

func (w *world) step() {
	e := heap.Pop(&w.events).(event)
	w.now = e.at
	e.run()
}

// await requires that something comes to hold within healWithin.
func (w *world) await(what string, ok func() bool) {
	for end := w.now + healWithin; !ok(); w.runFor(50 * time.Millisecond) {
		require(w.now < end, "not live: %s did not happen within %v", what, healWithin)
	}
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func pick[T any](w *world, options ...T) T { return options[w.rand.IntN(len(options))] }

type event struct {
	at     time.Duration
	serial int
	run    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}
