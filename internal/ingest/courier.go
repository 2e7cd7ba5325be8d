package ingest

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// errMoved says that a segment needs another position.
var errMoved = errors.New("the position is not free")

// A courier takes each of a broadcast's flights to its decision, and acts on that. Each flight calls it on a goroutine of its own.
type courier struct {
	encoder   *encoder
	positions positions
	// onFatal is told of a refusal that ends the broadcast with that number.
	onFatal func(broadcast uint64, cause error)

	restarting pace.LongMutex
	// listed says that any segment was, and refusing that the last was not taken.
	listed, refusing atomic.Bool
}

// deliver takes a segment from its first frame to its decision. Only its goroutine moves the segment once it is placed.
func (c *courier) deliver(ctx context.Context, f *Flight) {
	defer close(f.Done)
	defer c.exit(f)
	defer f.giveUp(nil)
	if f.Result, f.Err = c.offer(ctx, f); f.part == nil { // An upload never moves to another position.
		f.Err = c.move(ctx, f)
	}
	if close(f.answered); errors.Is(f.Err, errMoved) && c.positions.place(f) {
		f.Result, f.Err = c.offer(ctx, f)
	}
	f.Broadcast, f.Position, f.Opened = f.header.Broadcast, f.header.Position, f.stage() == flightOpened || f.Err == nil
	if !f.fatal(f.Err) {
		<-f.stream.Ended()
	}
	if f.Err == nil {
		c.noteDecided(f)
	} else {
		c.noteLost(f)
	}
}

// offer submits a segment at the position that it has.
func (c *courier) offer(ctx context.Context, f *Flight) (result Result, err error) {
	pipeline := c.encoder.server.Pipeline
	err = Offer(ctx, f.stream, func() error {
		result, err = submitThroughFailures(ctx, pipeline, f.stream, func() Segment {
			return Segment{
				Header: f.header, Stream: f.stream, Memory: f.memory, Delegated: true, Pinned: true, Encoder: f.encoder, Upload: f.upload,
				Overdue: c.positions.unanswered.Overdue(f.name()), Opened: f.noteOpened, WantsRenditions: f.part != nil && f.part.wantsRenditions,
			}
		})
		if f.gapReported = f.gapReported || MayBeGapReported(err); Curable(err) {
			f.noteRefused()
		}
		return err
	})
	return result, err
}

// move returns errMoved in place of a refusal that another position cures.
func (c *courier) move(ctx context.Context, f *Flight) error {
	switch {
	case errors.Is(f.Err, playview.ErrTooFarAhead), errors.Is(f.Err, playview.ErrUnknownChannel):
		return c.restart(ctx, f)
	case errors.Is(f.Err, playview.ErrFenced) && f.stage() != flightOpened && c.leftBehind(f):
		return errMoved
	case errors.Is(f.Err, playview.ErrConflict), errors.Is(f.Err, playview.ErrTooLate):
		return errMoved // The position was used again, but a gateway had opened it after all.
	}
	return f.Err
}

// restart starts a new broadcast for one that an outage left too far behind its encoder, or that a restore has made the ledger forget.
func (c *courier) restart(ctx context.Context, f *Flight) error {
	// The earliest that is refused must do it, since positions are kept only from that one on.
	for _, answered := range f.earlier {
		select {
		case <-answered:
		case <-ctx.Done():
			return f.Err
		}
	}
	c.restarting.Lock()
	defer c.restarting.Unlock()
	if number := f.header.Broadcast; c.positions.number() == number {
		request := f.encoder
		request.Follows = number
		started, err := c.encoder.start(ctx, Start{Request: request})
		if err != nil {
			return errors.Join(f.Err, err)
		}
		c.positions.restart(started, f)
	}
	return errMoved
}

// leftBehind reports whether a segment was fenced by its own broadcast's restart.
func (c *courier) leftBehind(f *Flight) bool {
	c.restarting.Lock()
	defer c.restarting.Unlock()
	return f.header.Broadcast != c.positions.number()
}

// noteDecided takes a segment that the playlist has, if only as a gap.
func (c *courier) noteDecided(f *Flight) {
	e := c.encoder
	f.blame()
	c.positions.unanswered.Answered(f.name(), f.ingested)
	e.server.Reserve(e.channel, len(f.stream.Snapshot().Data), StreamBytes)
	if c.refusing.Swap(false) {
		e.log.Info("segments are accepted again")
	}
	if e.server.ReportResult(e.channel, f.Result); !f.Result.Gap {
		c.listed.Store(true)
	}
}

// noteLost takes a segment that no gateway has decided. A broadcast outlives every refusal that time can cure.
func (c *courier) noteLost(f *Flight) {
	c.refusing.Store(true)
	countRefusal(f.Err)
	switch {
	case f.Broadcast != c.positions.number():
	case f.fatal(f.Err):
		c.onFatal(f.Broadcast, f.Err)
	default:
		c.positions.lose(f, f.Err)
		c.encoder.server.Report(c.encoder.channel, f.Err)
	}
}
