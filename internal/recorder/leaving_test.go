package recorder_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mayLeave reports whether any ledger node would release channel "a".
func (w *world) mayLeave() bool {
	for _, node := range w.rosters {
		if node.MayLeave("a", w, w) {
			return true
		}
	}
	return false
}

// requireStays asks more often than recorders call.
func (w *world) requireStays(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		require.False(w.t, w.mayLeave())
	}
}

// requireLeavesWhole requires that all is in a ready recording at the first moment at which any node would release the channel.
func (w *world) requireLeavesWhole(within time.Duration) {
	for end := time.Now().Add(within); !w.mayLeave(); time.Sleep(20 * time.Millisecond) {
		require.True(w.t, time.Now().Before(end), "the channel never leaves")
	}
	w.requireEachStoredOnce()
	for _, r := range w.recordings("a") {
		require.True(w.t, r.Manifest.Ready)
	}
	time.Sleep(time.Second)
	for _, node := range w.rosters {
		require.True(w.t, node.MayLeave("a", w, w), "the leader, which is sent no progress, must know too")
	}
}

func TestAChannelLeavesItsCellOnlyOnceItsRecordingIsStoredAndClosed(t *testing.T) {
	restart := func(w *world) {
		for _, n := range w.nodes {
			n.shutDown()
			n.start()
			w.requireStays(4 * time.Second)
		}
	}
	away := func(w *world, meanwhile func()) {
		for _, n := range w.nodes {
			n.kill()
		}
		meanwhile()
		w.requireStays(100 * time.Second)
		for _, n := range w.nodes {
			n.start()
		}
	}
	for name, trouble := range map[string]func(*world){
		"in calm": func(w *world) { w.requireStays(time.Minute) },
		"with recorders that restart while the store is down": func(w *world) {
			w.store.set(storeFault{down: true})
			w.requireStays(90 * time.Second)
			restart(w)
			w.requireStays(10 * time.Minute)
			w.store.set(storeFault{})
		},
		"with recorders that are away":     func(w *world) { away(w, func() {}) },
		"with nodes that restart then too": func(w *world) { away(w, func() { w.stopLedger(); w.startLedger() }) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(t *testing.T, w *world) {
				go w.keepForRecorders(t.Context())
				w.moving.Store(true)
				w.broadcast("a", 26*time.Second)
				trouble(w)
				w.requireLeavesWhole(30 * time.Second)
			})
		})
	}
}

func TestWordThatAChannelIsStoredDoesNotCoverItsNextBroadcast(t *testing.T) {
	inWorld(t, 2, func(_ *testing.T, w *world) {
		w.broadcast("a", 10*time.Second)
		time.Sleep(5 * time.Minute) // Recorders have forgotten it.
		w.moving.Store(true)
		w.requireLeavesWhole(3 * time.Second)
		w.with(func() { w.list("a") })
		w.requireStays(time.Minute)
		w.requireLeavesWhole(10 * time.Second)
	})
}

func TestAChannelLeavesACellWhoseRecordersAreGoneAfterFiveMinutes(t *testing.T) {
	inWorld(t, 0, func(t *testing.T, w *world) {
		w.moving.Store(true)
		w.broadcast("a", 10*time.Second)
		w.requireStays(5 * time.Minute)
		time.Sleep(time.Second)
		require.True(t, w.mayLeave())
	})
}
