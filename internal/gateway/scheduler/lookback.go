package scheduler

import "time"

// A worker whose parts all appear on time knows that its job has no slow check, and one whose part is past its hold sees at
// once whether it has any. Checks that are drawn only after its last receipt put that risk back.
//
//   - The second coin is flipped for an output that had a part past its hold. Its check ends before the listing.
//   - The look back: a check that outlasts a hold has a referee rerun the same rendition of the channel's previous segment,
//     which is listed by then. So a job is rerun about as often as its own check would have been slow.
//     A segment that no later one can look back at is rerun at the usual rate.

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
	ch.previous = seg
}

// checksAgainAfterParts is asked when a job has an output to list. It says yes at most once.
func (c *checker) checksAgainAfterParts(j *job) bool {
	t := j.accepted
	if j.secondCoinFlipped || t.worker.Referee {
		return false
	}
	j.secondCoinFlipped = true
	checkerMayHaveCopied := j.releasedUnchecked && !t.unsampled
	again := checkerMayHaveCopied || t.pastHold && c.flip(j.hedgeRate())
	if again {
		c.counts.PartReruns++
	}
	return again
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
			if c.flip(j.hedgeRate()) {
				c.rerun(t)
			}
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

func (j *job) checkWasLate() bool { return j.checkedInHold && j.outlastedHold && j.started() }

// rerun has a referee judge an output. If that has yet to be proposed, its listing waits for a check instead.
func (c *checker) rerun(t *task) {
	if t.worker.Referee || t.worker.Banned || t.doubted || t.job.verdict != nil {
		return
	}
	if c.counts.PartReruns++; t.seg.mayBePublic() {
		c.doubt(t)
		t.fileDoubt() // Viewers have it, so this check must outlast the gateway.
		c.reruns.add(c.now, t)
	} else {
		c.callForCheck(t)
	}
}
