package audit

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// cutWithin is how long after its last frame a healthy gateway has cut a segment. It waits for the next
// frame or two, and SRT holds packets back for 120 ms, or 420 at the end of a broadcast.
const cutWithin = time.Second

// dateVideo sets when a segment of real video was ingested. Nothing tells an encoder that,
// so the 6 s count from the latest time at which it can have been.
func (c *channel) dateVideo(s *slot, e *record.Examination) {
	for _, segment := range s.segments {
		if segment.Source.Hash != e.Source {
			continue
		}
		// A stream that was once held up stays behind for as long as its segments are slow.
		heldUp := len(c.run.Cuts) > 0 || c.countFaulted(c.run.Gateways, -c.run.Warmup, e.IngestedBy) > 0 || c.takerSluggish(s, segment.Sent, e.IngestedBy)
		nominalEnd := segment.Due
		if segment.Due = e.IngestedBy; !heldUp {
			segment.Due = min(segment.Due, segment.Sent+cutWithin)
		}
		// It may be a source that the gateway closed, whose position waits for a trailer until 6 s after its nominal end.
		if segment.Outcome == record.Short {
			s.leasedUntil = new(nominalEnd + gapAfter)
		}
	}
}

func (s *slot) examinationOf(segment *record.Segment) *record.Examination {
	i := slices.IndexFunc(s.examined, func(e *record.Examination) bool { return segment != nil && e.Source == segment.Source.Hash })
	if i < 0 {
		return nil
	}
	return s.examined[i]
}

// rightOutputs returns the hash of the one right output for each rung of a segment.
func (c *channel) rightOutputs(s *slot, segment *record.Segment) (hashes []proof.Hash, err error) {
	e := s.examinationOf(segment)
	if e == nil {
		return segment.Outputs(c.rungs())
	}
	for _, output := range e.Outputs {
		hashes = append(hashes, output.Hash)
	}
	return hashes, nil
}

// checkVideo judges the source of a listed segment of real video, and its outputs if they were made again.
func (c *channel) checkVideo(s *slot) {
	e := s.examinationOf(s.listed)
	if e == nil {
		return
	}
	if c.breaks(sentFrames, e.Altered != "") {
		c.report(sentFrames, "%s position %d, the encoder's segment %d: %s", c.Name, s.position, s.listed.Index, e.Altered)
	}
	for _, seen := range s.shown[:len(c.rungs())] {
		if !e.Remade || seen == nil || seen.Gap {
			continue
		}
		right := e.Outputs[c.jobShown(s, seen)]
		if seen.Hash != right.Hash && slices.ContainsFunc(s.attempts, func(r *attempt) bool { return r.gave(seen.Hash) && r.reply.Quality != record.Right }) {
			continue // A cheat's output is for checkOutput to judge.
		}
		switch {
		case !c.breaks(remadeOutput, seen.Hash != right.Hash || right.Defect != ""):
		case right.Defect != "":
			c.report(remadeOutput, "%s, but %s", c.describeEntry(seen), right.Defect)
		default:
			c.report(remadeOutput, "%s, but ffmpeg makes %.8s of its source", c.describeEntry(seen), right.Hash)
		}
	}
}
