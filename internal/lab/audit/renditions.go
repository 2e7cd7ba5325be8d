package audit

import (
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

// rungs returns the renditions that workers make. They come first in the run's ladder.
func (a *audit) rungs() []proof.Profile {
	if i := slices.IndexFunc(a.run.Ladder, func(p proof.Profile) bool { return !p.Transcoded() }); i >= 0 {
		return a.run.Ladder[:i]
	}
	return a.run.Ladder
}

// jobOf returns the rung whose job makes a rendition. For the source that is its substitute's, which is the highest.
func (c *channel) jobOf(rendition uint8) uint8 {
	if !c.run.Ladder[rendition].Transcoded() {
		rendition = 0
	}
	if c.MadeAs == nil {
		return rendition
	}
	return uint8(c.MadeAs[rendition])
}

// jobsFrom counts the jobs of a rung and of those below it.
func (c *channel) jobsFrom(first uint8) (jobs int) {
	for rung := first; int(rung) < len(c.rungs()); rung++ {
		if c.jobOf(rung) == rung {
			jobs++
		}
	}
	return jobs
}

// asJob returns a sighting as one of the job that should have made its bytes.
func (c *channel) asJob(s *slot, seen *sighting) *sighting {
	job := *seen
	job.read.Rendition = c.jobShown(s, seen)
	return &job
}

// ownBytes returns the hash that a rendition which needs no worker has, of a segment. Filler has no audio, and gives zero.
func (c *channel) ownBytes(s *slot, segment *record.Segment, rendition uint8) proof.Hash {
	switch e := s.examinationOf(segment); {
	case segment == nil, c.run.Ladder[rendition].Transcoded():
	case c.run.Ladder[rendition].Name == proof.SourceRendition:
		return segment.Source.Hash
	case e != nil:
		return e.Audio
	}
	return proof.Hash{}
}

// checkAdded judges a listed rendition that needs no worker, and reports whether it did. It leaves a substitute to checkOutput.
// Every source that the lab sends runs from one keyframe to the next, so only one that was cut short may have a substitute.
func (c *channel) checkAdded(s *slot, seen *sighting) (judged bool) {
	rendition := c.run.Ladder[seen.read.Rendition]
	own := seen.Hash == c.ownBytes(s, s.listed, seen.read.Rendition)
	if rendition.Transcoded() || !own && rendition.Name == proof.SourceRendition && s.listed != nil && s.listed.Outcome == record.Short {
		return false
	}
	if c.breaks(signedOutput, !own) {
		c.report(signedOutput, "%s, but that is not the %s that the broadcaster sent", c.describeEntry(seen), rendition.Name)
	}
	return true
}

// checkFullyChecked has no allowance: where every job is checked, no fault excuses an output on one operator's word.
func (c *channel) checkFullyChecked(seen *sighting, makers []*attempt) {
	first := c.run.Workers[makers[0].Worker]
	if c.run.CheckPercent == 100 && c.breaks(checkAwaited, !c.confirmed(makers)) {
		c.report(checkAwaited, "%s, on the word of %s's operator alone, though its channel checks every job", c.describeEntry(seen), first.Name)
	}
}

// confirmed reports whether the makers of one output include a referee, or two operators.
func (a *audit) confirmed(makers []*attempt) bool {
	return slices.ContainsFunc(makers, func(r *attempt) bool {
		return a.run.Workers[r.Worker].Referee || a.run.Workers[r.Worker].Operator != a.run.Workers[makers[0].Worker].Operator
	})
}

// checkNeeded judges an attempt of a channel whose source is small.
func (c *channel) checkNeeded(r *attempt) {
	if job := c.jobOf(r.Rendition); c.MadeAs != nil && c.breaks(boughtOnce, job != r.Rendition) {
		c.report(boughtOnce, "%s started %s at %s, which is the same picture as %s",
			c.run.Gateways[r.Gateway], c.job(r.Position, r.Rendition), at(r.At), c.run.Ladder[job].Name)
	}
}
