package ingest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

const (
	// maxFlights is more than a stream in real time can reach within callTimeout.
	maxFlights = 6
	// A stream may get maxLeadMs ahead of the clock, and then send maxSpeedMs of itself a second.
	// Its renditions are held in memory that all channels share.
	maxLeadMs  = 60_000
	maxSpeedMs = 1100
	// A shorter segment counts as minCostMs.
	minCostMs = 250
)

// A Flight is a segment that has been submitted. Its other fields are set once Done is closed.
type Flight struct {
	Done   chan struct{}
	Result Result
	Err    error
	// Position is the one that the segment ended up with. If that was Opened for it, the playlist may list it in spite of Err.
	Position proof.Position
	Opened   bool
}

// emit submits a segment. In real time it never waits. A stream that is ahead goes one segment
// at a time, so that it takes no more of the workers than they can finish in time.
func (b *Broadcast) emit(cut segmenter.Segment) error {
	if cause := context.Cause(b.ctx); errors.Is(cause, playlist.ErrFenced) || errors.Is(cause, ErrUnauthorized) {
		return cause
	}
	b.idle.Stop()
	// A long upload buys the time until the next is due.
	defer func() { b.idle.Reset(IdleTimeout + min(time.Until(b.due), maxLeadMs*time.Millisecond)) }()
	cost := max(cut.DurationMs, minCostMs)
	_ = b.pace.WaitN(b.ctx, int(cost)) // A stopped broadcast has little left.
	select {
	case <-b.lastDone:
	case <-time.After(time.Until(b.due)):
	}
	b.slots <- struct{}{}

	seg := Segment{Data: cut.Data, Delegated: true, Ingested: b.ingested(), Source: proof.Source{
		Channel: b.channel, DurationMs: cut.DurationMs, LeadIn: cut.LeadIn, Frames: cut.Frames, Discontinuity: cut.Discontinuity,
	}}
	b.place(&seg)
	f := &Flight{Done: make(chan struct{})}
	b.lastDone, b.due = f.Done, seg.Ingested.Add(max(0, b.due.Sub(seg.Ingested))+time.Duration(cost)*time.Millisecond)
	if b.onFlight != nil {
		b.onFlight(f)
	}
	seg.Memory = b.held.Split(len(seg.Data))
	b.flights.Go(func() {
		defer seg.Memory.Release()
		if f.Result, f.Err = b.submit(f, seg); f.Err == nil {
			b.server.Reserve(b.channel, len(seg.Data), StreamBytes)
		}
		close(f.Done)
		<-b.slots
	})
	return nil
}

// ingested returns when a segment's 6 s begin. An upload's wait for its turn or its broadcast counts, unless it is ahead of real time.
func (b *Broadcast) ingested() time.Time {
	if now := time.Now(); b.uploaded.IsZero() || b.due.After(now) {
		return now
	}
	return slices.MaxFunc([]time.Time{b.uploaded, b.due}, time.Time.Compare)
}

// place gives a segment the next position. It reports false for one that would then follow a later part of the stream.
func (b *Broadcast) place(seg *Segment) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	src := &seg.Source
	if moving := src.Broadcast != 0; moving && seg.Ingested.Before(b.placed) {
		return false
	}
	b.placed = seg.Ingested
	src.Broadcast, src.Position = b.current.Number, b.current.Next
	src.Discontinuity = src.Discontinuity || b.broken
	b.current.Next++
	b.broken = false
	return true
}

func (b *Broadcast) submit(f *Flight, seg Segment) (result Result, err error) {
	ctx, opened := context.WithoutCancel(b.ctx), false
	seg.Opened = func() { opened = true }
	call := func(ctx context.Context) error {
		// Asking each time lets a rotated key end the broadcast.
		if _, err := b.server.Pipeline.Authorize(ctx, b.request); err != nil {
			return err
		}
		seg.Overdue = b.unanswered.Overdue(&seg.Source)
		result, err = b.server.Pipeline.Submit(ctx, seg)
		return err
	}
	// The last try comes when the segment is overdue. It cannot be listed then, but it becomes a gap at once.
	send := func() error {
		b.unanswered.Sent(&seg.Source, seg.Ingested)
		err := persistUntil(ctx, seg.Ingested.Add(playlist.Deadline), call)
		if err == nil {
			b.unanswered.Answered(&seg.Source, seg.Ingested)
		}
		return err
	}
	err = send()
	if errors.Is(err, playlist.ErrTooFarAhead) {
		err = b.restart(ctx, seg.Source.Broadcast, err)
	} else if errors.Is(err, playlist.ErrConflict) || errors.Is(err, playlist.ErrTooLate) {
		err = errMoved // The position was used again, but a gateway had opened it after all.
	}
	if errors.Is(err, errMoved) && b.place(&seg) {
		err = send()
	}
	b.settle(&seg.Source, opened, err)
	f.Position, f.Opened = seg.Source.Position, opened || err == nil
	return result, err
}

// errMoved says that a segment needs another position.
var errMoved = errors.New("the position is not free")

// restart starts a new broadcast for one that an outage left too far behind its encoder.
func (b *Broadcast) restart(ctx context.Context, number uint64, cause error) error {
	b.restarting.Lock()
	defer b.restarting.Unlock()
	if b.number() == number {
		started, err := b.start(ctx)
		if err != nil {
			return errors.Join(cause, err)
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.current, b.placed = started, time.Time{}
	}
	return errMoved
}

// settle acts on a segment's end. A broadcast outlives every refusal that time can cure.
func (b *Broadcast) settle(src *proof.Source, opened bool, err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	was := b.refused
	if err == nil {
		if b.refused = ""; was != "" {
			b.log.Info("segments are accepted again")
		}
		return
	}
	b.refused = countRefusal(err).code
	switch {
	case src.Broadcast != b.current.Number:
		return
	case errors.Is(err, playlist.ErrFenced), errors.Is(err, ErrUnauthorized), errors.Is(err, ErrMalformed), errors.Is(err, ErrSentAway):
		b.trouble.Store(&err)
		b.stop(err)
		return
	case opened:
	case src.Position+1 == b.current.Next && (errors.Is(err, ErrNoFunds) || errors.Is(err, ErrOverloaded)):
		// Players get over one discontinuity far better than over a run of gaps.
		b.current.Next, b.broken = src.Position, true
	default:
		b.broken = b.broken || src.Discontinuity
	}
	if b.refused != was {
		b.log.Warn("segments are being refused; the broadcast goes on", "cause", err)
		b.trouble.Store(&err)
	}
}
