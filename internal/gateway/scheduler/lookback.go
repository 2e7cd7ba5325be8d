package scheduler

import "time"

// A worker whose parts all appear on time knows that its job has no slow check, and one whose part is past its hold sees at
// once whether it has any. Referees put that risk back: they rerun outputs that are chosen only after their receipts are in.
//
//   - The look back: a check that outlasts a hold has the same rendition of the channel's previous segment rerun.
//     So a job is rerun about as often as its own check would have been slow.
//   - The second coin is flipped for an output that had a part past its hold, and for one that no later segment can look back at.

// lookBackFor is how long a segment is kept for its channel's next one to be done.
const lookBackFor = 10 * time.Second

// drawReruns is called when a segment is first done, with or without parts.
func (c *checker) drawReruns(seg *Segment) {
	ch := seg.channel
	c.lookBack(ch, seg)
	if len(seg.parts) == 0 {
		return
	}
	c.learnPartTimes(seg)
	for _, j := range seg.jobs {
		switch t := j.accepted; {
		case t == nil:
		case j.releasedUnchecked && !t.unsampled:
			c.rerun(t) // Its check began after parts were public, so the checker may have copied them.
		case t.pastHold:
			c.flipSecondCoin(t)
		}
	}
	ch.previous = seg
}

// lookBack lets go of the channel's previous segment. next is nil if none came in time.
func (c *checker) lookBack(ch *channel, next *Segment) {
	if ch.previous == nil {
		return
	}
	for _, j := range ch.previous.jobs {
		switch t, following := j.accepted, j.followedBy(next); {
		case t == nil:
		case following == nil:
			c.flipSecondCoin(t)
		case following.checkWasLate() && (following.spot || !j.confirms(t)):
			c.rerun(t)
		}
	}
	ch.previous = nil
}

// sweepLookBacks lets go of the last segment of each channel that has ended, or gone to another gateway.
func (s *Scheduler) sweepLookBacks() {
	for _, ch := range s.channels {
		if ch.previous != nil && s.now.Sub(ch.previous.markedAt[0]) > lookBackFor {
			s.checker.lookBack(ch, nil)
		}
	}
}

// followedBy returns the same rendition of the next segment, or nil if that had no hold to outlast.
func (j *job) followedBy(next *Segment) *job {
	if next == nil || next.holdsEnded == 0 {
		return nil
	}
	for _, following := range next.jobs {
		if following.profile == j.profile && following.started() {
			return following
		}
	}
	return nil
}

func (j *job) checked() bool { return j.check || j.spot }

func (j *job) checkWasLate() bool { return j.checked() && j.outlastedHold && j.started() }

func (c *checker) flipSecondCoin(t *task) {
	if c.flip(t.job.hedgeRate()) {
		c.rerun(t)
	}
}

// rerun has a referee judge an output once it is listed.
func (c *checker) rerun(t *task) {
	if !t.worker.Referee && !t.worker.Banned && !t.doubted && t.job.verdict == nil {
		c.doubt(t)
		c.reruns.add(c.now, t)
		c.counts.PartReruns++
	}
}
