package ingest

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/gateway/budget"
	"github.com/tombola-live/tombola/internal/ingest/segmenter"
	"github.com/tombola-live/tombola/proof"
)

// This file finds a moment in an encoder's stream. Two encoders share no timestamps, so they are compared by when
// their frames were due: when each would have come, had the encoder sent it at once and not in a burst.

const (
	// A first segment that is spareLife old has no time left to be listed. One that is older than freshFor is made to end later, if it can.
	spareLife, freshFor = deadlines.Gap - time.Second, deadlines.Gap / 2
	// retreatStep is how much video is given up at a time, when the oldest cannot be listed.
	retreatStep    = 100 * time.Millisecond
	longestSegment = proof.MaxDurationMs * time.Millisecond
)

func millis[T uint32 | int](n T) time.Duration { return time.Duration(n) * time.Millisecond }

func earliest(times ...time.Time) time.Time { return slices.MinFunc(times, time.Time.Compare) }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// An uncutVideo is what has come since the last cut.
type uncutVideo struct {
	// due is when its first frame was, or zero if none has come.
	due    time.Time
	length time.Duration
}

// grow takes its length after each frame. That falls if the cutter has dropped what it had.
func (u *uncutVideo) grow(now time.Time, length time.Duration) {
	if due := now.Add(-min(length, longestSegment)); u.length <= 0 || length < u.length || due.Before(u.due) {
		u.due = due
	}
	u.length = length
}

// cut returns when the first frame of the segment that has just ended was due.
func (u *uncutVideo) cut(now time.Time, length time.Duration) time.Time {
	due := now.Add(-length)
	if u.length > 0 {
		due = earliest(due, u.due)
	}
	*u = uncutVideo{}
	return due
}

// A spareStore keeps a standby's last segments.
type spareStore struct {
	// spent are those before the kept ones, without their data.
	spent, kept spareSegments
	memory      *budget.Hold
	// untilPreview counts those that need none.
	untilPreview atomic.Int32
}

func (s *spareStore) add(c datedChunk) error {
	s.kept = append(s.kept, c)
	surplus := len(s.kept) - min(len(s.kept.since(c.ingested.Add(-spareLife-longestSegment))), maxSpares)
	for _, old := range s.kept[:surplus] {
		old.Data = nil
		s.spent = append(s.spent[max(len(s.spent)+1-maxSpent, 0):], old)
	}
	s.kept = slices.Delete(s.kept, 0, surplus)
	bytes := 0
	for _, spare := range s.kept {
		bytes += cap(spare.Data)
	}
	return s.memory.Resize(bytes)
}

func (s *spareStore) all() spareSegments { return slices.Concat(s.spent, s.kept) }

func (s *spareStore) release() {
	s.memory.Release()
	s.spent, s.kept = nil, nil
}

// spareSegments are a standby's last: whole, and oldest first.
type spareSegments []datedChunk

func (all spareSegments) length() (total time.Duration) {
	for _, c := range all {
		total += c.length()
	}
	return total
}

// from returns the segments to go on air with, or none if the next must be waited for. They begin with the frame that was due at
// that time, or else with the first that can still be listed. nextDue is that of the video which follows them, if any has come.
func (all spareSegments) from(at, nextDue time.Time) spareSegments {
	for skip := all.offsetOf(at, nextDue); len(all) > 0; skip += retreatStep {
		for len(all) > 0 && skip >= all[0].length() {
			skip, all = skip-all[0].length(), all[1:]
		}
		if len(all) == 0 || time.Since(all.ingestedBy(skip+longestSegment)) >= spareLife {
			continue
		}
		if cut := all.recut(skip); time.Since(cut[0].ingested) < spareLife {
			return cut
		}
	}
	return nil
}

// wholeFrom is from, but cuts nothing anew.
func (all spareSegments) wholeFrom(at, nextDue time.Time) spareSegments {
	for skip := all.offsetOf(at, nextDue); len(all) > 0 && skip >= all[0].length(); {
		skip, all = skip-all[0].length(), all[1:]
	}
	return all.since(time.Now().Add(-spareLife))
}

// offsetOf returns how far into the segments the frame is that was due at a time. Only the end of a burst shows when its start was due.
func (all spareSegments) offsetOf(at, nextDue time.Time) (offset time.Duration) {
	for _, c := range slices.Backward(all) {
		due := earliest(c.due, c.ingested.Add(-c.length()))
		if !nextDue.IsZero() {
			due = earliest(due, nextDue.Add(-c.length()))
		}
		offset, nextDue = offset+min(max(at.Sub(due), 0), c.length()), due
	}
	return offset
}

// locate returns the index of the segment that has the video up to an offset, and how far into it that is.
func (all spareSegments) locate(offset time.Duration) (i int, into time.Duration) {
	for ; i < len(all)-1 && offset > all[i].length(); i++ {
		offset -= all[i].length()
	}
	return i, offset
}

// ingestedBy returns when the 6 s began of a segment that ends at an offset. Within a spare, that is the earliest that its last frame can have come.
func (all spareSegments) ingestedBy(offset time.Duration) time.Time {
	i, into := all.locate(offset)
	c := &all[i]
	if into >= c.length() {
		return c.ingested
	}
	return latest(earliest(c.due, c.ingested.Add(-c.length())).Add(into), all[max(i-1, 0)].ingested)
}

func (all spareSegments) recut(skip time.Duration) spareSegments {
	whole, end := make([]segmenter.Chunk, len(all)), all.length()
	for i, c := range all {
		whole[i] = c.Chunk
	}
	chunks := segmenter.Recut(whole, uint32(skip.Milliseconds()), time.Since(all[0].ingested) > freshFor)
	cut := make(spareSegments, len(chunks))
	for i, c := range slices.Backward(chunks) {
		last, _ := all.locate(end)
		cut[i] = datedChunk{Chunk: c, ingested: all.ingestedBy(end), unread: all[last].unread}
		end -= millis(c.Ms)
		first, into := all.locate(end + 1)
		cut[i].due, cut[i].Header = all[first].due.Add(into), new(*c.Header)
		cut[i].Header.Time = all[first].Header.Time + uint64(into.Milliseconds())
	}
	for i := 1; i < len(cut); i++ { // The segments of one burst have almost one date.
		cut[i].Header.Time = max(cut[i].Header.Time, cut[i-1].Header.Time+1)
	}
	return cut
}

// since returns those that have been cut after a time.
func (all spareSegments) since(at time.Time) spareSegments {
	for len(all) > 0 && !all[0].ingested.After(at) {
		all = all[1:]
	}
	return all
}
