package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
)

// The playlist group decides whose an upload is, and has the record of what became of it. This file asks, and does as it is told.

const (
	// An upload that follows on from the last waits only nextCheck for the group's word. Any other waits out an election.
	nextCheck, otherCheck = 250 * time.Millisecond, 2500 * time.Millisecond
	// While the group cannot tell yet, it is asked every askEvery, for askFor.
	askEvery, askFor = 200 * time.Millisecond, 20 * time.Second
	// maxNameBytes bounds a name in a refusal.
	maxNameBytes = 200
)

var errUnread = fmt.Errorf("%w: it has only just woken from a pause, and cannot tell how old the request is; send it again", ingest.ErrUnavailable)

var errNoWord = fmt.Errorf("%w: it cannot reach the channel's playlist group, and so cannot tell whose the upload is; send it again", ingest.ErrUnavailable)

var errOvertaken = fmt.Errorf("%w: another broadcast began while this upload waited; send it again", ingest.ErrUnavailable)

// A word is what the group has said of an upload. err is nil if it may be listed.
type word struct {
	playlist.Attribution
	err error
	// begun is the uploader's when the group was asked.
	begun int
	// silent says that it did not answer, so that all of this is the gateway's own.
	silent bool
}

// undecided reports whether the group must be asked again.
func undecided(err error) bool {
	return errors.Is(err, playlist.ErrUnsure) || errors.Is(err, playlist.ErrOnItsWay)
}

// settled reports whether an error tells of an upload's place in the playlist.
func settled(err error) bool {
	return errors.As(err, new(*playlist.ListedUpload)) || errors.Is(err, playlist.ErrTooLate) || errors.Is(err, playlist.ErrGap) || errors.Is(err, playlist.ErrOnItsWay)
}

// An unheard upload was taken while the group did not answer.
type unheard struct {
	file  *playlist.File
	came  time.Time
	heard atomic.Bool
}

// question returns a function that asks the group, and needs no lock. An upload that follows on from the last goes on without
// an answer, so that an outage leaves gaps. The group is told of those first, or it would judge by a stale trail.
func (in *incoming) question() func() word {
	file, came, missed := in.file(), in.came(), slices.Clone(in.history.unheard)
	alone := time.Since(in.contested) > playlist.Silence
	leads, next := in.history.trail.Leads(file, alone)
	silence := word{Attribution: playlist.Attribution{Newest: in.newestBroadcast()}, begun: in.begun, silent: true}
	if silence.Joins = next || leads && alone || in.history.find(in.uploadID) != nil; !silence.Joins && in.running() {
		silence.err = errNoWord
	}
	within := otherCheck
	if next || file.Hash == 0 {
		within = nextCheck
	}
	return func() word {
		recorder, ok := in.server.Pipeline.(ingest.UploadRecorder)
		if !ok {
			return word{Attribution: silence.Attribution, begun: silence.begun}
		}
		ctx, cancel := context.WithTimeout(context.Background(), within)
		defer cancel()
		w := word{begun: silence.begun}
		for _, u := range append(missed, &unheard{file: file, came: came}) {
			if u.heard.Load() {
				continue
			}
			w.Attribution, w.err = recorder.AttributeUpload(ctx, in.channel(), u.file, u.came)
			if w.err != nil && !settled(w.err) && !errors.As(w.err, new(playlist.Refusal)) {
				return silence
			}
			u.heard.Store(true)
		}
		return w
	}
}

func (in *incoming) came() time.Time { return cmp.Or(in.uploaded, time.Now()).Add(-in.unread) }

// ask also reports whether this gateway has taken the upload before.
func (in *incoming) ask() (w word, known bool) {
	in.mu.Lock()
	ask, known := in.question(), in.history.find(in.uploadID) != nil
	in.mu.Unlock()
	return ask(), known
}

func (u *uploader) newestBroadcast() uint64 {
	if u.broadcast != nil {
		return u.broadcast.Number()
	}
	return u.lastBroadcast
}

// leaveStale closes a broadcast that has been ended or replaced elsewhere, and reports whether it was replaced.
func (u *uploader) leaveStale(w word) (replaced bool) {
	replaced = w.Newest > u.newestBroadcast()
	if u.broadcast != nil && (replaced || w.Ended) {
		u.broadcast.Stop(playlist.ErrFenced)
		u.dropHead()
		_ = u.close()
	} else if replaced {
		u.dropHead()
	}
	return replaced
}

