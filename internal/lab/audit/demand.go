package audit

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// This file has the rules for channels with on_demand. A wanted rung that lists a lower one is no violation, as a trimmed
// one's gap is none. The report counts both as incomplete.

// demandLasts is how long after a request for its playlist a rung may still be made.
const demandLasts = 20 * time.Second

// noteRequest takes any request for a rung's playlist, answered or not.
func (c *channel) noteRequest(r record.Request) {
	if c.run.OnDemand {
		c.requests = append(c.requests, r)
	}
}

// mayFill reports whether an attempt is of a job whose output a rendition may list.
func (c *channel) mayFill(r *attempt, rendition uint8) bool {
	return r.Rendition == c.jobOf(rendition) || c.run.OnDemand && r.Rendition > c.jobOf(rendition)
}

// jobShown returns the job that should have made a sighting's bytes: its own, or on demand a lower one that did.
func (c *channel) jobShown(s *slot, seen *sighting) uint8 {
	job := c.jobOf(seen.read.Rendition)
	gave := func(r *attempt) bool { return r.gave(seen.Hash) }
	if !c.run.OnDemand || slices.ContainsFunc(s.attempts, func(r *attempt) bool { return r.Rendition == job && gave(r) }) {
		return job
	}
	if i := slices.IndexFunc(s.attempts, func(r *attempt) bool { return r.Rendition > job && gave(r) }); i >= 0 {
		return s.attempts[i].Rendition
	}
	return job
}

// checkStandIns marks the rungs that list a lower one, and requires that none between them lists a higher.
func (c *channel) checkStandIns(s *slot) {
	if !c.run.OnDemand {
		return
	}
	shown := s.shown[:len(c.rungs())]
	for rung, seen := range shown {
		if seen == nil {
			continue
		}
		job := c.jobShown(s, seen)
		seen.standsIn = !seen.Gap && job != c.jobOf(uint8(rung))
		for lower, other := range shown {
			skipped := seen.Gap || seen.standsIn && uint8(lower) <= job
			if lower > rung && other != nil && !other.Gap && c.breaks(nearestStandsIn, skipped && other.Hash != seen.Hash) {
				c.report(nearestStandsIn, "%s, though %s", c.describeEntry(seen), c.describeEntry(other))
			}
		}
	}
}

// checkWanted judges a slot's first attempt at each rung but the lowest.
func (c *channel) checkWanted(s *slot) {
	if !c.run.OnDemand || len(c.run.Recorders) > 0 {
		return
	}
	for rung := range uint8(len(c.rungs()) - 1) {
		i := slices.IndexFunc(s.attempts, func(r *attempt) bool { return r.Rendition == rung })
		if i < 0 || c.jobOf(uint8(len(c.rungs())-1)) == rung {
			continue
		}
		r := s.attempts[i]
		leased := min(s.firstBegan(), r.At)
		asked := slices.ContainsFunc(c.requests, func(q record.Request) bool {
			return c.jobOf(q.Rendition) == rung && !c.before(r.At, q.Sent) && !c.before(q.Received+demandLasts+transit, leased)
		})
		if !c.breaks(boughtOnDemand, !asked) {
			continue
		}
		// A leader is new for 4 s, and a request may lie unread in a gateway that has a fault.
		if leased < -c.run.Warmup+recovery || c.cellShaky(c.Cell, leased-recovery, r.At) || c.countFaulted(c.run.Gateways, leased-demandLasts, r.At, "pause") > 0 {
			c.excuse(demandUnknown)
			continue
		}
		c.report(boughtOnDemand, "%s started %s at %s, though nobody had asked for that rung in %v", c.run.Gateways[r.Gateway], c.job(s.position, rung), at(r.At), demandLasts)
	}
}

// triedFrom counts the rungs from an attempt's down that a slot has attempts at.
func (s *slot) triedFrom(r *attempt) (rungs int) {
	for rung := r.Rendition; int(rung) < len(s.shown); rung++ {
		if slices.ContainsFunc(s.attempts, func(o *attempt) bool { return o.Rendition == rung && o.Gateway == r.Gateway }) {
			rungs++
		}
	}
	return rungs
}
