package audit

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/proof"
)

const (
	gapAfter = 6 * time.Second
	// transit allows for the time that a message spends on its way, which no age can include, and for a commit.
	transit = 500 * time.Millisecond
	// reconnect is how long a restarted leader waits for the gateway that can tell it a position's age.
	reconnect = 2 * time.Second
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
		c.checkDecided(s, reads)
	}
}

// checkListedOnTime judges the last read that did not show a position.
func (c *channel) checkListedOnTime(s *slot, r read) {
	switch {
	case s.listed == nil || !c.breaks(listedOnTime, c.before(s.listed.Due+gapAfter, r.Sent)):
	case !c.before(s.listed.Due+gapAfter+transit, r.Sent):
		c.excuse(listingInTransit)
	case r.end < s.position && c.ledgerShaky(r.Sent, r.Received):
		c.excuse(listingHidden)
	default:
		c.report(listedOnTime, "%s position %d was ingested at %s, was undecided in %s, and was listed after that",
			c.Name, s.position, at(s.listed.Due), c.describe(r.Request))
	}
}

// checkDecided judges the reads that showed a position undecided.
func (c *channel) checkDecided(s *slot, reads []read) {
	last, opened := reads[len(reads)-1], s.openedBy()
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
	if !c.before(due+transit, last.Sent) {
		c.excuse(gapInTransit)
		return
	}
	if due = max(due, opened); !c.before(due+transit, last.Sent) {
		c.excuse(gapUnopened)
		return
	}
	// A new leader may answer a read before it has made its gaps, but not for long.
	lag := 2 * transit
	if c.awaitedGateway(s, opened, last.Sent) {
		lag = reconnect + transit
	}
	led := slices.ContainsFunc(reads, func(r read) bool {
		return c.before(due, r.Sent) && c.before(r.Received+lag, last.Sent) && !c.ledgerChanged(r.Sent, last.Sent) && !c.ledgerSplit(r.Sent, last.Sent)
	})
	if !led && (c.ledgerShaky(last.Sent, last.Sent) || c.ledgerShaky(last.Received, last.Received)) {
		c.excuse(gapNoLeader)
		return
	}
	c.report(gapOnTime, "%s position %d was open by %s and due at %s, but %s showed only [%d, %d)",
		c.Name, s.position, at(opened), at(due), c.describe(last.Request), last.first, last.end)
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

// awaitedGateway reports whether a ledger node restarted between two times, when a gateway of the position had died or was away.
func (c *channel) awaitedGateway(s *slot, from, to record.Time) bool {
	return slices.ContainsFunc(c.run.Ledgers, func(node string) bool {
		return slices.ContainsFunc(c.faults[node], func(f *record.Fault) bool {
			restarted := slices.Contains(deaths, f.Do) && !c.before(f.Ended, from) && !c.before(to, f.Ended)
			return restarted && slices.ContainsFunc(s.attempts, func(r *attempt) bool {
				gateway := c.run.Gateways[r.Gateway]
				return c.faulted(gateway, r.At, to, deaths...) || c.faulted(gateway, f.Ended, to)
			})
		})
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
