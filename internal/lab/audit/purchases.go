package audit

import (
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/push"
)

// checkPurchases judges each result that was paid for, against the earlier attempts of its job.
func (c *channel) checkPurchases(s *slot) {
	// A position that was taken over has jobs of two sources, which the record does not tell apart.
	if len(slices.DeleteFunc(slices.Clone(s.segments), wasRefused)) > 1 {
		return
	}
	for i, r := range s.attempts {
		if !c.bought(r) {
			continue
		}
		earlier := c.inHand(s.attempts[:i], r)
		if c.breaks(boughtOnce, len(earlier) > 0 && !c.hedges(s.attempts[:i], r)) && !c.excuse(c.whyBoughtAgain(s, r, earlier)) {
			worker, gateway := c.ends(r)
			c.report(boughtOnce, "%s bought %s from %s at %s, though it had %d right results, the first from %s at %s", gateway,
				c.job(r.Position, r.Rendition), worker, at(r.At), len(earlier), c.run.Workers[earlier[0].Worker].Name, at(earlier[0].reply.At))
		}
	}
}

// bought reports whether an attempt had a ticket, and gave a result that no gateway had cause to drop.
func (c *channel) bought(r *attempt) bool {
	return r.delivered() && !c.run.Workers[r.Worker].Referee && c.honest(r.Worker)
}

// inHand returns those of some attempts that had given what r was to make, before it began.
func (c *channel) inHand(attempts []*attempt, r *attempt) []*attempt {
	return slices.DeleteFunc(slices.Clone(attempts), func(o *attempt) bool {
		return o.Rendition != r.Rendition || !c.bought(o) || !c.before(o.reply.At, r.At)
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
	own := slices.DeleteFunc(slices.Clone(earlier), func(o *attempt) bool { return !c.sameIncarnation(o, r) })
	if len(own) == 0 {
		if c.mayHaveFailed(s, earlier[0], r.At) {
			return boughtElsewhere
		}
		return none
	}
	// A result that was on its way, or whose attempt had been taken away, was of no use when r was sent.
	own = slices.DeleteFunc(own, func(o *attempt) bool { return o.cancelled != record.Never || c.mayBeLost(o) })
	settled := slices.DeleteFunc(slices.Clone(own), func(o *attempt) bool { return !c.before(c.arrivedBy(o), r.At) || c.heldUp(r, o.reply.At, r.At) })
	confirmed := slices.ContainsFunc(settled, func(o *attempt) bool {
		return c.run.Workers[o.Worker].Operator != c.run.Workers[settled[0].Worker].Operator
	})
	switch {
	case len(own) == 0:
		return boughtAfterLoss
	case confirmed || c.startedOver(s, r):
		return none
	}
	return boughtAsCheck
}

// mayHaveFailed reports whether an attempt's gateway had cause to lose the segment to another by a time: a fault of its
// own or of what a listing needs, or a push so slow that its publisher could take it for dead and race it with another.
func (c *channel) mayHaveFailed(s *slot, r *attempt, by record.Time) bool {
	gateway, from := c.run.Gateways[r.Gateway], s.firstSent()-recovery
	if c.faulted(gateway, from, by) || c.cutFromPeers(gateway, from, by) || c.ledgerShaky(r.At, by) {
		return true
	}
	pushes := slices.DeleteFunc(slices.Clone(s.failed), func(try *record.PushAttempt) bool { return try.Gateway != r.Gateway })
	if len(pushes) == 0 {
		// The slow gateway answered in the end.
		return slices.ContainsFunc(s.segments, func(e *record.Segment) bool { return e.Answered-e.Sent >= push.Quiet })
	}
	return c.countFaulted(c.run.Gateways, from, by) > 0 ||
		slices.ContainsFunc(pushes, func(try *record.PushAttempt) bool {
			return try.Received-min(try.Sent, s.firstSent()) >= push.Quiet
		})
}

// startedOver reports whether a gateway had every rendition when a push to it failed, and ran them all again after that.
// A check begins as soon as a result calls for it, and does not wait for the next push.
func (c *channel) startedOver(s *slot, r *attempt) bool {
	return slices.ContainsFunc(s.failed, func(try *record.PushAttempt) bool {
		if try.Gateway != r.Gateway || c.before(r.At, try.Received) {
			return false
		}
		for rendition := range c.run.Ladder {
			var had, again bool
			for _, o := range s.attempts {
				if int(o.Rendition) == rendition && c.sameIncarnation(o, r) && !c.run.Workers[o.Worker].Referee {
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
