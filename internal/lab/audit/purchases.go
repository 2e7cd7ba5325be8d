package audit

import (
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// checkPurchases judges each result that was paid for, against the earlier attempts of its job.
func (c *channel) checkPurchases(s *slot) {
	for _, r := range s.attempts {
		c.checkNeeded(r)
	}
	for i, r := range s.attempts {
		if !c.bought(r) {
			continue
		}
		earlier := c.boughtBefore(s.attempts[:i], r)
		if c.breaks(boughtOnce, len(earlier) > 0 && !c.hedges(s.attempts[:i], r)) && !c.excuse(c.whyBoughtAgain(s, r, earlier)) {
			worker, gateway := c.ends(r)
			c.report(boughtOnce, "%s bought %s from %s at %s, though %d earlier attempts gave right results, the first from %s at %s%s", gateway,
				c.job(r.Position, r.Rendition), worker, at(r.At), len(earlier), c.run.Workers[earlier[0].Worker].Name, at(earlier[0].reply.At), c.course(s))
		}
	}
}

// bought reports whether an attempt had a ticket, and gave a result that no gateway had cause to drop.
func (c *channel) bought(r *attempt) bool {
	return r.delivered() && !c.run.Workers[r.Worker].Referee && c.honest(r.Worker)
}

// boughtBefore returns those of some earlier attempts that gave what r was to make: before it began, or at any time for
// another gateway. Only within one gateway can two that overlap be a check or a hedge.
func (c *channel) boughtBefore(attempts []*attempt, r *attempt) []*attempt {
	return slices.DeleteFunc(slices.Clone(attempts), func(o *attempt) bool {
		return o.Rendition != r.Rendition || !c.bought(o) || c.sameIncarnation(o, r) && !c.before(o.reply.At, r.At)
	})
}

// hedges reports whether r may have stood in for an earlier attempt, such as a check, that was slow, failed or was lost.
// Only an attempt that overlapped a result in hand can be that: one that began after the job was done is itself bought again.
func (c *channel) hedges(attempts []*attempt, r *attempt) bool {
	return slices.ContainsFunc(attempts, func(o *attempt) bool {
		inHand := c.bought(o) && c.before(o.reply.At, r.At)
		overdue := !c.bought(o) || !c.before(r.At, o.At+c.hedgeAfter(r.Rendition))
		return o.Rendition == r.Rendition && c.sameIncarnation(o, r) && !inHand && overdue && (c.bought(o) || c.endedAbout(o, r.At))
	})
}

// endedAbout reports whether an attempt that gave nothing of use was still going at a time, or had only just ended.
func (c *channel) endedAbout(r *attempt, t record.Time) bool {
	ended := min(r.cancelled, c.linkEnd(r))
	// A cheat's result is dropped whenever it is caught.
	if r.reply != nil && c.honest(r.Worker) {
		ended = min(ended, c.arrivedBy(r))
	}
	return !c.before(ended+transit, t)
}

// whyBoughtAgain explains an attempt that began after others had given its output.
func (c *channel) whyBoughtAgain(s *slot, r *attempt, earlier []*attempt) allowance {
	// A position that was taken over has jobs of two sources, which the record does not tell apart.
	if len(slices.DeleteFunc(slices.Clone(s.segments), wasRefused)) > 1 {
		return boughtForTwoSources
	}
	own := slices.DeleteFunc(slices.Clone(earlier), func(o *attempt) bool { return !c.sameIncarnation(o, r) })
	if len(own) == 0 {
		// Of two that overlap, either may be the one that was left.
		if first := earlier[0]; c.mayHaveFailed(s, first, r.At) || !c.before(first.reply.At, r.At) && c.mayHaveFailed(s, r, r.At) {
			return boughtElsewhere
		}
		return none
	}
	// A result that was on its way, or whose attempt had been taken away, was of no use when r was sent.
	own = slices.DeleteFunc(own, func(o *attempt) bool { return o.cancelled != record.Never || c.mayBeLost(o) })
	by := c.wantedAt(s, r) - c.lossDelay(r)
	settled := slices.DeleteFunc(slices.Clone(own), func(o *attempt) bool { return !c.before(c.arrivedBy(o), by) || c.heldUp(r, o.reply.At, by) })
	confirmed := slices.ContainsFunc(settled, func(o *attempt) bool {
		return c.run.Workers[o.Worker].Operator != c.run.Workers[settled[0].Worker].Operator
	})
	switch {
	case len(own) == 0:
		return boughtAfterLoss
	case confirmed || c.startedOver(s, r) && !c.mayOweCheck(s, r, own[0]):
		return none
	}
	return boughtAsCheck
}

// wantedAt is the last time at which an attempt's gateway surely wanted its result. A gateway cancels
// the rest of a job once two operators agree, unless it waits for a referee.
func (c *channel) wantedAt(s *slot, r *attempt) record.Time {
	refereed := slices.ContainsFunc(s.attempts, func(o *attempt) bool { return o.Rendition == r.Rendition && c.run.Workers[o.Worker].Referee })
	if refereed || r.cancelled != record.Never || !c.before(c.arrivedBy(r), c.linkEnd(r)) {
		return c.onWire(r, r.At).began
	}
	return c.onWire(r, r.reply.At).began
}

// mayHaveFailed reports whether an attempt's gateway had cause to lose the segment to another by a time: a fault of its
// own or of what a listing needs. A measured stall is a pause. A slow answer is no cause, and nor is a silence or a steady lack of CPU.
func (c *channel) mayHaveFailed(s *slot, r *attempt, by record.Time) bool {
	gateway, from := c.run.Gateways[r.Gateway], s.firstBegan()-recovery
	if c.faulted(gateway, from, by) || c.during(c.gatewayStalls[gateway], s.firstBegan(), by) || c.cutFromPeers(gateway, c.Cell, from, by) || c.listingShaky(c.Cell, r.At, by) {
		return true
	}
	// The gateway that was to keep its second copy may be the one in trouble.
	return c.countFaulted(c.gatewaysOf(c.Cell), from, by) > 0 && slices.ContainsFunc(s.failed, func(try *record.PushAttempt) bool { return try.Gateway == r.Gateway })
}

// mayOweCheck reports whether r can be the check of first that a gateway owes once another has had the whole segment.
func (c *channel) mayOweCheck(s *slot, r, first *attempt) bool {
	return c.run.Workers[r.Worker].Operator != c.run.Workers[first.Worker].Operator && len(s.segments) > 0 &&
		slices.ContainsFunc(slices.Concat(s.failed, s.silences), func(try *record.PushAttempt) bool {
			return try.Gateway != r.Gateway && !c.before(try.Received, s.lastDue()) && !c.before(r.At, try.Sent)
		})
}

// startedOver reports whether a gateway had every rendition when a push to it failed, and ran them all again after that.
// A check begins as soon as a result calls for it, and does not wait for the next push.
func (c *channel) startedOver(s *slot, r *attempt) bool {
	// No push brings a source that is already closed.
	if r.closed && r.ended()-r.At < transit {
		return false
	}
	return slices.ContainsFunc(s.failed, func(try *record.PushAttempt) bool {
		if try.Gateway != r.Gateway || c.before(r.At, try.Received) {
			return false
		}
		for rung := range c.rungs() {
			if c.run.OnDemand && !slices.ContainsFunc(s.attempts, func(o *attempt) bool { return o.Rendition == c.jobOf(uint8(rung)) }) {
				continue
			}
			var had, again bool
			for _, o := range s.attempts {
				if o.Rendition == c.jobOf(uint8(rung)) && c.sameIncarnation(o, r) && !c.run.Workers[o.Worker].Referee {
					had = had || c.bought(o) && o.cancelled == record.Never && !c.mayBeLost(o) && c.before(o.reply.At, try.Received)
					again = again || !c.before(o.At, try.Received) && !c.heldUp(o, try.Sent, o.At)
				}
			}
			if !had || !again {
				return false
			}
		}
		return true
	})
}
