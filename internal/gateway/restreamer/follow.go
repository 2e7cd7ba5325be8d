package restreamer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/segmentstore"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file reads a channel's listed segments, and their sources.

const (
	// idleAfter is the silence of a playlist that is still open, after which its restreams are closed.
	idleAfter  = 20 * time.Second
	retryEvery = 100 * time.Millisecond
	// fetchFor is how long a source is asked for, while its holders cannot be reached.
	fetchFor = 6 * time.Second
	// queuedSegments is several times the minute by which a sender may be ahead of real time.
	queuedSegments = 128
)

// A listing is an entry, and about when it was listed.
type listing struct {
	playview.Entry
	at time.Time
	// statement is nil until its proof has been read.
	statement *proof.Source
	// unpin lets the store drop its source.
	unpin func()
}

// follow sends every entry that is no gap, from next on, until the playlist says that it has ended or fallen silent.
// The caller must take them all.
func (r *Restreamer) follow(ctx context.Context, channel string, next proof.Position, out chan<- listing) {
	defer close(out)
	for last := time.Now(); ; {
		waiting, cancel := context.WithDeadline(ctx, last.Add(idleAfter))
		view := r.read(waiting, channel, &next)
		if cancel(); view == nil { // A read that fails is no silence.
			view = r.read(ctx, channel, nil)
		}
		if view == nil {
			return
		}
		for _, l := range listingsFrom(view, next) {
			if len(out) > 0 {
				r.pin(ctx, channel, &l)
			}
			out <- l
			last = time.Now()
		}
		if next = max(next, view.Next()); view.Ended || time.Since(last) >= idleAfter {
			return
		}
	}
}

// read returns nil only once ctx has ended.
func (r *Restreamer) read(ctx context.Context, channel string, wait *proof.Position) *playview.View {
	for again := ctx.Err() == nil; again; again = pace.Sleep(ctx, retryEvery) {
		if view, err := r.Playlists.Read(ctx, channel, wait); err == nil {
			return view
		} else if errors.Is(err, playview.ErrUnknownChannel) {
			return &playview.View{Ended: true}
		}
	}
	return nil
}

// listingsFrom dates them as if the newest had just been listed, and the rest in real time.
func listingsFrom(view *playview.View, from proof.Position) (all []listing) {
	at := time.Now()
	for _, entry := range slices.Backward(slices.Concat(view.Removed, view.Entries)) {
		if entry.Position < from {
			break
		}
		if !entry.Gap() {
			all = append(all, listing{Entry: entry, at: at, unpin: func() {}})
		}
		at = at.Add(-time.Duration(entry.DurationMs) * time.Millisecond)
	}
	slices.Reverse(all)
	return all
}

// pin has the store keep a source that must wait its turn, which may come after its playlist has dropped it.
// It counts as a viewer's download, and so is given up if that memory runs short.
func (r *Restreamer) pin(ctx context.Context, channel string, l *listing) {
	if statement, err := r.statement(ctx, channel, l); err == nil {
		if _, done, err := r.Store.LendEntry(ctx, channel, &l.Entry, statement.Hash, func() {}); err == nil {
			l.unpin = done
		}
	}
}

// borrowSource returns a listing's, until done is called. A gateway holds one only if it knew of a restream when it listed the segment.
func (r *Restreamer) borrowSource(ctx context.Context, channel string, l *listing, cut func()) (_ *source, done func(), _ error) {
	statement, err := r.statement(ctx, channel, l)
	if err != nil {
		return nil, nil, err
	}
	data, done, err := r.borrow(ctx, channel, l, statement.Hash, cut)
	if err != nil {
		return nil, nil, err
	}
	s, err := readSource(statement, data)
	if err != nil {
		done()
		return nil, nil, err
	}
	return s, done, nil
}

// statement returns what a listing's proof says of its source.
func (r *Restreamer) statement(ctx context.Context, channel string, l *listing) (*proof.Source, error) {
	if l.statement != nil {
		return l.statement, nil
	}
	encoded, done, err := r.borrow(ctx, channel, l, l.Proof, func() {})
	if err != nil {
		return nil, err
	}
	defer done()
	sealed, err := proof.Parse(encoded)
	if err != nil {
		return nil, err
	}
	l.statement = &sealed.Source
	return l.statement, nil
}

func (r *Restreamer) borrow(ctx context.Context, channel string, l *listing, hash proof.Hash, cut func()) (data []byte, done func(), _ error) {
	for {
		pieces, done, err := r.Store.LendEntry(ctx, channel, &l.Entry, hash, cut)
		switch {
		case err == nil && len(pieces) == 1:
			return pieces[0], done, nil
		case err == nil:
			return slices.Concat(pieces...), done, nil
		case errors.Is(err, segmentstore.ErrNotFound), time.Since(l.at) > fetchFor, !pace.Sleep(ctx, retryEvery):
			return nil, nil, err
		}
	}
}
