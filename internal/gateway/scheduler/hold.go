package scheduler

import (
	"slices"
	"time"
)

// A worker can watch the playlist, and a part that appeared as soon as it was made would show that its job is not checked.
// So every part is held for the same time after its mark, in which a check usually ends. lookback.go covers those that do not.
// See journal/decisions/checks/holding-parts.md.

const (
	shortestHold, longestHold = 200 * time.Millisecond, 600 * time.Millisecond
	// A hold is holdSlack times the 95th percentile of recent part times: those of its channel's last timedSegments, or those of
	// the gateway's last timedChecks, if that is longer. Checks go to any worker, and first copies to the quick ones.
	timedSegments, timedChecks = 20, 200
	holdSlack                  = 1.25
)

// partTimes has, for each of some segments, the longest that a worker took from a mark to its part's receipt.
type partTimes []time.Duration

// add keeps the newest so many. It leaves out a time that no hold could cover, since a longer one would then only delay viewers.
func (p *partTimes) add(took time.Duration, kept int) {
	if took > 0 && took <= longestHold {
		*p = append((*p)[max(len(*p)+1-kept, 0):], took)
	}
}

// hold never follows the longest time alone.
func (p *partTimes) hold() time.Duration {
	if len(*p) < 2 {
		return shortestHold
	}
	percentile := slices.Sorted(slices.Values(*p))[(len(*p)-1)*95/100]
	return min(max(time.Duration(holdSlack*float64(percentile)), shortestHold), longestHold)
}

// checkTimes is a gateway's partTimes for checks, and the hold that they asked for a second ago at most.
type checkTimes struct {
	recent partTimes
	hold   time.Duration
}

func (c *checker) holdFor(ch *channel) time.Duration {
	return max(ch.partTimes.hold(), c.checkTimes.hold)
}

// sweepParts is called every second.
func (s *Scheduler) sweepParts() {
	s.checker.checkTimes.hold = s.checker.checkTimes.recent.hold()
	s.sweepLookBacks()
	s.updateFallback()
}

// learnPartTimes takes a segment that is done, so that no hold follows from the coin of a job whose worker has yet to sign.
func (c *checker) learnPartTimes(seg *Segment) {
	if seg.beganBehind() {
		return
	}
	seg.channel.partTimes.add(seg.firstTime, timedSegments)
	c.checkTimes.recent.add(seg.checkTime, timedChecks)
	if slices.ContainsFunc(seg.jobs, func(j *job) bool { return j.checkedInHold }) {
		seg.channel.lateChecks.count(c.now, slices.ContainsFunc(seg.jobs, (*job).checkerWasLate))
	}
}

// checkerWasLate is checkWasLate, unless only the first worker was. Whole segments are no cure for that.
func (j *job) checkerWasLate() bool {
	checkers := j.partMakers[min(1, len(j.partMakers)):]
	return j.checkWasLate() && !slices.ContainsFunc(checkers, func(t *task) bool { return !t.pastHold })
}

// segmentHolds times a segment's parts.
type segmentHolds struct {
	// hold is fixed before any of the segment's coins is flipped.
	hold time.Duration
	// markedAt has when workers were asked for each part. holdsEnded counts the parts whose hold is over.
	markedAt   []time.Time
	holdsEnded int
	// These are its entries in partTimes, for its first copies and for its checks, or 0.
	firstTime, checkTime time.Duration
}

// beganBehind reports whether workers were asked for the first two parts at once, as after a wait for the ledger or a takeover.
// The time that they take to catch up says nothing of their usual pace.
func (h *segmentHolds) beganBehind() bool {
	return len(h.markedAt) > 1 && h.markedAt[0].Equal(h.markedAt[1])
}

// startHolds begins the holds of the parts that are new.
func (seg *Segment) startHolds(now time.Time) {
	for len(seg.markedAt) < len(seg.parts) {
		seg.markedAt = append(seg.markedAt, now)
	}
}

// endHolds is called only by a tick. If a checker's message could end a hold, the moment would give that checker away.
func (s *Scheduler) endHolds(seg *Segment) {
	for seg.holdsEnded < len(seg.markedAt) && s.now.Sub(seg.markedAt[seg.holdsEnded]) >= seg.hold {
		for _, j := range seg.jobs {
			if j.secondCoinFlipped {
				continue // Its worker has signed, so no wait can tell it anything.
			}
			j.checkedInHold = j.checked()
			if !seg.parts[seg.holdsEnded].Last && s.checker.passedPart(j, seg.holdsEnded) == nil {
				j.outlastedHold = true
			}
		}
		seg.holdsEnded++
		s.handOverParts(seg)
	}
}

// timePart notes when the receipt for a task's part came.
func (t *task) timePart(now time.Time, index int) {
	seg := t.seg
	if index < seg.holdsEnded {
		t.pastHold = true
	}
	if index >= len(seg.markedAt) || t.trace.Started.After(seg.markedAt[0]) {
		return // A replay has to catch up.
	}
	if took := now.Sub(seg.markedAt[index]); t.purpose == purposeFirst {
		seg.firstTime = max(seg.firstTime, took)
	} else {
		seg.checkTime = max(seg.checkTime, took)
	}
}
