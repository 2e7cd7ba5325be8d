package scheduler

import (
	"slices"
	"time"
)

// A segment is bought once a worker has its trailer, and lost if it then becomes a gap. No gateway can foresee the first loss.
// But a channel that has had one buys only probes, until one is listed. How long a listing takes is never judged.
// See journal/paid-for-and-not-listed.md.

// probeEvery is about how often an account probes, once each of its channels has lost a probe.
const probeEvery = 4 * time.Second

// A record is what one channel's purchases have shown.
type record struct {
	// open counts those that are neither listed nor lost.
	open     int
	listedAt time.Time
	// The last that was lost had been bought at lostFrom, by account. A probe is a segment that begins to come from probeAt on.
	lostFrom, probeAt time.Time
	account           string
	// Its rest began at restFrom, and lasts restEach for each tripped channel of the account that is on air.
	restFrom time.Time
	restEach time.Duration
}

type breaker struct {
	// bought holds the open purchases. The last so many that were closed were listed, in a streak.
	bought []*Segment
	streak int
	// resting holds the channels that wait for their next probe, in the order of their losses.
	resting []*channel
}

func (r *record) tripped() bool { return r.lostFrom.After(r.listedAt) }

// mustWait reports whether a segment may not be bought now. One that has waited is no probe, since the wait alone could lose it.
func (s *Scheduler) mustWait(seg *Segment) bool {
	c := seg.channel
	return c.tripped() && seg.boughtAt.IsZero() && !seg.unwanted && (c.open > 0 || seg.submittedAt.Before(c.probeAt))
}

// holdsBack comes before each attempt.
func (s *Scheduler) holdsBack(seg *Segment) bool {
	if len(seg.attempts) > 0 || seg.stage >= done {
		return false
	}
	seg.HeldBack = s.mustWait(seg)
	return seg.HeldBack
}

// reconsider comes just before a segment's trailer is passed on. Until then its tasks can be cancelled at no cost.
func (s *Scheduler) reconsider(seg *Segment) {
	if s.mustWait(seg) {
		for _, a := range slices.Clone(seg.attempts) {
			for _, t := range slices.Clone(a.tasks) {
				s.cancel(t)
			}
		}
	}
}

// buy comes with each trailer that is sent.
func (s *Scheduler) buy(seg *Segment) {
	if c := seg.channel; seg.boughtAt.IsZero() && !seg.unwanted {
		seg.boughtAt, seg.probe, s.bought = s.now, c.tripped(), append(s.bought, seg)
		c.open++
	}
}

// closePurchase reports whether the segment was an open one.
func (s *Scheduler) closePurchase(seg *Segment) (open bool) {
	if open = slices.Contains(s.bought, seg); open {
		s.bought = remove(s.bought, seg)
		seg.channel.open--
	}
	return open
}

// noteListing lets channels that rest probe at once, the more of them the longer nothing has been lost.
func (s *Scheduler) noteListing(seg *Segment) {
	s.closePurchase(seg)
	seg.channel.listedAt, s.streak = s.now, s.streak+1
	woken := min(s.streak, len(s.resting))
	for _, c := range s.resting[:woken] {
		if c.probeAt.After(s.now) {
			c.probeAt = s.now
		}
	}
	s.resting = s.resting[woken:]
}

// noteGap takes a segment that will not be listed. One that was given up early, or on which engines failed, says nothing of the network.
func (s *Scheduler) noteGap(seg *Segment) {
	if !s.closePurchase(seg) || len(seg.Outputs) == 0 && (seg.age(s.now) < settleAfter || seg.Failure != "") {
		return
	}
	c := seg.channel
	s.streak = 0
	if c.lostFrom, c.probeAt, c.account = later(c.lostFrom, seg.boughtAt), s.now, seg.Account; !seg.probe {
		return
	}
	// Each channel takes its own turn, so none whose source is at fault can keep another from probing.
	c.restFrom, c.restEach = s.now, time.Duration(s.dice.Float64()*2*float64(probeEvery))
	c.probeAt = c.restEnd(s.trippedOnAir())
	s.resting = append(slices.DeleteFunc(s.resting, func(o *channel) bool { return o == c || s.now.After(o.probeAt) }), c)
}

// trippedOnAir counts, for each account, the channels that share its probes.
func (s *Scheduler) trippedOnAir() map[string]int {
	sharing := map[string]int{}
	for _, c := range s.channels {
		if c.tripped() && s.now.Before(c.onAirUntil) {
			sharing[c.account]++
		}
	}
	return sharing
}

func (r *record) restEnd(sharing map[string]int) time.Time {
	return r.restFrom.Add(r.restEach * time.Duration(sharing[r.account]))
}

// shortenRests gives the turns of channels that have left to those that stay.
func (s *Scheduler) shortenRests() {
	sharing := s.trippedOnAir()
	for _, c := range s.resting {
		if end := later(c.restEnd(sharing), s.now); end.Before(c.probeAt) && s.now.Before(c.onAirUntil) {
			c.probeAt = end
		}
	}
}

// watchPurchases does not wait to be told of a gap, since the ledger may be the trouble.
func (s *Scheduler) watchPurchases() {
	for _, seg := range slices.Backward(s.bought) {
		if seg.age(s.now) >= gapAfter {
			s.noteGap(seg)
		}
	}
}
