package segmenter

import (
	"bytes"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file dates what an encoder says of ad breaks, and repeats the last of it in every source. It judges nothing:
// the playlist group does, in package adbreaks. So any one segment that gets through makes up for all that were lost.

var errTooManyMarks = fmt.Errorf("SCTE-35 past the limit of %d sections that are not due yet", proof.MaxBreakMarks)

// A markLog has an encoder's last marks, oldest first.
type markLog struct {
	logged []loggedMark
	// count keeps the ids of a film that is played in a loop apart.
	count uint64
}

type loggedMark struct {
	proof.BreakMark
	cues.Splice
	// at and sent are on the encoder's clock, which may yet be set. So once the mark is past, only AtMs and SentMs count, from the next segment's start.
	at, sent mpegts.Time
	past     bool
}

func (l *markLog) add(c cues.Timed, now mpegts.Time) error {
	if l.hasJustHad(c, now) {
		return nil
	}
	if len(l.logged) == proof.MaxBreakMarks {
		oldest := slices.IndexFunc(l.logged, func(m loggedMark) bool { return m.past || m.at.Sub(now) <= 0 })
		if oldest < 0 {
			return errTooManyMarks
		}
		l.logged = slices.Delete(l.logged, oldest, oldest+1)
	}
	l.count++
	id := fnv.New64a()
	_, _ = fmt.Fprintf(id, "%d %d %s", l.count, now, c.Data)
	l.logged = append(l.logged, loggedMark{BreakMark: proof.BreakMark{ID: id.Sum64(), Cue: c.Cue}, Splice: c.Splice, at: c.At, sent: now})
	return nil
}

// hasJustHad reports whether a section is the last word on its event again, and would only push others out of the log.
func (l *markLog) hasJustHad(c cues.Timed, now mpegts.Time) bool {
	for _, m := range slices.Backward(l.logged) {
		switch {
		case m.Event != c.Event || m.Kind != c.Kind && !m.Cancels && !c.Cancels:
		case !bytes.Equal(m.Data, c.Data):
			return false
		case c.Immediate:
			return !m.past && ticks(now.Sub(m.sent)) < second
		default:
			return !m.past || ticks(c.At.Sub(now)) < -slack // Or the clock has started again.
		}
	}
	return false
}

// cut returns the marks for a segment that starts at that timestamp.
func (l *markLog) cut(first mpegts.Time, lastsMs uint32) (marks []proof.BreakMark) {
	l.logged = slices.DeleteFunc(l.logged, func(m loggedMark) bool { return m.past && !m.Valid() })
	for i := range l.logged {
		m := &l.logged[i]
		if !m.past {
			after, lead := ticks(m.at.Sub(first)), ticks(m.at.Sub(m.sent))
			// A start may be sent again, with its first time, for as long as its break lasts.
			onAnotherClock := func(ahead ticks) bool { return ahead >= maxCueLead || -ahead >= maxCueLead+ticks(m.PlannedMs)*ms }
			if onAnotherClock(lead) {
				after, lead = ticks(m.sent.Sub(first)), 0
			}
			if onAnotherClock(after) {
				after = 0
			}
			m.AtMs, m.SentMs, m.past = int64(after/ms), int64((after-lead)/ms), after < ticks(lastsMs)*ms/2
		}
		marks = append(marks, m.BreakMark)
		m.AtMs, m.SentMs = m.AtMs-int64(lastsMs), m.SentMs-int64(lastsMs)
	}
	return marks
}
