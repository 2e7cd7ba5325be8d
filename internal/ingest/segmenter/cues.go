package segmenter

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps an encoder's cues until their segments end. A source then ends with them.

const (
	maxWaitingCues = 4 * proof.MaxSourceCues
	// A cue that is further ahead of the video than maxCueLead is on another clock, and goes out at once.
	maxCueLead = 120 * second
	// rememberedMarks is how many marks of breaks are known for repeats.
	rememberedMarks = 16
)

var errTooManyCues = fmt.Errorf("a cue past the limit of %d in a segment", proof.MaxSourceCues)

type cueQueue struct {
	waiting []cues.Timed
	// marks has the last starts and ends of breaks, with when each came.
	marks []seenMark
	// newest is the timestamp of the last frame, as its encoder sent it.
	newest mpegts.Time
}

type seenMark struct {
	kind  proof.CueKind
	event uint32
	at    mpegts.Time
}

// AddCue takes a tag of ID3 or a section of SCTE-35. Its error says why that is dropped, and never stops the stream.
func (s *Segmenter) AddCue(codec mpegts.Codec, frame mpegts.Frame) error {
	q := &s.cues
	c, err := cues.Read(codec, frame)
	switch {
	case errors.Is(err, cues.ErrIgnored):
		return nil
	case err != nil:
		return err
	case c.Cancels:
		q.waiting = slices.DeleteFunc(q.waiting, func(w cues.Timed) bool { return w.Kind != proof.Metadata && w.Event == c.Event })
		q.marks = slices.DeleteFunc(q.marks, func(m seenMark) bool { return m.event == c.Event })
		return nil
	case len(q.waiting) == maxWaitingCues:
		return errTooManyCues
	case c.Immediate:
		c.At = q.newest
	}
	if c.Kind == proof.Metadata || !q.isRepeat(c) {
		q.waiting = append(q.waiting, c)
	}
	return nil
}

// isRepeat notes a break's mark. Some encoders give every break the same event, so a mark counts as a repeat only near the first.
func (q *cueQueue) isRepeat(c cues.Timed) bool {
	if slices.ContainsFunc(q.marks, func(m seenMark) bool {
		return m.kind == c.Kind && m.event == c.Event && apart(ticks(c.At.Sub(m.at)), 0) < 2*length
	}) {
		return true
	}
	q.marks = append(q.marks[max(len(q.marks)+1-rememberedMarks, 0):], seenMark{c.Kind, c.Event, c.At})
	return false
}

// take returns the cues of a segment whose first frame has that timestamp. A break's mark goes to the nearest start of a segment.
func (q *cueQueue) take(first mpegts.Time, lasts ticks) (taken []proof.Cue) {
	started := false
	q.waiting = slices.DeleteFunc(q.waiting, func(c cues.Timed) bool {
		after, isMark := ticks(c.At.Sub(first)), c.Kind != proof.Metadata
		due := after < lasts
		if isMark {
			due = after < lasts/2
		}
		// A mark that follows a start waits for the next segment, so that their order holds.
		if !due && after < maxCueLead || isMark && started || len(taken) == proof.MaxSourceCues {
			return false
		}
		if started = started || c.Kind == proof.BreakStart; !isMark {
			c.Offset = uint32(min(max(after, 0), lasts-1))
		}
		taken = append(taken, c.Cue)
		return true
	})
	return taken
}

func (q *cueQueue) bytes() int { return len(q.waiting) * proof.MaxID3Bytes }

// cuePackets returns what ends the source of a segment with these frames.
func (s *Segmenter) cuePackets(p plan, lastsMs uint32) []byte {
	if len(s.cues.waiting) == 0 {
		return nil
	}
	first := p.first
	if p.kept == 0 {
		first = s.audio.frames[0].pts
	}
	if taken := s.cues.take((first - s.offset).Stamp(), s.start+ticks(lastsMs)*ms-first); len(taken) > 0 {
		return proof.CuePackets(taken)
	}
	return nil
}
