package fleet

import (
	"slices"
	"sync"
	"time"
)

// These are the ffmpeg engine's. A test holds them to its source.
const (
	mostBacklogMs = 750
	rerunPace     = 0.45
	// noticeAfter is how long the engine takes, on average, to see that a chunk is finished.
	noticeAfter = 5 * time.Millisecond
)

// A turn is one simulation's place among those that have work in hand.
type turn struct {
	*simulation
	due time.Time
	// pressed says that it can wait no longer.
	pressed bool
}

// turns does as the ffmpeg engine does: those that are due first run, as many as it expects to fill the cores, and the rest are paused.
type turns struct {
	mu      sync.Mutex
	working []turn
	// waiting says that some are paused.
	waiting bool
}

// set takes a simulation's new turn, and whether it has work.
func (t *turns) set(own turn, working bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.working = slices.DeleteFunc(t.working, func(o turn) bool { return o.simulation == own.simulation })
	if working {
		at, _ := slices.BinarySearchFunc(t.working, own.due, func(o turn, due time.Time) int { return o.due.Compare(due) })
		t.working = slices.Insert(t.working, at, own)
	}
	left, now := float64(own.cpu.cores), time.Now()
	t.waiting = false
	for _, o := range t.working {
		paused := left <= 0 && !o.pressed && now.Before(o.due)
		if paused != o.paused {
			o.paused = paused
			o.cpu.pause(o.threads, paused)
		}
		left, t.waiting = left-min(1+float64(len(o.threads))/4, 2), t.waiting || paused
	}
}

// notice calls f when the engine would have seen a chunk finish. If nobody waits for that, it spares the timer.
func (t *turns) notice(f func()) {
	t.mu.Lock()
	waiting := t.waiting
	t.mu.Unlock()
	if waiting {
		time.AfterFunc(noticeAfter, f)
	} else {
		f()
	}
}
