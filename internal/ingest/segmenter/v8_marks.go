package segmenter

import (
	"slices"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// A network at version 8 cannot read marks. It needs each start and end once, among the cues of the segment at which it is due.
// Delete this file with that version.

type v8MarkQueue struct{ waiting, seen []cues.Timed }

func (q *v8MarkQueue) add(c cues.Timed) {
	sameEvent := func(other cues.Timed) bool { return other.Event == c.Event }
	repeated := func(other cues.Timed) bool {
		return sameEvent(other) && other.Kind == c.Kind && apart(ticks(c.At.Sub(other.At)), 0) < 2*length
	}
	if c.Cancels {
		q.waiting, q.seen = slices.DeleteFunc(q.waiting, sameEvent), slices.DeleteFunc(q.seen, sameEvent)
	} else if len(q.waiting) < proof.MaxBreakMarks && !slices.ContainsFunc(q.seen, repeated) {
		q.waiting, q.seen = append(q.waiting, c), append(q.seen[max(len(q.seen)+1-proof.MaxBreakMarks, 0):], c)
	}
}

// take keeps a mark that follows a start for the next segment, so that their order holds.
func (q *v8MarkQueue) take(first mpegts.Time, lasts ticks) (taken []proof.Cue) {
	q.waiting = slices.DeleteFunc(q.waiting, func(c cues.Timed) bool {
		if after := ticks(c.At.Sub(first)); after >= lasts/2 && after < maxCueLead || cues.Find(taken, proof.BreakStart) != nil {
			return false
		}
		taken = append(taken, c.Cue)
		return true
	})
	return taken
}
