package upload

import (
	"slices"
	"sync"
	"time"
)

// overtaking is how long an upload waits for one before it that has not shown up at all.
const overtaking = 300 * time.Millisecond

// A reorderBuffer puts uploads in order. ffmpeg opens a connection for each
// and waits for no reply, so they may overtake each other.
type reorderBuffer struct {
	mu      sync.Mutex
	next    int64
	present []int64
	changed chan struct{}
}

type turn struct {
	*reorderBuffer
	seq int64
}

func (t *reorderBuffer) join(seq int64) turn {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.present = append(t.present, seq)
	return turn{t, seq}
}

// wait returns when the upload is next, or no earlier one can be expected.
func (t turn) wait() {
	timeout := time.After(overtaking)
	for {
		t.mu.Lock()
		ready := t.seq <= t.next || timeout == nil && !slices.ContainsFunc(t.present, func(seq int64) bool { return seq < t.seq })
		if t.changed == nil {
			t.changed = make(chan struct{})
		}
		changed := t.changed
		t.mu.Unlock()
		if ready {
			return
		}
		select {
		case <-changed:
		case <-timeout:
			timeout = nil
		}
	}
}

// pass records that the upload was taken. A lower number than before is an encoder that restarted.
func (t turn) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.next = t.seq + 1
}

func (t turn) leave() {
	t.mu.Lock()
	defer t.mu.Unlock()
	i := slices.Index(t.present, t.seq)
	if t.present = slices.Delete(t.present, i, i+1); t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}
