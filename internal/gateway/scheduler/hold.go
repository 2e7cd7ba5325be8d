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
	// A channel's hold is holdSlack times the second longest part time of its last timedSegments, which is about their 95th percentile.
	// The slack is for a checked part, which waits for the slower of two workers.
	timedSegments = 20
	holdSlack     = 1.25
)

// partTimes has, for each of a channel's last segments, the longest that a worker took from a mark to its part's receipt.
type partTimes []time.Duration

// add leaves out a time that no hold could cover. A longer one would then only delay viewers.
func (p *partTimes) add(took time.Duration) {
	if took <= longestHold {
		*p = append((*p)[max(len(*p)+1-timedSegments, 0):], took)
	}
}

func (p *partTimes) hold() time.Duration {
	if len(*p) < 2 {
		return shortestHold
	}
	secondLongest := slices.Sorted(slices.Values(*p))[len(*p)-2]
	return min(max(time.Duration(holdSlack*float64(secondLongest)), shortestHold), longestHold)
}

// segmentHolds times a segment's parts.
type segmentHolds struct {
	// hold is fixed before any of the segment's coins is flipped.
	hold time.Duration
	// markedAt has when workers were asked for each part. holdsEnded counts the parts whose hold is over.
	markedAt   []time.Time
	holdsEnded int
	// partTime is the segment's entry in its channel's partTimes, or 0.
	partTime time.Duration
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
	// Checks are left out, so that no hold follows from a coin, and so are replays, which have to catch up.
	if t.purpose == purposeFirst && index < len(seg.markedAt) && !t.trace.Started.After(seg.markedAt[0]) {
		seg.partTime = max(seg.partTime, now.Sub(seg.markedAt[index]))
	}
}
