package ingest

import "time"

// stallAfter is how long a segment that has begun waits for input. It then ends with what it has, before
// its gateway would give up on it, and the rest goes in the next. A relay that sends 2 s at a time has not stalled.
// The last secondLook of it is timed anew, so that input which came while this process was paused is read first.
const stallAfter, secondLook = 2500 * time.Millisecond, 100 * time.Millisecond

// A stallWatch lends the cutter to a timer, or to a standby's cue, while the goroutine that feeds it waits for input.
type stallWatch struct {
	mu Lock
	// since is when that wait began, or zero.
	since time.Time
	// suspected says that only secondLook is left.
	suspected bool
	// timer is nil unless it is set.
	timer *time.Timer
	// waited is how long the last wait took. It is the feeding goroutine's alone.
	waited time.Duration
}

// silence returns how long an open segment has waited for input, or 0 if that cannot be told at once.
func (w *stallWatch) silence() time.Duration {
	if !w.mu.TryLock() {
		return 0
	}
	defer w.mu.Unlock()
	if w.since.IsZero() {
		return 0
	}
	return time.Since(w.since)
}

// Await runs wait, which blocks until there is more input and leaves the broadcast alone. Call it inside Feed.
func (b *Broadcast) Await(wait func()) {
	w, began := &b.stall, b.server.present()
	b.activity.reading.Store(true)
	defer b.activity.reading.Store(false)
	defer func() { w.waited = b.server.awakeSince(began) }()
	// After a burst, most of a segment is in the cutter, though none has begun.
	mayStall := b.InSegment() || b.onAir && b.uncut.length > 0
	if !mayStall && !b.standby.active.Load() {
		wait()
		return
	}
	w.mu.Lock()
	if w.since, w.suspected = began.At, false; mayStall && w.timer == nil {
		w.timer = time.AfterFunc(stallAfter-secondLook, b.checkStall)
	}
	w.mu.Unlock()
	wait()
	w.mu.Lock()
	w.since = time.Time{}
	w.mu.Unlock()
}

func (b *Broadcast) checkStall() {
	w := &b.stall
	w.mu.Lock()
	defer w.mu.Unlock()
	switch left := stallAfter - secondLook - time.Since(w.since); {
	case w.since.IsZero():
	case left > 0:
		w.timer.Reset(left)
		return
	case !w.suspected:
		w.suspected = true
		w.timer.Reset(secondLook)
		return
	default:
		b.endSegment()
	}
	w.timer = nil
}

// ifWaiting acts for the goroutine that feeds the broadcast, if that has lent it. Any goroutine may call it.
func (b *Broadcast) ifWaiting(act func()) {
	b.stall.mu.Lock()
	defer b.stall.mu.Unlock()
	if !b.stall.since.IsZero() {
		act()
	}
}

// endSegment ends the one in the making with what it has.
func (b *Broadcast) endSegment() {
	b.Feed(func() error { return Malformed(b.cutter.Interrupt()) })
}
