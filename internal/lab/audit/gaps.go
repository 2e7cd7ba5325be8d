package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

const (
	gapAfter = 6 * time.Second
	// transit allows for the time that a message spends on its way, which no age can include, and for a commit.
	transit = 500 * time.Millisecond
)

// checkMadeOnTime catches an output that no worker had yet when its position had to be decided.
func (c *channel) checkMadeOnTime(s *slot) {
	if s.listed == nil {
		return
	}
	for rendition, seen := range s.shown {
		if seen == nil || seen.Gap {
			continue
		}
		if made := s.firstMade(seen); made != record.Never && c.breaks(listedOnTime, c.before(s.listed.Due+gapAfter, made)) {
			c.report(listedOnTime, "%s was ingested at %s, and its listed output was first sent at %s",
				c.job(s.position, uint8(rendition)), at(s.listed.Due), at(made))
		}
	}
}

// checkDeadlines looks, for each position, at the last read that showed it undecided.
func (c *channel) checkDeadlines(slots []*slot) {
	reads := slices.DeleteFunc(slices.Clone(c.reads), func(r read) bool { return !r.ok() })
	for _, s := range slices.Backward(slots) {
		for len(reads) > 0 && reads[len(reads)-1].end > s.position {
			reads = reads[:len(reads)-1]
		}
		if len(reads) == 0 {
			return
		}
		c.checkListedOnTime(s, reads[len(reads)-1])
		c.checkDecided(s, reads[len(reads)-1])
	}
}

// checkListedOnTime judges the last read that did not show a position.
func (c *channel) checkListedOnTime(s *slot, r read) {
	switch {
	case s.listed == nil || !c.breaks(listedOnTime, c.before(s.listed.Due+gapAfter, r.Sent)):
	case !c.before(s.listed.Due+gapAfter+transit, r.Sent):
		c.excuse(listingInTransit)
	default:
		c.report(listedOnTime, "%s position %d was ingested at %s, was undecided in %s, and was listed after that",
			c.Name, s.position, at(s.listed.Due), c.describe(r.Request))
	}
}

// checkDecided judges the last read that showed a position undecided.
func (c *channel) checkDecided(s *slot, last read) {
	opened := s.openedBy()
	due := c.nominalEnd(s) + gapAfter
	if len(s.segments) > 0 {
		due = s.lastDue() + gapAfter
	}
	if s.leasedUntil != nil && s.listed == nil {
		due = max(due, *s.leasedUntil)
	}
	// A refused segment was never ingested, and its channel's next one takes its place.
	refused := !slices.ContainsFunc(s.segments, func(e *record.Segment) bool { return !wasRefused(e) })
	if opened == record.Never && refused || !c.breaks(gapOnTime, c.before(due, last.Sent)) {
		return
	}
	if c.endedByStaff(s) {
		c.excuse(gapSuspended)
		return
	}
	if !c.before(due+transit, last.Sent) {
		c.excuse(gapInTransit)
		return
	}
	if !c.before(opened+transit, last.Sent) && c.mayBeUnreported(s, due, last) {
		c.excuse(gapUnopened)
		return
	}
	opening := "was never seen to open"
	if opened != record.Never {
		opening = fmt.Sprint("was open by ", at(opened))
	}
	c.report(gapOnTime, "%s position %d %s, and was due at %s, but %s showed only [%d, %d)",
		c.Name, s.position, opening, at(due), c.describe(last.Request), last.first, last.end)
}

// nominalEnd is the latest that a segment was due to end, by what its workers read. That is all that the record has of one whose sender vanished.
func (c *channel) nominalEnd(s *slot) record.Time {
	period := milliseconds(proof.MaxDurationMs)
	if len(c.offered) > 0 {
		period = milliseconds(c.offered[0].Source.DurationMs)
	}
	end := s.openedBy() + period
	for _, r := range s.attempts {
		if r.trailer != nil {
			end = min(end, r.ended()+max(0, period-milliseconds(r.trailer.DurationMs)))
		}
	}
	return end
}

// mayBeUnreported reports whether, before a read, no gateway may have both had a position and been able to tell its group.
// A ledger that was only down is no cause, since reads then wait for the gateways' notes.
func (c *channel) mayBeUnreported(s *slot, due record.Time, r read) bool {
	from := due - gapAfter - milliseconds(proof.MaxDurationMs) - recovery
	sent := slices.ContainsFunc(s.segments, func(e *record.Segment) bool { return c.before(e.Sent+transit, r.Sent) })
	return !sent || slices.ContainsFunc(c.gatewaysOf(c.Cell), func(gateway string) bool { return c.faulted(gateway, from, r.Received) }) ||
		slices.ContainsFunc(slices.Concat(c.run.Cuts, c.run.Narrow), func(cut record.Cut) bool {
			return c.during([]span{{cut.Began, cut.Ended}}, from, r.Received)
		})
}

// openedBy is the first proof that the position's group knew of it: work begins only after that.
func (s *slot) openedBy() record.Time {
	opened := record.Never
	for _, r := range s.attempts {
		opened = min(opened, r.At)
	}
	for _, segment := range s.segments {
		if segment.Outcome == record.Listed || segment.Outcome == record.Gap {
			opened = min(opened, segment.Answered)
		}
	}
	return opened
}

func wasRefused(e *record.Segment) bool {
	return e.Outcome == record.NoFunds || e.Outcome == record.Overloaded
}
