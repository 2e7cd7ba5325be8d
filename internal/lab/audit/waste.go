package audit

import (
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// notice is how long a gateway may take to notice that it is cut off. Silence is all that it has to go by.
const notice = 2 * time.Second

// checkListable judges the first task that each gateway sent for a slot.
func (c *channel) checkListable(s *slot) {
	for _, r := range s.attempts {
		if len(s.segments) == 0 || len(r.Claims) > 0 || c.firstAttempt(s, r) != r {
			continue
		}
		since, grace, cause := c.hopeless(s, r)
		switch {
		case !c.breaks(listable, c.before(since, r.At)):
		case grace == notice && !c.before(since+notice, r.At):
			c.excuse(workBeforeNotice)
		case !c.before(since+grace+c.lossDelay(r), c.onWire(r, r.At).began), !c.before(since+grace, s.firstBegan()) && c.delayed(r, since):
			c.excuse(workInTransit)
		default:
			c.report(listable, "%s began %s at %s, though %s%s", c.run.Gateways[r.Gateway], c.job(r.Position, r.Rendition), at(r.At), cause, c.course(s))
		}
	}
}

// delayed reports whether a fault may have held a task that a gateway was about to send at some time.
func (c *channel) delayed(r *attempt, since record.Time) bool {
	worker, gateway := c.ends(r)
	return c.during(c.stalls(worker, gateway), since, r.At) || c.faulted(worker, since, r.At, "pause") || c.faulted(gateway, since, r.At, "pause")
}

// hopeless returns from when an attempt's gateway could not have listed its output, how long it has to learn that, and the cause.
func (c *channel) hopeless(s *slot, r *attempt) (since record.Time, grace time.Duration, cause string) {
	gateway := c.run.Gateways[r.Gateway]
	since, grace, cause = s.lastDue()+gapAfter, transit, fmt.Sprint("it was ingested at ", at(s.lastDue()))
	for _, seen := range s.shown {
		if seen != nil && seen.read.Received < since {
			since, cause = seen.read.Received, fmt.Sprint("it was decided by ", at(seen.read.Received))
		}
	}
	for peers, names := range map[string][]string{"the ledger": c.run.NodesOfCell(c.Cell), "every other gateway": c.gatewaysOf(c.Cell)} {
		// A cut that heals before the segment is due costs nothing.
		if began := c.isolatedSince(gateway, names, r.At, s.lastDue()+gapAfter); began+notice < since+grace {
			since, grace, cause = began, notice, fmt.Sprintf("it had been cut from %s since %s", peers, at(began))
		}
	}
	return since, grace, cause
}

// isolatedSince returns from when a node had none of its peers, if that was so all the way between two times, or else Never.
func (a *audit) isolatedSince(node string, peers []string, from, to record.Time) record.Time {
	since := -record.Never
	for _, peer := range peers {
		if peer == node {
			continue
		}
		out := append(a.spans(peer, "kill", "pause", "cut-off", "wipe", record.Crash), cuts(a.run.Cuts, node, peer)...)
		i := slices.IndexFunc(out, func(s span) bool { return a.before(s.began, from) && a.before(to, s.ended) })
		if i < 0 {
			return record.Never
		}
		since = max(since, out[i].began)
	}
	if since == -record.Never {
		return record.Never // It has no peers to lose.
	}
	return since
}

// checkDeaths judges each segment that was offered while a gateway was dead, or as one died.
func (c *channel) checkDeaths() {
	for _, e := range c.offered {
		i := slices.IndexFunc(c.run.Gateways, func(gateway string) bool {
			return c.faulted(gateway, min(e.Began, e.Due)-recovery, e.Answered, deaths...)
		})
		if i < 0 || c.unsigned(e) {
			continue
		}
		s := new(slot)
		if e.Placed {
			s = c.slot(e.Source.Position)
		}
		if c.breaks(deathIsCheap, e.Outcome != record.Listed && s.listed != e) && !c.excuse(c.whyLost(s, e, c.run.Gateways[i])) {
			c.report(deathIsCheap, "%s lost the segment that was ingested at %s, after %s had died: %s%s", c.Name, at(e.Due), c.run.Gateways[i], e.Error, c.course(s))
		}
	}
}

func (c *channel) whyLost(s *slot, e *record.Segment, dead string) allowance {
	from, to := e.Due-recovery, e.Due+gapAfter
	others := slices.DeleteFunc(c.gatewaysOf(c.Cell), func(gateway string) bool { return gateway == dead })
	cut := slices.ContainsFunc(others, func(gateway string) bool { return c.cutFromPeers(gateway, c.Cell, from, to) })
	// It was in flight from its first frame, which an encoder that connects directly has sent by then.
	began := e.Due - milliseconds(e.Source.DurationMs)
	switch {
	case slices.ContainsFunc(c.spans(dead, deaths...), func(d span) bool { return c.during([]span{{d.began, d.began}}, began, e.Answered) }):
		return lostInFlight
	// Its own sender's stall left it too little time to get past a dead gateway.
	case c.mishap(e, record.Held) != nil && e.Sent+recovery > to:
		return lostInFlight
	case wasRefused(e):
		return lostRefused
	// A listing needs two gateways. One that has restarted waits for the money group, and so does a worker.
	case len(others) < 2, cut, c.countFaulted(others, from, to) > 0, c.moneyShaky(e.Due, to), c.cellShaky(c.Cell, e.Due, to), c.takerSluggish(s, e.Due, to), c.workersFailed(s, to):
		return lostOtherFault
	}
	return none
}

// workersFailed reports whether a slot's tasks went out and none brought a sound result in time, or else whether all workers were down.
func (c *channel) workersFailed(s *slot, due record.Time) bool {
	// A worker that was left waiting for the rest of its source has not failed.
	if slices.ContainsFunc(s.attempts, func(r *attempt) bool {
		return !r.closed && (r.trailer != nil || r.reply != nil || c.faulted(c.run.Workers[r.Worker].Name, r.At, due))
	}) {
		return !slices.ContainsFunc(s.attempts, func(r *attempt) bool { return !r.closed && c.bought(r) && c.before(c.arrivedBy(r), due) })
	}
	return !slices.ContainsFunc(c.run.Workers, func(w record.Worker) bool { return !w.Referee && !c.faulted(w.Name, due-gapAfter-recovery, due) })
}
