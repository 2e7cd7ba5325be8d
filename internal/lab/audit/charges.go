package audit

import (
	"slices"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// lateSender is the least that a sender must have held a segment up, if a gateway finds it over a second old.
const lateSender = time.Second - transit

// chargeWithin is how long after its listing shows a charge may take to reach the ledger.
const chargeWithin = time.Second

// A use is what a task's tickets paid for.
type use uint8

const (
	// listedJob covers the job's checks and hedges too.
	listedJob use = iota
	// listedAtFailure is a listed job whose gateway failed before it could have registered the charge.
	listedAtFailure
	// networksWaste had no result or was not listed by its gateway, and was not lost by its sender.
	networksWaste
	// eitherUse is its own sender's waste, which a gateway in doubt may refund, or a use that the record does not show.
	eitherUse
	// surplus may be its job's third late result, which the account does not bear, or an earlier one, which it does.
	surplus
)

// ticketBits are those of a key that tell one task's tickets apart.
const ticketBits = excessBit | extraBit | againBit

func withoutTicketBits(key record.TaskKey) record.TaskKey {
	key.Serial &^= ticketBits
	return key
}

// noteUse keeps only the few that are not of listed jobs.
func (c *channel) noteUse(s *slot, r *attempt) {
	if u := c.useOf(s, r); u != listedJob {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.uses[withoutTicketBits(r.TaskKey)] = u
		c.noteTakeover(s, r)
	}
}

func (c *channel) useOf(s *slot, r *attempt) use {
	seen := s.shown[r.Rendition]
	toldGap := len(s.segments) == 1 && s.segments[0].Outcome == record.Gap
	switch {
	case len(s.segments) != 1: // Its sender vanished in it, or began another broadcast at its position.
		return eitherUse
	case seen == nil && !toldGap:
		return eitherUse
	case seen == nil || seen.Gap || seen.standsIn:
		if c.senderWasted(s, r) {
			return eitherUse
		}
		return networksWaste
	case r.closed || !r.delivered() || !c.mayHaveListed(s, r, seen):
		return networksWaste
	case slices.ContainsFunc(s.attempts, func(o *attempt) bool { return !c.sameIncarnation(o, r) || o.closed }):
		return eitherUse
	case c.mayBeSurplus(s, r):
		return surplus
	case c.mayLoseCharge(c.run.Gateways[r.Gateway], s.madeAt(), seen.read.Received+chargeWithin):
		return listedAtFailure
	}
	return listedJob
}

// mayBeSurplus reports whether a result may be its job's third to answer a cancel. The account does not bear that.
func (c *channel) mayBeSurplus(s *slot, r *attempt) bool {
	mayBeLate := func(o *attempt) bool {
		return o.delivered() && !c.run.Workers[o.Worker].Referee && (o.cancelled != record.Never || c.mayBeLost(o))
	}
	earlier := 0
	for _, o := range s.attempts {
		if o != r && o.Rendition == r.Rendition && mayBeLate(o) && (c.mayBeLost(r) || !c.before(c.arrivedBy(r), o.reply.At)) {
			earlier++
		}
	}
	return mayBeLate(r) && earlier >= 2
}

// mayLoseCharge reports whether a gateway failed while it held a charge, which it would have registered between two times.
// One that lives keeps its charges through a fault of the ledger, so that alone explains nothing.
func (a *audit) mayLoseCharge(gateway string, from, to record.Time) bool {
	cell := a.run.CellOf[gateway]
	// The cell takes charges while the money group is away.
	held := func(from, to record.Time) bool {
		return a.outOfTouch(gateway, from, to) && (a.faulted(gateway, from, to) || a.cutFromPeers(gateway, cell, from, to) || a.listingShaky(cell, from, to))
	}
	for limit := to + a.bookLife(); to < limit && held(to-chargeWithin, to); {
		to += chargeWithin
	}
	if a.faulted(gateway, from, to, deaths...) {
		return true
	}
	// A gateway that was away for long finds its listing gone from the playlist, or its prize refunded.
	gone, refunded := from+recovery, from+max(recovery, a.bookLife()-recovery)
	return gone < to && (a.faulted(gateway, gone, to) || a.cutFromCell(gateway, cell, gone, to)) || refunded < to && a.cutFromMoney(gateway, refunded, to)
}

// senderWasted reports whether the sender of a slot's only segment may have kept it from being listed.
func (c *channel) senderWasted(s *slot, r *attempt) bool {
	e := s.segments[0]
	return c.unsigned(e) || c.vanishedIn(s, r) != nil || c.foundDamaged(s, r.Rendition) || max(e.Sent-e.Due, e.Lag) > lateSender
}

// mayHaveListed reports whether an attempt's gateway can have had the listed bytes, and have run, before they were first seen.
func (c *channel) mayHaveListed(s *slot, r *attempt, seen *sighting) bool {
	if s.firstMade(seen) == record.Never {
		return true
	}
	shown := seen.read.Received
	return slices.ContainsFunc(s.attempts, func(o *attempt) bool {
		if !o.gave(seen.Hash) || !c.mayBeSameIncarnation(o, r) || c.before(shown, o.reply.At) {
			return false
		}
		return !slices.ContainsFunc(c.spans(c.run.Gateways[r.Gateway], "pause", "kill", "cut-off"), func(out span) bool {
			return c.before(out.began+transit, o.reply.At) && c.before(shown, out.ended)
		})
	})
}

// checkCharge judges who bears the prize of a paid book. The winner is nil if no worker read its ticket.
func (b *book) checkCharge(winner *issued) {
	u, what := networksWaste, "a ticket that no worker read"
	if winner != nil {
		u, what = b.uses[withoutTicketBits(winner.TaskKey)], "the "+b.describe(winner)
	}
	if b.last.Charge != tombolav1.Book_CHARGE_OPEN && b.last.Charge != tombolav1.Book_CHARGE_UNSPECIFIED {
		b.excuse(map[use]allowance{eitherUse: chargeUnknown, surplus: chargeSurplus}[u])
	}
	switch b.last.Charge {
	case tombolav1.Book_CHARGE_CHARGED:
		b.breaks(listingCharged, false) // So that an allowance's share is of all prizes.
		if b.breaks(chargedForCause, u == networksWaste) {
			b.report(chargedForCause, "%s charged %s %d for %s, which had no result, or whose job that gateway did not list", b, b.last.Account, b.last.Prize, what)
		}
		if winner != nil {
			b.checkOneGatewayCharges(winner)
		}
	case tombolav1.Book_CHARGE_REFUNDED, tombolav1.Book_CHARGE_FLAGGED:
		switch listed := u == listedJob || u == listedAtFailure; {
		case !b.breaks(listingCharged, listed && winner.delivered):
		case u == listedAtFailure:
			b.excuse(chargeLost)
		default:
			b.report(listingCharged, "%s has a prize of %d that is %s, though %s was listed", b, b.last.Prize, b.last.Charge, what)
		}
	}
}

// checkRefunds holds each account's refunds against its books. The ledger remembers every paid book of a run.
func (a *audit) checkRefunds(e *record.Inspection) {
	ledger, refunded := e.Ledger, map[string]uint64{}
	for _, b := range ledger.Books {
		switch {
		case b.State != tombolav1.Book_STATE_PAID:
		case b.Charge == tombolav1.Book_CHARGE_REFUNDED:
			refunded[b.Account] += b.Prize
		case b.Charge == tombolav1.Book_CHARGE_OPEN || b.Charge == tombolav1.Book_CHARGE_FLAGGED:
			if a.breaks(refundedOnce, ledger.Round >= b.Payment.GetRound()+money.ChargeRounds(ledger.Rules)) {
				a.report(refundedOnce, "book %.4x was paid in round %d, and is neither charged nor refunded in round %d", b.Id, b.Payment.GetRound(), ledger.Round)
			}
		}
	}
	for _, c := range ledger.Accounts {
		if a.breaks(refundedOnce, c.Repaid+c.Owed+c.Denied != refunded[c.Name]) {
			a.report(refundedOnce, "at %s, %s was repaid %d, owed %d and denied %d, but its refunded prizes add up to %d",
				at(e.Received), c.Name, c.Repaid, c.Owed, c.Denied, refunded[c.Name])
		}
		// An advance that comes back between two rounds waits for the next.
		if waits := c.Owed - c.Unapproved; a.breaks(refundedOnce, waits > 0 && ledger.Fund.GetBalance() > ledger.Fund.GetLimits().GetMaxAdvance()) {
			a.report(refundedOnce, "at %s, %s is owed %d that is approved, though the fund has %d", at(e.Received), c.Name, waits, ledger.Fund.GetBalance())
		}
	}
}
