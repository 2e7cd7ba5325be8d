package upload

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
)

// A history is one gateway's, and holds only while its broadcast is the channel's newest. The playlist group has the record that all of them share.

// The next upload in order has seldom been elsewhere, and waits only a moment to learn that. Any other waits out an election.
const nextCheck, otherCheck = 250 * time.Millisecond, 2500 * time.Millisecond

var errUnread = fmt.Errorf("%w: it has only just woken from a pause, and cannot tell how old the request is; send it again", ingest.ErrUnavailable)

var errOvertaken = fmt.Errorf("%w: another broadcast began while this upload waited; send it again, which is refused if that is another sender's", ingest.ErrUnavailable)

// leaveStale closes a broadcast that has been ended or replaced elsewhere, and reports whether it was replaced. A Start then shows by whom.
func (in *incoming) leaveStale() (replaced bool) {
	if in.broadcast != nil {
		in.lastBroadcast = in.broadcast.Number()
	}
	if in.lastBroadcast == 0 || in.given != nil && !errors.Is(context.Cause(in.given.broadcast.Context()), playlist.ErrFenced) {
		return false
	}
	within := otherCheck
	if in.history.expects(in.seq) {
		within = nextCheck
	}
	view := in.server.ReadPlaylist(context.Background(), in.channel(), within)
	replaced = view != nil && view.Broadcast > in.lastBroadcast
	in.history.ended = in.history.ended || view != nil && view.Ended
	if in.broadcast != nil && (replaced || view != nil && view.Ended) {
		in.broadcast.Stop(playlist.ErrFenced)
		in.dropHead()
		_ = in.close()
	} else if replaced {
		in.dropHead()
	}
	return replaced
}

// name rests on the upload's start, because its first segments can be listed before its end has come.
func (in *incoming) name() segment.Upload {
	sum, _ := in.upload.Opening()
	return segment.Upload{Number: uint64(in.seq), Sum: sum}
}

func (id uploadID) shortHash() uint64 { return binary.BigEndian.Uint64(id.hash[:]) | 1 }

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

// recall returns what the playlist group says of an upload that may be a retry, or nil if that has no place. It calls stepAside before it waits for another gateway.
func (in *incoming) recall(stepAside func()) error {
	recorder, ok := in.server.Pipeline.(ingest.UploadRecorder)
	if !ok {
		return nil
	}
	ask := func(ctx context.Context) error {
		return recorder.RecallUpload(ctx, in.channel(), in.name(), in.shortHash())
	}
	ctx, cancel := context.WithTimeout(context.Background(), otherCheck)
	defer cancel()
	err := ask(ctx)
	if errors.Is(err, playlist.ErrOnItsWay) {
		stepAside()
		err = ingest.Persist(context.Background(), ask)
	}
	return err
}

// listedElsewhere returns the playlist group's record of an upload that has failed here, if all of it is listed even so.
func (in *incoming) listedElsewhere(stepAside func()) *playlist.ListedUpload {
	in.mu.Lock()
	how, earlier := in.classify(in.uploadID)
	in.mu.Unlock()
	if how != repeated || !earlier.failed() {
		return nil
	}
	listed, _ := errors.AsType[*playlist.ListedUpload](in.recall(stepAside))
	return listed
}

// afterFence answers an upload whose broadcast gave way to another. That may be its own sender's, begun by a request that was held up at another gateway.
func (in *incoming) afterFence(fenced error) (reply, error) {
	if view := in.server.ReadPlaylist(context.Background(), in.channel(), otherCheck); view == nil || view.Ended {
		return reply{}, fenced
	}
	if err := in.recall(func() {}); settled(err) {
		return in.answerBy(err)
	} else if time.Since(in.uploaded) >= playlist.Deadline {
		return in.answerBy(playlist.ErrTooLate)
	}
	return reply{}, errOvertaken
}

// settled reports whether an error of a recall or a start is the playlist group's word on an upload.
func settled(err error) bool {
	return errors.As(err, new(*playlist.ListedUpload)) || errors.Is(err, playlist.ErrTooLate) || errors.Is(err, playlist.ErrGap) || errors.Is(err, playlist.ErrOnItsWay)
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
	a := newAnswer(in.channel(), false, in.server.Memory.Hold(in.channel()))
	a.partial = listed.Partial
	close(a.done)
	return reply{answer: a, close: func() {}}, nil
}

// endElsewhere closes the playlist for an uploader that has no broadcast here.
func (u *uploader) endElsewhere(last int64, came ingest.Arrival) error {
	recorder, ok := u.server.Pipeline.(ingest.UploadRecorder)
	switch {
	case u.turnedAway.Load():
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
