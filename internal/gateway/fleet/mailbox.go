package fleet

import (
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
)

// mailboxEvents is about a second of a busy gateway's. Whoever posts to a full mailbox waits.
const mailboxEvents = 1 << 14

// An event is run by the goroutine that owns the scheduler.
type event struct {
	run func()
	// link is set if that has posted it. One of its messages also has the time when it came, and the Load that it carried.
	link *link
	came time.Time
	load work.Load
}

func (f *Fleet) handle(e event) {
	if e.link != nil {
		e.link.handled++
	}
	if !e.came.IsZero() {
		f.scheduler.Heard(e.came, e.link.worker, e.load)
	}
	e.run()
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// leave posts an event that can wait for the next turn, which is at most a tick away.
func (f *Fleet) leave(e func()) { f.enqueue(event{run: e}) }

func (f *Fleet) enqueue(e event) {
	select {
	case f.mailbox <- e:
	case <-f.stopped:
	}
}

func (f *Fleet) post(e func()) {
	f.leave(e)
	signal(f.wake)
}

// ask returns once an event has run, or never will.
func (f *Fleet) ask(e func()) {
	done := make(chan struct{})
	f.post(func() {
		e()
		close(done)
	})
	select {
	case <-done:
	case <-f.stopped:
	}
}
