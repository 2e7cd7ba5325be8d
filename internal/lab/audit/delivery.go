package audit

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// crossing is how long after a result has arrived its worker may still read a cancel, from a gateway that is behind.
const crossing = 1500 * time.Millisecond

// The record has only a worker's end of a link. These say what follows from it about the gateway's end.

func (a *audit) ends(r *attempt) (worker, gateway string) {
	return a.run.Workers[r.Worker].Name, a.run.Gateways[r.Gateway]
}

// delivered reports whether the attempt sent a well-formed result.
func (r *attempt) delivered() bool {
	return r.reply != nil && (r.reply.Quality == record.Right || r.reply.Quality == record.Wrong)
}

// linkStalled reports whether an attempt's worker may have left its link unread or unwritten between two times.
func (a *audit) linkStalled(r *attempt, from, to record.Time) bool {
	return a.during(a.linkStalls[link{r.Worker, r.Gateway}], from, to)
}

// onWire returns the earliest and the latest that a message can have crossed the wire, which an attempt's worker recorded at a time.
func (a *audit) onWire(r *attempt, recorded record.Time) span {
	bounds := span{recorded, recorded}
	for _, s := range a.linkStalls[link{r.Worker, r.Gateway}] {
		if s.began <= recorded && recorded <= s.ended {
			bounds = span{min(bounds.began, s.began), max(bounds.ended, s.ended)}
		}
	}
	return bounds
}

// heldUp reports whether a fault of an attempt's worker, gateway or link may have delayed a message between two times.
func (a *audit) heldUp(r *attempt, from, to record.Time) bool {
	worker, gateway := a.ends(r)
	return !a.reaches(worker, gateway, from, to) || a.linkStalled(r, from, to)
}

// linkEnd is when the link that carried an attempt's task ended, or Never.
func (a *audit) linkEnd(r *attempt) record.Time {
	worker, gateway := a.ends(r)
	end := record.Never
	for _, t := range a.disconnects[link{r.Worker, r.Gateway}] {
		if t >= r.At {
			end = min(end, t)
		}
	}
	for _, death := range append(a.spans(worker, deaths...), a.spans(gateway, deaths...)...) {
		if !a.before(death.ended, r.At) {
			end = min(end, death.began)
		}
	}
	return end
}

// lossDelay is the most that random loss adds to a message on an attempt's link: one packet that is lost three times, with
// TCP's timeout doubling each time. A backlog that builds up behind the losses is its sender's doing, and is not allowed for.
func (a *audit) lossDelay(r *attempt) time.Duration {
	const leastTimeout, timeouts = 200 * time.Millisecond, 1 + 2 + 4
	worker, gateway := a.ends(r)
	x, workerLoses := a.run.Lossy[worker]
	y, gatewayLoses := a.run.Lossy[gateway]
	if !workerLoses && !gatewayLoses {
		return 0
	}
	return timeouts * (leastTimeout + x + y)
}

// arrivedBy is the latest that an attempt's result can have reached its gateway, if it did.
func (a *audit) arrivedBy(r *attempt) record.Time {
	worker, gateway := a.ends(r)
	by := a.onWire(r, r.reply.At).ended + transit + a.lossDelay(r)
	spans := slices.Concat(a.stalls(worker, gateway), a.spans(worker, "pause"), a.spans(gateway, "pause"))
	for again := true; again; {
		again = false
		for _, s := range spans {
			if until := s.ended + 2*transit; until > by && !a.before(by, s.began) && !a.before(until, r.reply.At) {
				by, again = until, true
			}
		}
	}
	return by
}

// mayBeLost reports whether the link ended while an attempt's result may have been on it. A link that lasts
// loses nothing, and one that is closed for no fault must first be read to its end.
func (a *audit) mayBeLost(r *attempt) bool {
	by := a.arrivedBy(r)
	return !a.before(by, a.linkEnd(r)) &&
		(by > r.reply.At+transit || a.heldUp(r, r.At-transit, by) || a.sluggish(r.Gateway, r.At, by) || !a.honest(r.Worker))
}

// mayBeLate reports whether an attempt's result may have reached the gateway only after the segment's outputs were chosen.
// The gateway will then have cancelled the attempt, before it read the result.
func (c *channel) mayBeLate(s *slot, r *attempt) bool {
	return r.cancelled != record.Never && c.onWire(r, r.cancelled).began <= c.arrivedBy(r)+crossing && !c.before(c.arrivedBy(r), s.madeAt())
}

// madeAt is the earliest that all of the listed outputs had been made, and so that any can have been listed.
func (s *slot) madeAt() record.Time {
	all := -record.Never
	for rendition, seen := range s.shown {
		if s.shows(uint8(rendition)) {
			if first := s.firstMade(seen); first != record.Never {
				all = max(all, first)
			}
		}
	}
	return all
}

// firstMade is when any worker first sent an entry's bytes, or Never.
func (s *slot) firstMade(seen *sighting) record.Time {
	made := record.Never
	for _, r := range s.attempts {
		if r.gave(seen.Hash) {
			made = min(made, r.reply.At)
		}
	}
	return made
}

// sameIncarnation reports whether two attempts came from one gateway that did not die between them.
func (a *audit) sameIncarnation(x, y *attempt) bool {
	return x.Gateway == y.Gateway && !a.faulted(a.run.Gateways[x.Gateway], min(x.At, y.At), max(x.At, y.At), deaths...)
}

// mayBeSameIncarnation is false only if two attempts surely came from two processes. A gateway that is told to stop goes on
// working for a while, and its successor works before the lab has seen it ready, so an attempt during a death can be either's.
// But one that is killed sends nothing more.
func (a *audit) mayBeSameIncarnation(x, y *attempt) bool {
	gateway := a.run.Gateways[x.Gateway]
	dying := a.spans(gateway, deaths...)
	for _, kill := range a.spans(gateway, "kill") {
		dying = append(dying, span{kill.began, kill.began + transit})
	}
	return x.Gateway == y.Gateway && !slices.ContainsFunc(dying, func(death span) bool {
		return a.before(min(x.At, y.At), death.began) && a.before(death.ended, max(x.At, y.At))
	})
}
