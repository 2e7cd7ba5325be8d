package recorder_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tombola-live/tombola/internal/ledger/roster"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

// watch keeps asking every recorder where the live recording of channel "a" ends, as gateways that share no memory would, and requires that
// no answer is shorter than an earlier one. stop returns the longest time between two answers.
func (w *world) watch(every time.Duration) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var (
		asking   sync.WaitGroup
		shown    recording.Cursor
		answered time.Time
		longest  time.Duration
	)
	ask := func(r *run) {
		ref, _ := r.Newest(refOf("a", 0).Channel)
		head, err := r.Head(ctx, ref)
		if err != nil || head.Closed() || !r.answers() {
			return
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if r.MayShow(head) {
			assert.False(w.t, head.Next.Before(shown), "%v: %s ends the playlist at %v, and it has reached %v", time.Now(), r.Identity.Certificate.Name, head.Next, shown)
			if !answered.IsZero() {
				longest = max(longest, time.Since(answered))
			}
			shown, answered = head.Next, time.Now()
		}
	}
	asking.Go(func() {
		pace.Repeat(ctx, every, func() {
			var runs []*run
			w.with(func() { runs = slices.Collect(maps.Values(w.runs)) })
			for _, r := range runs {
				if r.HasLease(refOf("a", 0).Channel) {
					asking.Go(func() { ask(r) })
				}
			}
		})
	})
	return func() time.Duration {
		cancel()
		asking.Wait()
		return max(longest, time.Since(answered))
	}
}

func TestALiveRecordingIsNoShorterAtAnotherGateway(t *testing.T) {
	for name, fail := range map[string]func(owner *node){
		"its owner dies":             (*node).kill,
		"its owner restarts":         func(n *node) { n.kill(); n.start() },
		"its owner comes back":       func(n *node) { n.kill(); time.Sleep(7 * time.Second); n.wipe(); n.start() },
		"its owner is paused":        func(n *node) { n.pause(8 * time.Second) },
		"its owner stalls":           func(n *node) { n.pause(2800 * time.Millisecond) },
		"its owner loses the ledger": func(n *node) { n.w.with(func() { n.cutOffFromLedger = true }) },
		"its stand-in does not hear that the owner is back": func(n *node) {
			n.kill()
			time.Sleep(10*time.Second + 500*time.Millisecond)
			standIn, _ := n.w.owner()
			n.w.with(func() { standIn.cutOffFromLedger = true })
			n.start()
		},
		"its owner reaches only the node that feeds both": func(n *node) { n.w.with(func() { n.onlyNode = "1" }) },
		"its owner reaches only another node":             func(n *node) { n.w.with(func() { n.onlyNode = "2" }) },
		"more recorders arrive":                           func(n *node) { n.w.addRecorder("x"); n.w.addRecorder("y"); n.w.addRecorder("z") },
	} {
		for outage, fault := range map[string]storeFault{"in calm": {}, "while the store is down": {down: true}} {
			t.Run(name+" "+outage, func(t *testing.T) {
				inWorld(t, 2, func(t *testing.T, w *world) {
					var stop func() time.Duration
					w.during(100*time.Second, func() {
						time.Sleep(20 * time.Second)
						w.store.set(fault)
						time.Sleep(55 * time.Second)
						stop = w.watch(70 * time.Millisecond)
						time.Sleep(6*time.Second + 230*time.Millisecond)
						owner, _ := w.owner()
						fail(owner)
					})
					_, others := w.owner()
					for _, n := range others {
						require.False(t, n.run != nil && n.MayShow(&recording.Head{Ref: refOf("a", 1), Next: recording.Cursor{Position: 1000}}))
					}
					require.Less(t, stop(), 4*time.Second, "a gateway waits 6 s for an answer")
				})
			})
		}
	}
}

func TestALiveRecordingIsNoShorterThoughEachRecorderReachesAnotherNode(t *testing.T) {
	inWorld(t, 2, func(_ *testing.T, w *world) {
		w.during(time.Minute, func() {
			time.Sleep(20 * time.Second)
			w.with(func() { w.nodes[0].onlyNode, w.nodes[1].onlyNode = "1", "2" })
			time.Sleep(10*time.Second + 1500*time.Millisecond)
			defer w.watch(70 * time.Millisecond)()
			w.with(func() { w.nodes[1].cutOffFromLedger = true }) // Its lease outlasts the next listing.
			time.Sleep(3 * time.Second)
		})
	})
}

func TestNoTwoRecordersHaveALeaseWhicheverNodesEachReaches(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, 3, func(t *testing.T, w *world) {
				random, changes := rand.New(rand.NewPCG(uint64(seed), 0)), 0
				w.during(10*time.Minute, func() {
					var last *node
					for end := time.Now().Add(9 * time.Minute); time.Now().Before(end); time.Sleep(13 * time.Millisecond) {
						switch random.IntN(2000) {
						case 0:
							w.with(func() { w.rosters[random.IntN(3)] = roster.New() })
						case 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15:
							reached := []string{"012", "012", "01", "02", "12", "0", "1", "2", "none"}[random.IntN(9)]
							w.with(func() { w.nodes[random.IntN(3)].onlyNode = reached })
						}
						holders := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !n.HasLease(refOf("a", 0).Channel) })
						if !assert.LessOrEqual(t, len(holders), 1, "at %v", time.Now()) {
							return
						}
						if len(holders) == 1 && holders[0] != last {
							last, changes = holders[0], changes+1
						}
					}
				})
				require.Greater(t, changes, 10, "the lease seldom changed hands")
			})
		})
	}
}
