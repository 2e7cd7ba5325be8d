package upload

import (
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/ingest"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/internal/media/segment"
)

// A history is one gateway's. The playlist group knows an upload that went through another, by the name that its segments bear.

// A cut can fall this far from an upload's end, since its audio and its video do not end together.
const cutSlack = 250 * time.Millisecond

// The next upload in order has seldom been elsewhere, and waits only a moment to learn that. Any other waits out an election.
const nextCheck, otherCheck = 250 * time.Millisecond, 2500 * time.Millisecond

// leaveStale closes a broadcast that its own uploader has replaced at another gateway, so that this upload begins
// a new one. A broadcast that someone else has replaced stays, and its upload is fenced.
func (in *incoming) leaveStale(how arrival) {
	if in.broadcast == nil || in.given != nil {
		return
	}
	within := otherCheck
	if in.history.expects(in.seq) {
		within = nextCheck
	}
	view := in.broadcast.Replaced(within)
	if view != nil && (how == renumbered || continues(in.lastName, view.FirstUpload, playlist.Upload(in.name()))) {
		in.dropHead()
		in.broadcast.Stop(playlist.ErrFenced)
		_ = in.close()
	}
}

// continues reports whether a broadcast's first upload is of the same run as the last one taken here, and the next.
func continues(last, first, next playlist.Upload) bool {
	return first.Sum != 0 && (first == last || first == next || last.Number < first.Number && first.Number < next.Number)
}

// name rests on the upload's start, because its first segments can be listed before its end has come.
func (in *incoming) name() segment.Upload {
	sum, settled := in.opening, true
	if sum == 0 {
		sum, settled = in.upload.Opening()
	}
	if settled {
		in.opening = sum
	}
	return segment.Upload{Number: uint64(in.seq), Sum: sum}
}

// cannotBegin answers an upload for which no broadcast could be started. One that is listed whole gets the answer that it missed.
func (in *incoming) cannotBegin(err error) (*answer, error) {
	var listed *playlist.ListedUpload
	switch {
	case errors.Is(err, playlist.ErrTooLate):
		return nil, tooLate(in.seq, "is not listed whole")
	case !errors.As(err, &listed):
		return nil, err
	case time.Duration(listed.Ms)*time.Millisecond < in.upload.Span()-cutSlack:
		return nil, ingest.Reword(playlist.ErrTooLate, "another gateway has listed the start of this upload; go on with the next")
	}
	channel := ingest.ChannelOf(in.key)
	a := newAnswer(channel, false, in.server.Memory.Hold(channel))
	// It stands as a segment whose fate the playlist will tell.
	a.segments, a.unlisted, a.doubts = 1, &listed.Position, []doubt{{position: listed.Position}}
	a.seal(0, nil)
	return a, nil
}
