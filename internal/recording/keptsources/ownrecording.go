package keptsources

import (
	"context"
	"errors"
	"time"

	"github.com/tombola-live/tombola/internal/recording"
)

// This file gives a recording of their own to sources for which no other has a place, as when all of a broadcast was refused. It has no entries.

// An own recording takes the sources that came up to ownRecordingSpan before or after it was begun.
const ownRecordingSpan = 6 * time.Hour

// ownRecordingsFor returns those that could have a source which came then, newest first. Some may be deleted.
func (j *judge) ownRecordingsFor(dates Dates) (own []*recorded, _ error) {
	span := uint64(ownRecordingSpan.Milliseconds())
	for _, ref := range j.late {
		r, err := j.recording(ref)
		switch {
		case err != nil:
			return nil, err
		case r == nil || r.DurationMs > 0 || r.Written > dates.Latest+span:
		case r.Written+span < dates.Latest:
			return own, nil
		default:
			own = append(own, r)
		}
	}
	return own, nil
}

// ownRecording begins one if need be. It returns nil if another recorder has just done so.
func (f *filing) ownRecording(ctx context.Context, h *held) (*recorded, error) {
	j := f.judge
	own, err := j.ownRecordingsFor(h.Dates)
	if err != nil {
		return nil, err
	} else if len(own) > 0 && !own[0].Deleted {
		return own[0], nil
	}
	ref := recording.Ref{Channel: h.Channel, Number: recording.FirstLate}
	if len(j.late) > 0 {
		ref.Number = j.late[0].Number + 1
	}
	draft := recording.Begin(ref, true).Draft()
	draft.NoteDate(min(j.now, h.Dates.Latest+uint64(ownRecordingSpan.Milliseconds())))
	pack := draft.Sign(f.Network, f.Identity, true)
	if err := f.Store.MarkLive(ctx, ref); err != nil { // By the mark, its end is announced.
		return nil, err
	}
	if err := f.Store.Write(ctx, pack); errors.Is(err, recording.ErrExists) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	j.late, j.read[ref] = append([]recording.Ref{ref}, j.late...), newRecorded(ctx, f.Store, pack.Head)
	return j.read[ref], nil
}
