package segmenter

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tombola-live/tombola/internal/media/cues"
	"github.com/tombola-live/tombola/internal/media/mpegts"
	"github.com/tombola-live/tombola/proof"
)

// This file keeps an encoder's items of metadata until their segments end. A source then ends with them, and with the marks of marks.go.

const (
	maxWaitingCues = 4 * proof.MaxSourceCues
	// A cue that is further from the video than maxCueLead is on another clock, and takes effect at once.
	maxCueLead = 120 * second
)

var errTooManyCues = fmt.Errorf("a cue past the limit of %d in a segment", proof.MaxSourceCues)

type cueQueue struct {
	items   []cues.Timed
	marks   markLog
	v8Marks v8MarkQueue
	// newest is the timestamp of the last frame, as its encoder sent it.
	newest mpegts.Time
	// offset is what repair has added to the encoder's timestamps, in the segment that is being made. Cues have not been through that.
	offset ticks
}

// AddCue takes a tag of ID3 or a section of SCTE-35. Its error says why that is dropped, and never stops the stream.
func (s *Segmenter) AddCue(codec mpegts.Codec, frame mpegts.Frame) error {
	q := &s.cues
	if codec == mpegts.SCTE35 {
		return q.addSection(frame.Data)
	}
	c, err := cues.ReadTag(frame)
	if err != nil {
		return err
	} else if len(q.items) == maxWaitingCues {
		return errTooManyCues
	}
	q.items = append(q.items, q.timed(c))
	return nil
}

func (q *cueQueue) addSection(section []byte) error {
	marks, err := cues.ReadMarks(section)
	if errors.Is(err, cues.ErrIgnored) {
		return nil
	}
	for _, c := range marks {
		q.v8Marks.add(q.timed(c))
		err = cmp.Or(err, q.marks.add(q.timed(c), q.newest))
	}
	return err
}

// timed gives a cue that has no time that of the last frame.
func (q *cueQueue) timed(c cues.Timed) cues.Timed {
	if c.Immediate || c.Cancels {
		c.At = q.newest
	}
	return c
}

// takeItems returns those of a segment whose first frame has that timestamp.
func (q *cueQueue) takeItems(first mpegts.Time, lasts ticks) (taken []proof.Cue) {
	q.items = slices.DeleteFunc(q.items, func(c cues.Timed) bool {
		after := ticks(c.At.Sub(first))
		if after >= lasts && after < maxCueLead {
			return false
		}
		c.Offset = uint32(min(max(after, 0), lasts-1))
		taken = append(taken, c.Cue)
		return true
	})
	return taken
}

func (q *cueQueue) bytes() int {
	return len(q.items)*proof.MaxID3Bytes + (len(q.marks.logged)+len(q.v8Marks.waiting))*proof.MaxSCTE35Bytes
}

// appendCues ends the source of a segment with these frames.
func (s *Segmenter) appendCues(source []byte, p plan, lastsMs uint32) []byte {
	q := &s.cues
	if q.bytes() == 0 {
		return source
	}
	first := s.start
	if p.kept > 0 {
		first = p.first
	} else if len(s.audio.frames) > 0 {
		first = s.audio.frames[0].pts
	}
	stamp, lasts := (first - q.offset).Stamp(), max(s.start+ticks(lastsMs)*ms-first, 1)
	taken := append(q.v8Marks.take(stamp, lasts), q.takeItems(stamp, lasts)...)
	for ; len(taken) > proof.MaxSourceCues; taken = taken[:len(taken)-1] {
		s.dropCue(errTooManyCues)
	}
	return proof.AppendCues(source, q.marks.cut((s.start-q.offset).Stamp(), lastsMs), taken)
}

func (s *Segmenter) dropCue(cause error) {
	if s.OnDroppedCue != nil {
		s.OnDroppedCue(cause)
	}
}
