package ingest

import (
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// This file tells when input reached the machine. While the process is paused or starved, its kernel goes on taking it.

// An Arrival is the earliest that a sender or its request may have come.
type Arrival struct {
	At time.Time
	// slept is how long the process had slept by then.
	slept time.Duration
}

func (s *Server) slept() (total, lately time.Duration) {
	if s.Slept == nil {
		return 0, 0
	}
	return s.Slept()
}

// present is the Arrival of a sender that is known to be there now, as one that has just answered in a handshake is.
func (s *Server) present() Arrival {
	total, _ := s.slept()
	return Arrival{time.Now(), total}
}

// Arrival dates a request that has just been read. If the process has only just woken, it may have come at any time in its sleep.
func (s *Server) Arrival() Arrival { return s.ArrivalAfter(time.Time{}) }

// ArrivalAfter is Arrival for a request that cannot have been sent before some time.
func (s *Server) ArrivalAfter(earliest time.Time) Arrival {
	total, lately := s.slept()
	lately = min(lately, time.Since(earliest))
	return Arrival{time.Now().Add(-lately), total - lately}
}

// ArrivalBefore dates a request that came so long ago, and lay unread for so much of that time.
func (s *Server) ArrivalBefore(age, unread time.Duration) Arrival {
	now := s.present()
	return Arrival{now.At.Add(-age), now.slept - unread}
}

// Awake is a clock that stands still while the process is paused. A sender's silence is timed by it.
func (s *Server) Awake() time.Time {
	now := s.present()
	return now.At.Add(-now.slept)
}

// Unread returns how long a request may have lain unread so far.
func (s *Server) Unread(a Arrival) time.Duration { return s.present().slept - a.slept }

func (s *Server) awakeSince(a Arrival) time.Duration { return time.Since(a.At) - s.Unread(a) }

// An unreadInput is how far a stream is read behind its arrival. Only the process's own sleep and the waits for a start or for memory add to it, so what a sender has held up is new when it comes.
type unreadInput struct {
	// cut is when the last segment was, and behind how long that had lain unread.
	cut    Arrival
	behind time.Duration
	// held is how long the next has lain unread because its broadcast was starting, or memory was full.
	held time.Duration
}

// age returns how long ago a segment of this length, which ends with what has just been read, was all there.
func (l *unreadInput) age(now Arrival, length time.Duration) time.Duration {
	took, slept := now.At.Sub(l.cut.At), now.slept-l.cut.slept+l.held
	carried := l.behind
	if inRealTime(took-slept, max(length, time.Second)) {
		carried = 0 // It was waited for, so nothing older was left.
	}
	return max(min(carried+slept, l.behind+took-length), 0)
}

func (l *unreadInput) end(now Arrival, length time.Duration) time.Duration {
	l.cut, l.behind, l.held = now, l.age(now, length), 0
	return l.behind
}

// A burstAllowance exempts media that queued while this process stalled. A sender may bring that much at once, and not count as ahead of real time.
type burstAllowance struct {
	// slept is how long the process had slept when the last segment began, and woke says that it had only just woken then.
	slept time.Duration
	woke  bool
	ms    int
}

// discount returns what a segment costs against the limit on speed. realTime says that the last one took its own length to come.
func (e *burstAllowance) discount(costMs int, now Arrival, realTime bool) int {
	if realTime && !e.woke {
		e.ms = 0 // The sender has caught up.
	}
	asleep := now.slept - e.slept
	e.slept, e.woke, e.ms = now.slept, asleep > playlist.UnreadLimit, e.ms+int(asleep.Milliseconds())
	exempt := min(e.ms, costMs)
	e.ms -= exempt
	return costMs - exempt
}

// An idleTimer waits for input. The process's own sleep does not count against the sender.
type idleTimer struct {
	server *Server

	mu    sync.Mutex
	timer *time.Timer
	// It expires when the process has been awake for limit since then. limit is 0 while it is stopped.
	since Arrival
	limit time.Duration
}

func (s *Server) newIdleTimer(expired func()) *idleTimer {
	t := &idleTimer{server: s, since: s.present(), limit: IdleTimeout}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = time.AfterFunc(IdleTimeout, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		switch left := t.limit - s.awakeSince(t.since); {
		case t.limit == 0:
		case left > 0:
			t.timer.Reset(left)
		default:
			expired()
		}
	})
	return t
}

// AfterAwake calls a function once the process has been awake for so long. It is not called once stop has returned.
func (s *Server) AfterAwake(d time.Duration, expired func()) (stop func()) {
	t := s.newIdleTimer(expired)
	t.restart(d)
	return t.Stop
}

func (t *idleTimer) restart(d time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.since, t.limit = t.server.present(), d
	t.timer.Reset(d)
}

func (t *idleTimer) Stop() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limit = 0
	t.timer.Stop()
}
