package upload

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// overtaking is how long an upload waits for one before it that has not shown up at all.
	overtaking = 300 * time.Millisecond
	// One that has is given up when no byte of it has come in so many such waits. They are counted, so a pause of this process is only one.
	stalledAfter = 4
	// One that is still arriving is given up after tooSlow, if it is the only one. The upload behind it would soon be a gap.
	tooSlow = 4500 * time.Millisecond
)

// A reorderBuffer puts uploads in order. ffmpeg opens a connection for each
// and waits for no reply, so they may overtake each other.
type reorderBuffer struct {
	mu      sync.Mutex
	next    int64
	present []*turn
	changed chan struct{}
}

type turn struct {
	*reorderBuffer
	seq int64
	// awaited is how many bytes its body had when the read that now waits began, plus 1. It is 0 if none does.
	awaited atomic.Int64
	// aside says that it waits for something else, and so keeps no new upload waiting. The buffer's lock guards it.
	aside bool
	// It joined then, and its body had come at read, which the lock guards too.
	joined, read time.Time
}

func (b *reorderBuffer) join(seq int64) *turn {
	t := &turn{reorderBuffer: b, seq: seq, joined: time.Now()}
	b.change(func() { b.present = append(b.present, t) })
	return t
}

func (b *reorderBuffer) change(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if do(); b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

func (t *turn) hasCome() { t.change(func() { t.read = time.Now() }) }

func (t *turn) stepAside() { t.change(func() { t.aside = true }) }

func (t *turn) rejoin() { t.change(func() { t.aside = false }) }

// wait returns when the upload is next, or those before it have had a moment to show up.
func (t *turn) wait() {
	t.until(func(_ []*turn, waited bool) bool { return t.seq <= t.next || waited })
}

func (t *turn) skips() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.seq > t.next
}

// waitForLower returns when the uploads with lower numbers that are being served have left, and reports whether there were any.
// One that skips a number also waits for those that come meanwhile.
func (t *turn) waitForLower() bool { return t.waitForAllBut(func(*turn) bool { return false }) }

// waitForSkipped is waitForLower for the uploader on air. A number from before the last that was taken is a retry, or another sender's.
func (t *turn) waitForSkipped() {
	t.waitForAllBut(func(other *turn) bool { return other.seq < t.next-1 })
}

func (t *turn) waitForAllBut(ignored func(*turn) bool) bool {
	var lower []*turn
	t.until(func(earlier []*turn, _ bool) bool {
		if earlier = slices.DeleteFunc(earlier, ignored); lower == nil {
			lower = earlier
		}
		if len(earlier) == 1 && earlier[0].read.IsZero() && time.Since(t.read) >= tooSlow {
			return true
		}
		return !slices.ContainsFunc(earlier, func(other *turn) bool { return slices.Contains(lower, other) || t.seq > t.next && !other.aside })
	})
	return len(lower) > 0
}

// until calls ready under the lock, with the earlier uploads that have not stalled, and whether one that is absent has had its time.
func (t *turn) until(ready func(earlier []*turn, waited bool) bool) {
	ticker := time.NewTicker(overtaking)
	defer ticker.Stop()
	type silence struct{ awaited, ticks int64 }
	silent := map[*turn]silence{}
	passed := func(other *turn) bool {
		// A second sender that streams its files always has one arriving.
		begunSince := other.read.IsZero() && other.joined.Sub(t.read) > overtaking
		return other.seq >= t.seq || silent[other].ticks >= stalledAfter || begunSince
	}
	for ticked, waited := false, false; ; waited = waited || ticked {
		t.mu.Lock()
		for _, other := range t.present {
			if was, now := silent[other], other.awaited.Load(); now == 0 || now != was.awaited {
				silent[other] = silence{awaited: now}
			} else if ticked {
				silent[other] = silence{now, was.ticks + 1}
			}
		}
		done := ready(slices.DeleteFunc(slices.Clone(t.present), passed), waited)
		if t.changed == nil {
			t.changed = make(chan struct{})
		}
		changed := t.changed
		t.mu.Unlock()
		if done {
			return
		}
		select {
		case <-changed:
			ticked = false
		case <-ticker.C:
			ticked = true
		}
	}
}

// pass records that the upload was taken. A lower number than before is an encoder that restarted.
func (t *turn) pass() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.next = t.seq + 1
}

func (t *turn) leave() {
	t.change(func() { t.present = slices.DeleteFunc(t.present, func(other *turn) bool { return other == t }) })
}
