package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

// This file finds out whether a file that failed here was listed all the same, by a retry or by another owner. Its source is kept only if it was not.

// A file's fate is asked for once its 6 s are over, and then every fateEvery. It is in doubt after fateWithin.
const fateEvery, fateWithin = time.Second, time.Minute

// A fileName is what all tries of one file have in common before they are read.
type fileName struct {
	sender, stem uint32
	number       uint64
}

func nameOf(f *playlist.UploadFile) fileName { return fileName{f.Sender, f.Stem, f.Number} }

// recentTries has a channel's at this gateway. It is safe for concurrent use.
type recentTries struct {
	mu     sync.Mutex
	byName map[fileName]*tries
}

type tries struct {
	// open counts those that have no answer yet, and last is when the newest came.
	open int
	last time.Time
	// refused is the newest that is held to be kept.
	refused *request
}

func (t *tries) areOver() bool { return t.open == 0 && time.Since(t.last) >= deadlines.Gap }

// with runs a function on one file's.
func (all *recentTries) with(name fileName, do func(*tries)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byName[name] == nil {
		if all.byName == nil {
			all.byName = map[fileName]*tries{}
		}
		for other, t := range all.byName {
			if t.refused == nil && t.areOver() {
				delete(all.byName, other)
			}
		}
		all.byName[name] = new(tries)
	}
	do(all.byName[name])
}

// noteTry counts a request until it is answered.
func (c *channel) noteTry(r *request) (answered func()) {
	name := nameOf(new(r.name.describe()))
	c.streamKey.Store(&r.StreamKey)
	c.tries.with(name, func(t *tries) { t.open, t.last = t.open+1, r.Came.At })
	return func() { c.tries.with(name, func(t *tries) { t.open-- }) }
}

// awaitRetries returns once a file that came then can no longer be listed in time.
func (c *channel) awaitRetries(ctx context.Context, came time.Time) {
	c.pause(ctx, time.Until(came.Add(deadlines.Gap+overtaking)))
}

// pause reports false if ctx has ended, or the gateway is stopping.
func (c *channel) pause(ctx context.Context, d time.Duration) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.server.serving, cancel)()
	return pace.Sleep(ctx, max(d, 0))
}

// awaitFate returns the playlist group's record, once nothing more will become of a file. It is nil if the group is out, or is another cell's.
func (c *channel) awaitFate(ctx context.Context, f *playlist.UploadFile) (last *playlist.Uploads) {
	for began := time.Now(); !c.server.isElsewhere(ctx, c.name); {
		uploads, err := c.claim(playlist.UploadClaim{})
		if err == nil {
			last = uploads
		}
		if c.isSettled(f, uploads) || time.Since(began) >= fateWithin || !c.pause(ctx, fateEvery) {
			break
		}
	}
	return last
}

// isSettled takes nil for a group that is silent. If it is so only here, other gateways may be listing the file.
func (c *channel) isSettled(f *playlist.UploadFile, uploads *playlist.Uploads) (settled bool) {
	if uploads == nil {
		return !c.isCutOff()
	}
	if e := historyOf(uploads).find(f); e != nil {
		return !e.Pending
	}
	c.tries.with(nameOf(f), func(t *tries) { settled = t.areOver() })
	return settled
}

// isCutOff reports whether this gateway is cut off from something that others reach.
func (c *channel) isCutOff() bool {
	key := c.streamKey.Load()
	if key == nil {
		return false
	}
	_, err := c.server.Pipeline.Authorize(context.Background(), ingest.Request{StreamKey: *key, Protocol: ingest.ProtocolHTTP})
	return errors.Is(err, ingest.ErrSentAway)
}

// listedParts returns a test of whether viewers can see a part of a file.
func (c *channel) listedParts(ctx context.Context, uploads *playlist.Uploads, f *playlist.UploadFile) func(index uint32) bool {
	var e *entry
	if uploads != nil {
		e = historyOf(uploads).find(f)
	}
	if e == nil || e.Listed == 0 || e.Whole() {
		return func(uint32) bool { return e != nil && e.Whole() }
	}
	view := c.server.ReadPlaylist(ctx, c.name, claimTimeout) // The record does not say which of its parts are gaps.
	return func(index uint32) bool {
		if view != nil && e.Parts > 0 {
			isAtIndex := func(shown playview.Entry) bool { return shown.Position == e.firstPosition()+proof.Position(index) }
			if i := slices.IndexFunc(view.Entries, isAtIndex); i >= 0 {
				return !view.Entries[i].Gap()
			}
		}
		return index < e.Listed
	}
}

// firstPosition needs an upload whose last part has one.
func (e *entry) firstPosition() proof.Position { return e.Next - min(e.Next, proof.Position(e.Parts)) }

// IsListed implements ingest.UploadFates.
func (s *Server) IsListed(ctx context.Context, channel string, part *playlist.UploadPart, came time.Time) bool {
	c := s.holdChannel(channel)
	defer c.release()
	c.awaitRetries(ctx, came)
	return c.listedParts(ctx, c.awaitFate(ctx, &part.File), &part.File)(part.Index)
}

var errRetryOnItsWay = fmt.Errorf("%w: another try of the upload may yet be listed", ingest.ErrUnavailable)

// IsSourceListed implements ingest.UploadFates. While the group is out it reports false, since twice is better than never.
func (s *Server) IsSourceListed(ctx context.Context, source *ingest.KeptSource) (bool, error) {
	c := s.holdChannel(source.Encoder.Channel)
	defer c.release()
	uploads, err := c.claim(playlist.UploadClaim{})
	if err != nil {
		return false, nil
	}
	for _, e := range slices.Backward(historyOf(uploads).entries) {
		if e.arrived.Before(source.Came.Add(-source.Doubt - retryWithin)) { // That would be an earlier showing of its film.
			break
		}
		for index := range max(e.Parts, e.Placed.Parts, e.Listed) {
			if ingest.PartID(&e.File, index) != source.Upload {
				continue
			} else if e.Pending {
				return false, errRetryOnItsWay
			}
			return c.listedParts(ctx, uploads, &e.File)(index), nil
		}
	}
	return false, nil
}
