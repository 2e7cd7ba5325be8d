package ingest

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/standby"
)

// stallAfter is how long a segment that has begun waits for a frame. It then ends with what it has, before
// its gateway would give up on it, and the rest goes in the next. A relay that sends 2 s at a time has not stalled.
// The last secondLook of it is timed anew, so that input which came while this process was paused is read first.
const stallAfter, secondLook = 2500 * time.Millisecond, 100 * time.Millisecond

// An input is the flow of a broadcast's frames, as other goroutines see it.
// While the goroutine that feeds the broadcast waits, it lends the cutter to a timer, or to a standby's cue.
type input struct {
	server *Server
	// onStall ends the segment in the making.
	onStall func()

	// reading says that input is being waited for. A process that is too busy to read hears no silence.
	reading atomic.Bool
	// gotFrame says that one has come since the last report.
	gotFrame atomic.Bool
	// lastBreak is the last wait of over a standby.Pause between two frames.
	lastBreak atomic.Int64
	// waited adds up the waits since any of a frame last came, which fed says has just happened. Padding, pings and reports end a wait, but no pause.
	// These four are the feeding goroutine's alone.
	waited    time.Duration
	fed       bool
	lastFrame time.Time
	// firstFrame is zero until one has come.
	firstFrame time.Time

	mu Lock
	// since is zero unless the cutter is lent. It is then as long ago as a frame has been waited for.
	since time.Time
	// suspected says that only secondLook is left, and stalled that this pause has ended its segment.
	suspected, stalled bool
	// timer is nil unless it is set.
	timer *time.Timer
}

func newInput(s *Server, onStall func()) *input {
	return &input{server: s, onStall: onStall, mu: make(Lock, 1)}
}

func (in *input) noteFrame(now time.Time) {
	if waited := now.Sub(in.lastFrame); waited > standby.Pause {
		in.lastBreak.Store(int64(waited))
	}
	in.firstFrame, in.lastFrame, in.fed = cmp.Or(in.firstFrame, now), now, true
	in.gotFrame.Store(true)
}

// await runs wait, which blocks until there is more input. If lends is set, others may use the cutter meanwhile.
func (in *input) await(wait func(), mayStall, lends bool) {
	began := in.server.present()
	in.reading.Store(true)
	defer in.reading.Store(false)
	if in.fed {
		in.mu.Lock()
		in.waited, in.fed, in.suspected, in.stalled = 0, false, false, false
		in.mu.Unlock()
	}
	defer func() { in.waited += in.server.awakeSince(began) }()
	if !lends {
		wait()
		return
	}
	in.mu.Lock()
	if in.since = began.At.Add(-in.waited); mayStall && !in.stalled && in.timer == nil {
		in.timer = time.AfterFunc(stallAfter-secondLook-in.waited, in.checkStall)
	}
	in.mu.Unlock()
	wait()
	in.mu.Lock()
	in.since = time.Time{}
	in.mu.Unlock()
}

// silence returns how long an open segment has waited for a frame, or 0 if that cannot be told at once.
func (in *input) silence() time.Duration {
	if !in.mu.TryLock() {
		return 0
	}
	defer in.mu.Unlock()
	if in.since.IsZero() {
		return 0
	}
	return time.Since(in.since)
}

func (in *input) checkStall() {
	in.mu.Lock()
	defer in.mu.Unlock()
	switch left := stallAfter - secondLook - time.Since(in.since); {
	case in.since.IsZero():
	case left > 0:
		in.suspected = false
		in.timer.Reset(left)
		return
	case !in.suspected:
		in.suspected = true
		in.timer.Reset(secondLook)
		return
	default:
		in.stalled = true
		in.onStall()
	}
	in.timer = nil
}

// ifWaiting acts for the goroutine that feeds the broadcast, if that has lent the cutter for at least so long. Any goroutine may call it.
func (in *input) ifWaiting(atLeast time.Duration, act func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.since.IsZero() && time.Since(in.since) >= atLeast {
		act()
	}
}
