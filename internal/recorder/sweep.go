package recorder

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/internal/recording"
)

// sweepEvery is how often a recorder looks in the store for recordings that were left open, or whose end was not announced.
const sweepEvery = 30 * time.Second

func (r *Recorder) sweepForever() {
	for r.Fed() != nil && pace.Sleep(r.life, tickInterval) {
		continue // Only a feed says which channels are this recorder's.
	}
	for again := r.life.Err() == nil; again; again = pace.Sleep(r.life, sweepEvery) {
		ctx, cancel := context.WithTimeout(r.life, storeLimit)
		refs, err := r.Store.Live(ctx)
		for _, ref := range refs {
			err = errors.Join(err, r.adopt(ctx, ref))
		}
		if cancel(); err != nil {
			slog.Debug("the store's live recordings were not all read", "error", err)
		}
	}
}

// adopt sees to a recording that is marked as live, if its channel is this recorder's.
func (r *Recorder) adopt(ctx context.Context, ref recording.Ref) error {
	r.mu.Lock()
	c := r.channels[ref.Channel]
	inHand := c != nil && isOpen(c.tip) && c.tip.Ref == ref
	r.mu.Unlock()
	if inHand || !r.Owns(ref.Channel.Name) {
		return nil
	}
	tip, err := r.Store.Tip(ctx, ref)
	switch {
	case errors.Is(err, recording.ErrNotFound) && ref.IsLate():
		return nil // Any recorder may be about to store its first pack. If none does, the next late recording takes the mark.
	case errors.Is(err, recording.ErrNotFound) && c == nil:
		if elsewhere, err := r.IsElsewhere(ctx, ref.Channel); elsewhere || err != nil {
			return err // Another cell's recorder may be about to store its first pack.
		}
		return r.Store.UnmarkLive(ctx, ref)
	case err != nil:
		return err
	case tip.Closed():
		return r.announceEnd(ctx, tip.Head)
	case ref.IsLate():
		return r.endIdleLate(ctx, tip)
	}
	r.mu.Lock()
	c = r.channel(ref.Channel)
	c.tipRead = time.Time{}
	r.mu.Unlock()
	newest, err := r.Store.Newest(ctx, ref.Channel)
	if number, _ := newest.Numbers(); number > ref.Number {
		return r.endOvertaken(ctx, c, tip, number)
	}
	return err
}

// reopen sees to a recording that was ready until its last pack was damaged, and so has no mark. If it fails, the next reader leads here again.
func (r *Recorder) reopen(ref recording.Ref) {
	r.reopening.DoChan(fmt.Sprint(ref), func() (any, error) {
		ctx, cancel := context.WithTimeout(r.life, storeLimit)
		defer cancel()
		if err := r.Store.MarkLive(ctx, ref); err != nil {
			return nil, err
		}
		return nil, r.adopt(ctx, ref)
	})
}

// endOvertaken ends a recording that the store has open, though its channel has a later one. What lies between them is lost.
func (r *Recorder) endOvertaken(ctx context.Context, c *channel, tip recording.Tip, newest uint32) error {
	until := tip.Next.Next()
	for number := tip.Ref.Number + 1; number <= newest; number++ {
		next, err := r.Store.Head(ctx, recording.Ref{Channel: c.Channel, Number: number})
		if errors.Is(err, recording.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		if !next.Deleted {
			until = next.First()
		}
		break
	}
	v, isHere, err := r.awaitView(ctx, c)
	if !isHere {
		return err
	}
	p := planAfter(tip.Head)
	p.end(until, v.recordedSince, &v)
	pack, _, err := r.writePack(ctx, tip.Draft(), p)
	if err != nil {
		return err
	}
	return r.announceEnd(ctx, pack.Head)
}

// awaitView returns a channel's, once a feed has given one. isHere says that the feed gives this recorder a part in it.
func (r *Recorder) awaitView(ctx context.Context, c *channel) (v view, isHere bool, _ error) {
	for v.clock == 0 && pace.Sleep(ctx, tickInterval) {
		r.mu.Lock()
		v, isHere = c.view, c.owned || c.backedUp
		r.mu.Unlock()
	}
	return v, isHere && ctx.Err() == nil, ctx.Err()
}
