package scheduler

import (
	"cmp"
	"slices"
	"time"
)

// A segment is bought once a worker has its trailer, and lost if it then becomes a gap. No gateway can foresee the first loss, but it
// can stop there. A loss trips a circuit breaker. Each purchase then needs the evidence of a recent listing, and with none the
// gateway buys only a few probes. See journal/paid-for-and-not-listed.md.

const (
	// The breaker closes once nothing has been lost or held back for this long.
	closesAfter = 15 * time.Second
	// A listing is evidence for evidenceLasts, for a segment that has safety times as long left as it took. That doubles once a trouble lasts.
	evidenceLasts, safety = 4 * time.Second, 2
	// After provenAfter listings in a row, a channel needs little margin, since its source may just be slow to transcode. After as many quick ones, a gateway forgets its relapses.
	provenAfter = 8
	// A listing is evidence for its own channel, and for one more each time that it fits into spareTime. So purchases grow until they queue.
	spareTime, mostSpare = 1500 * time.Millisecond, 4
	// The rate of listings is taken over this window.
	window = 2 * time.Second
	// One channel in probeShare may have a probe open, until the trouble has shown that it lasts.
	probeShare = 16
	// After a relapse, a segment needs more time left than that one had, up to freshLeft.
	freshLeft = 4500 * time.Millisecond
	// The next probe waits one part in pauseShare of the time for which the trouble has lasted, up to longestPause.
	pauseShare, longestPause = 2, 15 * time.Second
)

// A listing is a purchase that ended well. It took that long from its trailer's leaving.
type listing struct {
	at   time.Time
	took time.Duration
}

// A record is what one channel's purchases have shown.
type record struct {
	// open holds those that are neither listed nor lost, oldest first.
	open []*Segment
	// streak counts its listings since its last loss.
	streak int
	// evidence is its last listing. Or it is borrowed from another channel, and is then good for one purchase.
	evidence listing
	borrowed bool
}

type breaker struct {
	trippedUntil time.Time
	// While all losses are one channel's or one account's, its sources or its senders may be the cause, and the breaker binds no other.
	onlyChannel *channel
	onlyAccount *string
	// bought holds the open purchases, and probes the segments that were let through without evidence.
	bought, probes []*Segment
	// listedAt has the times of the listings within the window, oldest first.
	listedAt []time.Time
	relapses
}

// A relapse is the loss of a segment that was bought with the breaker tripped.
type relapses struct {
	// The last was at relapsedAt, and the last so many listings since were quick.
	relapsedAt time.Time
	quick      int
	// A segment must now have leastLeft of its time left, and a probe waits until probeAt.
	leastLeft time.Duration
	probeAt   time.Time
	// lastingSince is when one was first lost that had half of its time, or zero. Until then the trouble may be only a backlog.
	lastingSince time.Time
}

func (s *Scheduler) tripped() bool { return s.now.Before(s.trippedUntil) }

func (s *Scheduler) binds(seg *Segment) bool {
	return s.tripped() && (s.onlyChannel == nil || s.onlyChannel == seg.channel) && (s.onlyAccount == nil || *s.onlyAccount == seg.Account)
}

// vouches reports whether a listing shows that a segment can be listed too.
func (s *Scheduler) vouches(l listing, seg *Segment) bool {
	c, left := seg.channel, gapAfter-seg.age(s.now)
	if len(seg.attempts) == 0 {
		left = s.timeLeft(seg, lowestShare)
	}
	// It may take longer than that one did: as long as its channel's open purchase has, or as the queue.
	took, queue := l.took, s.queue()
	if len(c.open) > 0 {
		took = max(took, s.now.Sub(c.open[0].boughtAt))
	}
	needs := safety * max(took, queue)
	switch {
	case s.now.Sub(l.at) >= evidenceLasts:
		return false
	case c.streak >= provenAfter:
		return max(took, queue*3/2) < left
	case !s.lastingSince.IsZero():
		needs *= 2
	}
	return needs < left && l.at.After(s.relapsedAt) && s.freshEnough(seg)
}

// queue is how long the open purchases need, at the present rate of listings.
func (s *Scheduler) queue() time.Duration {
	return window * time.Duration(len(s.bought)) / time.Duration(len(s.listedAt)+1)
}

func (s *Scheduler) freshEnough(seg *Segment) bool {
	return gapAfter-seg.age(s.now) >= s.leastLeft
}

// lacksEvidence reports whether a segment must not be bought now, unless as a probe.
func (s *Scheduler) lacksEvidence(seg *Segment) bool {
	return s.binds(seg) && seg.boughtAt.IsZero() && !seg.unwanted && !s.vouches(seg.channel.evidence, seg)
}

