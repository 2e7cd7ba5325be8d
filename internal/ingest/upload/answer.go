package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// An answer gathers what became of one upload's segments, for its sender and for any retry.
type answer struct {
	channel string
	flights sync.WaitGroup
	// done is closed once every segment is decided or refused.
	done chan struct{}
	// stopped ends with the input of its broadcast.
	stopped context.Context

	mu       sync.Mutex
	segments int
	err      error
	partial  bool
	// placed says that some of the upload has used up a position, which is listed, or is or will be a gap.
	placed bool
	// unlisted is the highest of its positions, until the playlist has been seen to reach that.
	unlisted *proof.Position
	// doubts are segments that failed after their position was opened. Only the playlist knows what became of them.
	doubts []doubt

	// renditions has each segment's outputs, or is nil if they are not kept. They go when the history and all replies have done with them.
	renditions     [][]ingest.Output
	renditionBytes int
	users          int
	dropped        bool
	held           *budget.Hold
}

type doubt struct {
	broadcast uint64
	position  proof.Position
	err       error
}

func newAnswer(stopped context.Context, channel string, keepRenditions bool, held *budget.Hold) *answer {
	a := &answer{channel: channel, done: make(chan struct{}), stopped: stopped, held: held}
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

// seal says that the upload has been cut, or why not all of it was. If it was, the answer also waits for what record returns.
func (a *answer) seal(err error, record func(segments int) (tell func())) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && a.segments == 0 {
		err = ingest.ErrUnplayable
	} else if err == nil {
		a.flights.Go(record(a.segments))
	}
	a.err = cmp.Or(a.err, err)
	go func() { a.flights.Wait(); close(a.done) }()
}

func (a *answer) record(index int, f *ingest.Flight) {
	r, err := f.Result, f.Err
	a.mu.Lock()
	defer a.mu.Unlock()
	a.placed = a.placed || !f.GaveBack
	if f.Opened && (a.unlisted == nil || f.Position > *a.unlisted) {
		a.unlisted = new(f.Position)
	}
	switch {
	case err != nil && f.Opened:
		a.doubts = append(a.doubts, doubt{f.Broadcast, f.Position, err})
	case err != nil:
		a.err = cmp.Or(a.err, err)
	case r.Gap:
		a.err = cmp.Or(a.err, ingest.Gap(r.Cause))
	default:
		a.partial = a.partial || r.Partial
		a.keep(index, r.Renditions)
	}
}

// keep holds on to a segment's outputs. Without memory for them the reply has no parts, as when another gateway made them.
func (a *answer) keep(index int, outputs []ingest.Output) {
	if a.renditions == nil {
		return
	}
	bytes := 0
	for _, o := range outputs {
		bytes += len(o.Data)
	}
	if a.renditionBytes += bytes; a.held.Grow(bytes) == nil {
		a.renditions[index] = outputs
	}
}

func (a *answer) failed() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.err != nil || len(a.doubts) > 0
}

// void reports whether the upload has failed, and may be taken again. It may if it has no position, or if a Start will first ask the playlist group.
func (a *answer) void(starting bool) bool {
	if !a.decided() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return (a.err != nil || len(a.doubts) > 0) && (!a.placed || starting)
}

// await waits until viewers can see the upload's segments. failure is final. err says only that the wait ended first.
func (a *answer) await(ctx context.Context, p ingest.Pipeline) (failure, err error) {
	if err := a.awaitDecided(ctx); err != nil {
		return nil, err
	}
	a.mu.Lock()
	unlisted := a.unlisted
	if a.err != nil && len(a.doubts) == 0 {
		unlisted = nil // No wait can change the answer.
	}
	a.mu.Unlock()

	view := new(playlist.View)
	if lister, ok := p.(ingest.Lister); ok && unlisted != nil {
		err = ingest.Persist(ctx, func(ctx context.Context) (err error) {
			view, err = lister.AwaitListed(ctx, a.channel, *unlisted)
			return err
		})
		if err != nil || view.Next() <= *unlisted {
			return nil, fmt.Errorf("%w: the upload was taken, but the playlist does not show it yet; send it again to learn what became of it", ingest.ErrUnavailable)
		}
	}
	return a.settle(view), nil
}

// awaitDecided gives up once the gateway sends its encoders away, while another may still list the upload in time.
func (a *answer) awaitDecided(ctx context.Context) error {
	for stopped := a.stopped.Done(); !a.decided(); {
		select {
		case <-a.done:
		case <-ctx.Done():
			return ctx.Err()
		case <-stopped:
			if cause := context.Cause(a.stopped); errors.Is(cause, ingest.ErrSentAway) {
				return cause
			}
			stopped = nil
		}
	}
	return nil
}

func (a *answer) decided() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// settle resolves the doubts by a playlist that has reached all of the upload's positions.
func (a *answer) settle(view *playlist.View) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, d := range a.doubts {
		entries := slices.Concat(view.Removed, view.Entries)
		switch i := slices.IndexFunc(entries, func(e playlist.Entry) bool { return e.Position == d.position }); {
		// It may have been listed and have left the playlist since, or a later broadcast may have been given the position.
		case i < 0, view.Broadcast > d.broadcast, entries[i].Gap():
			a.err = cmp.Or(a.err, d.err)
		default:
			a.partial = a.partial || entries[i].Lacks(view.Ladder)
		}
	}
	a.unlisted, a.doubts = nil, nil
	return a.err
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

// summary returns whether a rendition is missing, and each segment's outputs if they were kept.
func (a *answer) summary() (partial bool, renditions [][]ingest.Output) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.partial, a.renditions
}
