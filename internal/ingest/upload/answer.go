package upload

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/proof"
)

// An answer gathers what became of one upload's segments at this gateway, for its sender and for any retry.
type answer struct {
	flights sync.WaitGroup
	// done is closed once every segment is decided or refused.
	done chan struct{}
	// stopped ends with the input of its broadcast.
	stopped context.Context

	mu sync.Mutex
	outcome

	// renditions has each segment's outputs, or is nil if they are not kept. They go when the history and all replies have done with them.
	renditions     [][]ingest.Output
	renditionBytes int
	users          int
	dropped        bool
	held           *budget.Hold
}

// An outcome is the sum of an upload's flights.
type outcome struct {
	// err is the first failure, if any.
	err      error
	partial  bool
	segments int
	// placed says that a segment has used up a position, and last is the highest.
	placed bool
	last   proof.Position
	// isCut says that all of the upload has become flights.
	isCut bool
	// inDoubt says that a segment failed after its position was opened, or lost that. Only the playlist group knows what became of it.
	inDoubt bool
}

func newAnswer(stopped context.Context, keepRenditions bool, held *budget.Hold) *answer {
	a := &answer{done: make(chan struct{}), stopped: stopped, held: held}
	if keepRenditions {
		a.renditions = [][]ingest.Output{}
	}
	return a
}

// follow adds the upload's next segment.
func (a *answer) follow(f *ingest.Flight) {
	a.mu.Lock()
	defer a.mu.Unlock()
	index := a.segments
	if a.segments++; a.renditions != nil {
		a.renditions = append(a.renditions, nil)
	}
	a.flights.Go(func() { <-f.Done; a.record(index, f) })
}

// seal says that the upload has been cut, or why not all of it was.
func (a *answer) seal(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && a.segments == 0 {
		err = ingest.ErrUnplayable
	}
	a.err, a.inDoubt, a.isCut = cmp.Or(a.err, err), a.inDoubt || ingest.LostPosition(err), err == nil
	go func() { a.flights.Wait(); close(a.done) }()
}

func (a *answer) record(index int, f *ingest.Flight) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.placed, a.last = a.placed || !f.GaveBack, max(a.last, f.Position)
	switch {
	case errors.Is(f.Err, context.DeadlineExceeded):
		a.err, a.inDoubt = cmp.Or(a.err, errNoGroup), a.inDoubt || f.Opened
	case f.Err != nil:
		a.err, a.inDoubt = cmp.Or(a.err, f.Err), a.inDoubt || f.Opened || ingest.LostPosition(f.Err)
	case f.Result.Gap:
		a.err = cmp.Or(a.err, ingest.Gap(f.Result.Cause))
	default:
		a.partial = a.partial || f.Result.Partial
		a.keep(index, f.Result.Renditions)
	}
}

// keep holds on to a segment's outputs. Without memory for them, the reply fetches them again.
func (a *answer) keep(index int, outputs []ingest.Output) {
	if a.renditions == nil {
		return
	}
	bytes := sizeOf(outputs)
	if a.renditionBytes += bytes; a.held.Grow(bytes) == nil {
		a.renditions[index] = outputs
	}
}

func (a *answer) soFar() outcome {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.outcome
}

func (a *answer) failed() bool { return a.soFar().err != nil }

// void reports whether the upload was refused and has no position, so that it may be taken again.
func (a *answer) void() bool {
	select {
	case <-a.done:
		o := a.soFar()
		return o.err != nil && !o.placed
	default:
		return false
	}
}

// await returns once every segment is decided. It gives up once the gateway sends its encoders away, while another may still list the upload in time.
func (a *answer) await() (outcome, error) {
	select {
	case <-a.done:
		return a.soFar(), nil
	case <-a.stopped.Done():
	}
	if cause := context.Cause(a.stopped); errors.Is(cause, ingest.ErrSentAway) {
		select {
		case <-a.done:
		default:
			return outcome{}, cause
		}
	}
	<-a.done
	return a.soFar(), nil
}

// use keeps the renditions until done is called.
func (a *answer) use() (done func()) {
	a.change(func() { a.users++ })
	return func() { a.change(func() { a.users-- }) }
}

func (a *answer) dropRenditions() { a.change(func() { a.dropped = true }) }

func (a *answer) change(do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if do(); a.dropped && a.users == 0 {
		a.renditions = nil
		a.held.Release()
	}
}

// outputs returns each segment's, if they were kept.
func (a *answer) outputs() [][]ingest.Output {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.renditions
}