// holdsBack comes before each attempt. It reports whether the segment must wait for evidence.
func (s *Scheduler) holdsBack(seg *Segment) bool {
	if len(seg.attempts) > 0 || seg.stage >= done {
		return false
	}
	if seg.HeldBack = s.lacksEvidence(seg) && !slices.Contains(s.probes, seg); seg.HeldBack && s.mayProbe(seg) {
		seg.HeldBack, seg.thrifty, s.probes = false, !s.lastingSince.IsZero(), append(s.probes, seg)
	}
	return seg.HeldBack
}

func (s *Scheduler) mayProbe(seg *Segment) bool {
	most, due := 1, s.now.Sub(s.probeAt)
	if s.lastingSince.IsZero() {
		most += len(s.channels) / probeShare
	}
	if len(s.listedAt) > 0 && safety*s.queue() >= s.timeLeft(seg, lowestShare) {
		return false // Listings are coming, and show that it would be too late.
	}
	// A sender may be late with every segment, so any will do once none has come with more time left.
	return seg.stage == ended && len(s.probes) < most && len(seg.channel.open) == 0 && due >= 0 && (s.freshEnough(seg) || due > gapAfter)
}

// reconsider comes just before a segment's trailer is passed on. Until then its tasks can be cancelled at no cost.
func (s *Scheduler) reconsider(seg *Segment) {
	if s.lacksEvidence(seg) {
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
		seg.boughtAt, seg.risked, s.bought, c.open = s.now, s.binds(seg), append(s.bought, seg), append(c.open, seg)
		if c.borrowed {
			c.evidence = listing{}
		}
	}
}

// closePurchase reports whether the segment was an open one.
func (s *Scheduler) closePurchase(seg *Segment) (open bool) {
	c := seg.channel
	if open = slices.Contains(c.open, seg); open {
		s.bought, c.open, s.probes = remove(s.bought, seg), remove(c.open, seg), remove(s.probes, seg)
	}
	return open
}

func (s *Scheduler) noteListing(seg *Segment) {
	if !s.closePurchase(seg) {
		return
	}
	c, l := seg.channel, listing{s.now, max(s.now.Sub(seg.boughtAt), 1)}
	c.evidence, c.borrowed, c.streak, s.listedAt = l, false, c.streak+1, append(s.listedAt, s.now)
	if s.quick++; safety*l.took > gapAfter {
		s.quick = 0
	} else if s.quick >= provenAfter {
		s.relapses = relapses{}
	}
	spare := min(spareTime/l.took, mostSpare)
	for i := len(s.waiting) - 1; i >= 0 && spare > 0 && s.tripped(); i-- {
		if other := s.waiting[i]; other.HeldBack && other.stage < done && len(other.channel.open) == 0 && s.lacksEvidence(other) && s.vouches(l, other) {
			other.channel.evidence, other.channel.borrowed = l, true
			spare--
		}
	}
}

// noteGap takes a segment that will not be listed. One that was given up early, or on which engines failed, says nothing of the network.
func (s *Scheduler) noteGap(seg *Segment) {
	if !s.closePurchase(seg) || len(seg.Outputs) == 0 && (seg.age(s.now) < settleAfter || seg.Failure != "") {
		return
	}
	switch {
	case !s.tripped():
		s.onlyChannel, s.onlyAccount, s.relapses = seg.channel, new(seg.Account), relapses{}
	case s.onlyAccount != nil && *s.onlyAccount != seg.Account:
		s.onlyChannel, s.onlyAccount = nil, nil
	case s.onlyChannel != seg.channel:
		s.onlyChannel = nil
	}
	seg.channel.evidence, seg.channel.streak, s.trippedUntil = listing{}, 0, s.now.Add(closesAfter)
	if !seg.risked {
		return
	}
	had := gapAfter - seg.age(seg.boughtAt)
	s.relapsedAt, s.quick, s.leastLeft, s.probeAt = s.now, 0, max(s.leastLeft, min(safety*had, freshLeft)), s.now
	if had >= gapAfter/2 {
		s.lastingSince = cmp.Or(s.lastingSince, s.now)
	}
	if !s.lastingSince.IsZero() {
		s.probeAt = s.now.Add(min(s.now.Sub(s.lastingSince)/pauseShare, longestPause))
	}
}

// watchPurchases does not wait to be told of a gap, since the ledger may be the trouble.
func (s *Scheduler) watchPurchases() {
	for _, seg := range slices.Backward(s.bought) {
		if seg.age(s.now) >= gapAfter {
			s.noteGap(seg)
		}
	}
	for len(s.listedAt) > 0 && s.now.Sub(s.listedAt[0]) > window {
		s.listedAt = s.listedAt[1:]
	}
	s.probes = slices.DeleteFunc(s.probes, func(seg *Segment) bool { return seg.stage >= done && seg.boughtAt.IsZero() })
}
