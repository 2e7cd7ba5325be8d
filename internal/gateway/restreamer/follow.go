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
	// A segment that was listed more than maxBehind ago is not sent.
	maxBehind         = 12 * time.Second
	maxBehindSegments = 4
	queuedSegments    = 32
)

// A listing is an entry, and about when it was listed.
type listing struct {
	playview.Entry
	at time.Time
}

// follow sends every entry that is no gap, from next on, until the playlist ends or falls silent.
func (r *Restreamer) follow(ctx context.Context, channel string, next proof.Position, out chan<- listing) {
	defer close(out)
	for last := time.Now(); ctx.Err() == nil && time.Since(last) < idleAfter; {
		reading, cancel := context.WithDeadline(ctx, last.Add(idleAfter))
		view, err := r.Playlists.Read(reading, channel, &next)
		if cancel(); err != nil {
			pace.Sleep(ctx, retryEvery)
			continue
		}
		for _, l := range listingsFrom(view, next) {
			select {
			case out <- l:
				last = time.Now()
			case <-ctx.Done():
				return
			}
		}
		if next = max(next, view.Next()); view.Ended {
			return
		}
	}
}

// listingsFrom dates them as if the newest had just been listed, and the rest in real time.
func listingsFrom(view *playview.View, from proof.Position) (all []listing) {
	at := time.Now()
	for _, entry := range slices.Backward(slices.Concat(view.Removed, view.Entries)) {
		if entry.Position < from {
			break
		}
		if !entry.Gap() {
			all = append(all, listing{entry, at})
		}
		at = at.Add(-time.Duration(entry.DurationMs) * time.Millisecond)
	}
	slices.Reverse(all)
	return all
}

// borrowSource returns a listing's, until done is called. A gateway holds one only if it knew of a restream when it listed the segment.
func (r *Restreamer) borrowSource(ctx context.Context, channel string, l *listing, cut func()) (_ *source, done func(), _ error) {
	encoded, done, err := r.borrow(ctx, channel, l, l.Proof, func() {})
	if err != nil {
		return nil, nil, err
	}
	sealed, err := proof.Parse(encoded)
	if done(); err != nil {
		return nil, nil, err
	}
	data, done, err := r.borrow(ctx, channel, l, sealed.Source.Hash, cut)
	if err != nil {
		return nil, nil, err
	}
	s, err := readSource(&sealed.Source, data)
	if err != nil {
		done()
		return nil, nil, err
	}
	return s, done, nil
}

func (r *Restreamer) borrow(ctx context.Context, channel string, l *listing, hash proof.Hash, cut func()) (data []byte, done func(), _ error) {
	for {
		pieces, done, err := r.Store.LendEntry(ctx, channel, &l.Entry, hash, cut)
		switch {
		case err == nil && len(pieces) == 1:
			return pieces[0], done, nil
		case err == nil:
			return slices.Concat(pieces...), done, nil
		case errors.Is(err, segmentstore.ErrNotFound), time.Since(l.at) > maxBehind/2, !pace.Sleep(ctx, retryEvery):
			return nil, nil, err
		}
	}
}
