package recorder_test

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/roster"
)

var seeds = flag.Int("seeds", 3, "how many seeds each simulation runs")

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.NewTextHandler(io.Discard, nil)))
	debug.SetGCPercent(1000) // The worlds are small, and would spend a quarter of their time on collections.
	os.Exit(m.Run())
}

// A story draws faults for a world. A seed fixes those, but not the order of goroutines.
type story struct {
	*world
	random *rand.Rand
}

func (s story) upTo(d time.Duration) time.Duration { return time.Duration(s.random.Int64N(int64(d))) }

// shortOrLong favours the lengths near the recorders' own timers.
func (s story) shortOrLong(longest time.Duration) time.Duration {
	return s.upTo([]time.Duration{10 * time.Second, 45 * time.Second, longest}[s.random.IntN(3)])
}

var storeFaults = []storeFault{{}, {down: true}, {full: true}, {hung: true}, {errors: 0.5}, {delay: 8 * time.Second}, {delay: 40 * time.Second}}

func (s story) breakStore(longest time.Duration) {
	fault, length := storeFaults[s.random.IntN(len(storeFaults))], max(s.upTo(longest), s.upTo(longest))
	s.t.Logf("%v: store %+v for %v", time.Now(), fault, length)
	s.store.set(fault)
	time.Sleep(length)
	s.store.set(storeFault{})
}

// breakRecorder has one fault, and mends it. With keepsDisk, none loses a spooled segment.
func (s story) breakRecorder(n *node, keepsDisk bool) {
	length, kind := s.shortOrLong(4*time.Minute), s.random.IntN(7)
	if keepsDisk {
		kind %= 4
	}
	s.t.Logf("%v: %s has fault %d for %v", time.Now(), n.id.Certificate.Name, kind, length)
	switch kind {
	case 0:
		n.pause(length)
		return
	case 1:
		s.with(func() { n.cutOffFromStore = true })
		time.Sleep(length)
		s.with(func() { n.cutOffFromStore = false })
		return
	case 2:
		n.shutDown()
	case 3:
		n.kill()
	case 4:
		n.kill()
		n.wipe()
	case 5:
		n.wipe()
		return
	case 6: // It comes back with the disk that it had a while before.
		old := n.disk + ".old"
		synctest.Wait()
		_ = os.CopyFS(old, os.DirFS(n.disk))
		time.Sleep(length)
		n.kill()
		n.wipe()
		_ = os.Rename(old, n.disk)
	}
	time.Sleep(length)
	n.start()
}

// breakOthers restarts a ledger node, stops the whole ledger, or cuts off the gateways for as long as it takes to miss a dead one.
func (s story) breakOthers() {
	length, kind := s.shortOrLong(2*time.Minute), s.random.IntN(4)
	s.t.Logf("%v: other fault %d for %v", time.Now(), kind, length)
	switch kind {
	case 0:
		i := s.random.IntN(len(s.rosters))
		s.with(func() { s.rosters[i] = nil })
		time.Sleep(length)
		s.with(func() { s.rosters[i] = roster.New() })
	case 1:
		s.stopLedger()
		time.Sleep(length)
		s.startLedger()
	case 2:
		s.with(func() { s.gatewaysDown = true })
		time.Sleep(s.upTo(5 * time.Second))
		s.with(func() { s.gatewaysDown = false })
	}
}

// churnLedger restarts or pauses one ledger node after another, and moves the lead, for that long.
func (s story) churnLedger(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(4*time.Second + s.upTo(10*time.Second)) {
		i, back := s.random.IntN(len(s.rosters)), roster.New()
		s.with(func() {
			if paused := s.random.IntN(2) == 0; paused {
				back = s.rosters[i]
			}
			s.rosters[i], s.leader = nil, (i+1)%len(s.rosters)
		})
		time.Sleep(s.shortOrLong(time.Minute))
		s.with(func() { s.rosters[i], s.leader = back, s.random.IntN(len(s.rosters)) })
	}
}

// together runs faults side by side, each after a delay and with draws of its own.
func (s story) together(faults ...func(story)) {
	var all sync.WaitGroup
	for _, fault := range faults {
		own := story{s.world, rand.New(rand.NewPCG(s.random.Uint64(), 0))}
		all.Go(func() {
			time.Sleep(own.upTo(time.Minute))
			fault(own)
		})
	}
	all.Wait()
}

// tell runs a story for each seed. One channel stays on air throughout, and two come and go.
func tell(t *testing.T, faults func(story), check func(w *world, channels []string)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := story{newWorld(t, 2+seed%3), rand.New(rand.NewPCG(uint64(seed), 1))}
				defer s.watch(time.Second)()
				var over atomic.Bool
				comeAndGo := func(name string, longestBreak time.Duration) func(story) {
					return func(s story) {
						for !over.Load() {
							time.Sleep(s.upTo(longestBreak))
							s.broadcast(name, 2*time.Second+s.upTo(2*time.Minute))
						}
					}
				}
				s.together(comeAndGo("a", 1), comeAndGo("b", 90*time.Second), comeAndGo("c", 3*time.Minute), func(s story) {
					defer over.Store(true)
					faults(s)
				})
				check(s.world, []string{"a", "b", "c"})
			})
		})
	}
}

func TestNothingIsLostWhileTheStoreIsDownAndOneRecorderFails(t *testing.T) {
	tell(t, func(s story) {
		for range 2 {
			victim, _ := s.owner()
			s.together(
				func(s story) { s.breakStore(10 * time.Minute) },
				func(s story) {
					time.Sleep(s.upTo(5 * time.Minute))
					s.breakRecorder(victim, false)
					s.breakRecorder(victim, false)
				},
				story.breakOthers,
			)
			time.Sleep(2 * time.Minute)
		}
	}, func(w *world, channels []string) { w.requireWhole(channels...) })
}

func TestNothingIsLostWhileTheStoreIsDownAndRecordersFailInTurn(t *testing.T) {
	tell(t, func(s story) {
		s.together(func(s story) { s.breakStore(10 * time.Minute) }, func(s story) { s.churnLedger(12 * time.Minute) }, func(s story) {
			time.Sleep(2 * time.Minute)
			s.nodes[0].wipe()
			for range 6 {
				s.breakRecorder(s.nodes[s.random.IntN(len(s.nodes))], true)
				time.Sleep(5*time.Second + s.upTo(30*time.Second))
			}
		})
		time.Sleep(2 * time.Minute)
	}, func(w *world, channels []string) { w.requireWhole(channels...) })
}

func TestWhatIsLostWhenAllFailAtOnceIsAnAnnouncedGap(t *testing.T) {
	tell(t, func(s story) {
		time.Sleep(4 * time.Minute) // Of what came before a channel's first recording, only the newest broadcast's start is known.
		for range 3 {
			faults := []func(story){story.breakOthers, func(s story) { s.breakStore(5 * time.Minute) }}
			for _, n := range s.nodes {
				faults = append(faults, func(s story) { s.breakRecorder(n, false) })
			}
			s.together(faults...)
		}
		time.Sleep(2 * time.Minute)
	}, func(w *world, channels []string) {
		time.Sleep(75 * time.Second)
		for _, name := range channels {
			w.audit(name)
		}
	})
}
