package fleet

import (
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// The record has when a worker read a task, and when it queued a result. The audit takes those for the times on the wire, so this
// file records when they may not have been. See journal/bugs/payments/starved-worker-misleads-audit.md.

const (
	stallProbeEvery = 4 * pace.Beat
	// shortestStall is just under the 500 ms that the audit allows any message.
	shortestStall = 450 * time.Millisecond
)

// A stallWatch follows a link by the kernel's count of its bytes.
type stallWatch struct {
	mu sync.Mutex
	// All that came before readUpTo has been read, and all that was sent before writtenUpTo has left.
	readUpTo, writtenUpTo time.Time
	// awaited is the time that the reader is to be found past next.
	awaited time.Time
}

// watchStalls runs until the link is closed. If it gets no CPU itself, that counts as a stall, since nothing shows that there was none.
func (l *link) watchStalls() {
	for {
		select {
		case <-time.After(pace.Until(stallProbeEvery)):
			l.probeStalls()
		case <-l.Done():
			return
		}
	}
}

func (l *link) probeStalls() {
	w := &l.stalls
	w.mu.Lock()
	defer w.mu.Unlock()
	l.advance(&w.writtenUpTo, l.WrittenUpTo())
	if !l.CaughtUp(w.awaited) {
		return
	}
	passed, now := w.awaited, time.Now()
	// A reader that has only just got past an old probe was stalled until now.
	if l.CaughtUp(now) || now.Sub(w.readUpTo) >= shortestStall {
		passed = now
	}
	w.awaited = now
	l.advance(&w.readUpTo, passed)
}

// endStalls records a stall that the link's end has cut short.
func (l *link) endStalls() {
	w := &l.stalls
	w.mu.Lock()
	defer w.mu.Unlock()
	l.advance(&w.readUpTo, time.Now())
	l.advance(&w.writtenUpTo, time.Now())
}

// advance moves a mark forward. A long step is a stall.
func (l *link) advance(mark *time.Time, to time.Time) {
	if to.After(*mark) {
		l.noteStall(*mark, to)
		*mark = to
	}
}

// noteStall records nothing of a link that has had no task, since the run may have no clock yet.
func (l *link) noteStall(began, ended time.Time) {
	if ended.Sub(began) >= shortestStall && l.used.Load() {
		zero := l.agent.clock().At(0)
		l.agent.record.Write(&record.LinkStall{Worker: l.agent.index, Gateway: l.gatewayIndex(), Began: began.Sub(zero), Ended: ended.Sub(zero)})
	}
}