// blame words the refusal of a second sender.
func (in *incoming) blame(err error) error {
	cause := err.Error()
	switch {
	case errors.Is(err, playlist.ErrConflict):
		cause = fmt.Sprintf("this sender is refused, because the channel is taking %q from another", in.history.name+"N.ts")
	case !errors.Is(err, playlist.ErrAlike):
		return err
	}
	return ingest.Reword(playlist.ErrConflict, cause+"; send one stream for each key, with no variants")
}

// record tells the playlist group that all of an upload has been cut. If that fails, its retry elsewhere is too late, and not listed twice.
func (in *incoming) record(broadcast uint64, segments int) (tell func()) {
	pipeline, channel, name, hash := in.server.Pipeline, in.channel(), in.name(), in.shortHash()
	return func() {
		if recorder, ok := pipeline.(ingest.UploadRecorder); ok {
			_ = ingest.Persist(context.Background(), func(ctx context.Context) error {
				return recorder.RecordUpload(ctx, channel, broadcast, name, hash, segments)
			})
		}
	}
}

// afterFence answers an upload whose broadcast gave way to another. That may be its own sender's, begun by a request that was held up at another gateway.
func (in *incoming) afterFence(fenced error) (reply, error) {
	w, _ := in.ask()
	for until := time.Now().Add(playlist.Deadline); errors.Is(w.err, playlist.ErrOnItsWay) && time.Now().Before(until); w, _ = in.ask() {
		time.Sleep(askEvery)
	}
	switch {
	case w.Ended, errors.Is(w.err, playlist.ErrFenced):
		return reply{}, fenced
	case settled(w.err):
		return in.answerBy(w.err)
	case time.Since(in.uploaded) >= playlist.Deadline:
		return in.answerBy(playlist.ErrTooLate)
	}
	return reply{}, errOvertaken
}

// answerBy answers an upload that is not taken. One that is listed whole gets the answer that it missed.
func (in *incoming) answerBy(err error) (reply, error) {
	listed, ok := errors.AsType[*playlist.ListedUpload](err)
	switch {
	case errors.Is(err, playlist.ErrTooLate):
		return reply{}, ingest.Reword(err, fmt.Sprintf("upload %d is not listed whole, and its turn has passed; go on with the next", in.seq))
	case errors.Is(err, playlist.ErrGap):
		return reply{}, ingest.Gap(err.Error())
	case errors.Is(err, playlist.ErrStale):
		return reply{}, errUnread
	case !ok:
		return reply{}, err
	}
	a := newAnswer(context.Background(), in.channel(), false, in.server.Memory.Hold(in.channel()))
	a.partial = listed.Partial
	close(a.done)
	return reply{answer: a, close: func() {}}, nil
}

// mayClose returns nil if a closing playlist, whose last file has this name and number, is from the uploader on air.
func (u *uploader) mayClose(name string, last int64) error {
	recorder, ok := u.server.Pipeline.(ingest.UploadRecorder)
	if !ok || last < 0 {
		return nil
	}
	for came := time.Now(); ; time.Sleep(askEvery) {
		err := ingest.Persist(context.Background(), func(ctx context.Context) error {
			return recorder.AttributeEnd(ctx, u.channel(), uint64(last), mark(name), came)
		})
		if errors.Is(err, playlist.ErrFenced) {
			return errNotOnAir
		} else if !undecided(err) || time.Since(came) > askFor {
			return err
		}
	}
}

// endElsewhere closes the playlist for an uploader that has no broadcast here.
func (u *uploader) endElsewhere(last int64, came ingest.Arrival) error {
	recorder, ok := u.server.Pipeline.(ingest.UploadRecorder)
	switch {
	case u.unplayable.Load(), last < 0 && u.turnedAway.Load():
		return errNotOnAir
	case !ok:
		return nil
	case u.server.Unread(came) > playlist.UnreadLimit:
		return errUnread
	}
	err := ingest.Persist(context.Background(), func(ctx context.Context) error { return recorder.EndUploads(ctx, u.channel(), last) })
	if errors.Is(err, playlist.ErrFenced) {
		return errNotOnAir
	}
	return err
}
