package audit

import (
	"slices"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

const (
	// redeemRounds is how long after its draw a winner may stay unpaid.
	redeemRounds = 12
	// reportRounds covers a report that settles a book, or the silence by which a restarted gateway's last run counts as dead.
	reportRounds = 4
	// taskLife, with the recovery that follows it, is the longest from the end of a source until the ledger has the void of a
	// task with no result: 6 s for the segment, 8 s for the answer to a cancel, and a second for the report.
	taskLife = 11 * time.Second
	// These make the keys under which the excess of a task's first ticket, its second ticket, and one that takes their place, are judged.
	excessBit, extraBit, againBit = 1 << 63, 1 << 62, 1 << 61
)

// passTicketOn sends an attempt's task to its book's bin, with its reply if that was an honest worker's result.
// If there was no result, an Acknowledgement says by when that was settled.
func (c *channel) passTicketOn(s *slot, r *attempt) {
	if c.run.Workers[r.Worker].Referee {
		return
	}
	c.noteDebt(s, r)
	if excess := r.excess; excess != nil {
		excess.Serial ^= excessBit
		c.byBook.write(bookKey(excess.Book.ID), excess)
		c.byBook.write(bookKey(excess.Book.ID), &record.Acknowledgement{TaskKey: excess.TaskKey, At: r.ended()})
	}
	if c.passFateOn(s, r, r.Task); r.extra != nil {
		r.extra.Serial ^= extraBit
		c.passFateOn(s, r, r.extra)
	}
	if r.again != nil {
		r.again.Serial ^= againBit
		c.passFateOn(s, r, r.again)
	}
}

// passFateOn sends one of an attempt's tickets, and what became of the attempt.
func (c *channel) passFateOn(s *slot, r *attempt, t *record.Task) {
	key := bookKey(t.Book.ID)
	c.byBook.write(key, t)
	switch {
	case !r.delivered() && c.foundDamaged(s, r.Rendition):
	case r.again != nil && t != r.again:
		c.byBook.write(key, &record.Acknowledgement{TaskKey: t.TaskKey, At: r.ended() + taskLife})
	case r.acknowledged:
		c.byBook.write(key, &record.Acknowledgement{TaskKey: t.TaskKey, At: r.cancelled})
	case r.reply == nil || r.reply.Quality == record.Withheld:
		c.byBook.write(key, &record.Acknowledgement{TaskKey: t.TaskKey, At: min(r.ended(), r.At+arrival) + taskLife})
	case r.reply.Quality == record.Declined:
		c.byBook.write(key, &record.Acknowledgement{TaskKey: t.TaskKey, At: r.reply.At})
	case c.honest(r.Worker):
		if doubt := c.doubt(s, r); doubt != none {
			c.mu.Lock()
			c.doubts[t.TaskKey] = doubt
			c.mu.Unlock()
		}
		reply := *r.reply
		reply.TaskKey = t.TaskKey
		c.byBook.write(key, &reply)
	}
}

// foundDamaged reports whether a referee said that a job's source does not decode. Its tasks are then paid with no result.
func (c *channel) foundDamaged(s *slot, rendition uint8) bool {
	return slices.ContainsFunc(s.attempts, func(r *attempt) bool {
		return r.Rendition == rendition && c.run.Workers[r.Worker].Referee && r.reply != nil && work.Cause(r.reply.Cause) == work.BadSource
	})
}

// doubt says why a right result may not have earned its ticket. It was sent in place of any acknowledgement,
// so it is earned unless it was lost, or came after its rendition was listed.
func (c *channel) doubt(s *slot, r *attempt) allowance {
	// An output that was listed, and that nobody else made, arrived whatever failed.
	if seen := s.shown[r.Rendition]; seen != nil && r.gave(seen.Hash) &&
		!slices.ContainsFunc(s.attempts, func(other *attempt) bool { return other != r && other.gave(seen.Hash) }) {
		return none
	}
	// Nobody may have seen a listing that was there.
	mayBeListed := !r.closed && (s.shown[r.Rendition] == nil || s.shows(r.Rendition))
	switch {
	case c.mayBeLost(r):
		return resultLost
	case mayBeListed && c.mayBeLate(s, r) && !c.covered[r.TaskKey] && !c.awaited(s, r):
		return resultLate
	// It was sent after its listing had been seen, and the cancel went down with the link.
	case s.shows(r.Rendition) && c.before(s.shown[r.Rendition].read.Received, r.reply.At) && r.cancelled == record.Never &&
		c.linkEnd(r) <= r.reply.At+taskLife:
		return resultLate
	}
	return none
}

// voided reports whether an inspection caught some of a ticket as void, and all of it. The ledger joins voids that touch.
func (b *book) voided(t *issued) (some, all bool) {
	i, _ := slices.BinarySearchFunc(b.voids, t.Slice.Offset, func(v *tombolav1.Slice, offset ticket.Amount) int {
		if ticket.Amount(v.Offset+v.Size) <= offset {
			return -1
		}
		return 1
	})
	if i == len(b.voids) {
		return false, false
	}
	from, to, end := ticket.Amount(b.voids[i].Offset), ticket.Amount(b.voids[i].Offset+b.voids[i].Size), t.Slice.Offset+t.Slice.Size
	return from < end, from <= t.Slice.Offset && end <= to
}

// checkVoids uses the voids that an inspection caught before the draw, and their total, which outlasts them.
func (b *book) checkVoids() {
	if b.last == nil {
		return
	}
	var earned, uncertain ticket.Amount
	var unsure []*issued
	for _, t := range b.tickets {
		void, _ := b.voided(t)
		switch doubt := b.doubts[t.TaskKey]; {
		case !t.delivered:
		case b.breaks(earnedStands, void):
			if !b.excuse(doubt) {
				b.report(earnedStands, "%s: the %s was earned, but is void", b, b.describe(t))
			}
		case doubt != none:
			unsure, uncertain = append(unsure, t), uncertain+t.Slice.Size
		default:
			earned += t.Slice.Size
		}
	}
	room := ticket.Amount(b.last.Prize - min(b.last.Prize, b.last.VoidTotal))
	if earned > 0 && b.breaks(earnedStands, earned > room) {
		b.report(earnedStands, "%s has a prize of %d, of which %d was earned and %d is void", b, b.last.Prize, earned, b.last.VoidTotal)
	}
	// If the total shows more voids than were caught, they are put down to the uncertain results.
	for _, t := range unsure {
		if earned+uncertain > room {
			b.excuse(b.doubts[t.TaskKey])
			uncertain -= t.Slice.Size
		}
	}
}

// standing reports whether a ticket stands, once the draw has closed the book to voids. To know that takes all of the voids, or else the ticket to have won.
func (b *book) standing(t *issued) (stands, known bool) {
	point, drawn := b.point()
	if !drawn || b.last.AwaitsVoids {
		return false, false
	}
	var caught uint64
	for _, v := range b.voids {
		caught += v.Size
	}
	_, void := b.voided(t)
	whole, won := caught == b.last.VoidTotal, t.Slice.Covers(point)
	return whole && !void || won && b.last.State == tombolav1.Book_STATE_PAID, whole || won
}

// checkUnearned judges the tasks that had no result.
func (b *book) checkUnearned() {
	for _, t := range b.tickets {
		if t.declined == nil {
			continue
		}
		if stands, known := b.standing(t); !known || !b.breaks(unearnedVoid, stands) {
			continue
		}
		draw := b.seeds[ticket.Round(b.last.Draw)].At
		// A task that was held up may be read even after its draw.
		answered := min(max(t.At+taskLife, t.declined.At), t.At+arrival+taskLife, b.arrivedBy(&attempt{Task: t.Task, reply: &record.Reply{At: t.declined.At}}))
		if !b.excuse(b.whyNotVoid(min(t.At, draw)-taskLife, answered, b.run.Gateways[t.Gateway])) {
			b.report(unearnedVoid, "%s: the %s was replaced or had no result, but was not void at the draw at %s", b, b.describe(t), at(draw))
		}
	}
}

// checkUnread judges a payment for a ticket that no worker read, and that so had no result.
func (b *book) checkUnread() {
	draw := b.seeds[ticket.Round(b.last.Draw)].At
	if b.breaks(unearnedVoid, true) && !b.excuse(b.whyNotVoid(draw-b.bookLife(), draw, b.gateways()...)) {
		b.report(unearnedVoid, "%s paid offset %d, a ticket that no worker read", b, b.last.Payment.GetOffset())
	}
}

// gateways returns the one that bought the book, or all if no ticket tells.
func (b *book) gateways() []string {
	if len(b.tickets) > 0 {
		return b.run.Gateways[b.tickets[0].Gateway:][:1]
	}
	return b.run.Gateways
}

// outOfTouch reports whether a gateway may have been unable to report to the money group, at some time between two.
func (a *audit) outOfTouch(gateway string, from, until record.Time) bool {
	moneyAway := func(from record.Time) bool { return a.moneyShaky(from, until) || a.cutFromMoney(gateway, from, until) }
	// After an outage it reports through its cell, until the money group knows the books that the cell sold.
	return a.faulted(gateway, from, until) || moneyAway(from) || a.cutFromCell(gateway, a.run.CellOf[gateway], from, until) && moneyAway(from-a.bookLife())
}

// checkWait judges the last round in which a drawn book was seen waiting for voids. A gateway that is in touch settles a task within its life.
func (b *book) checkWait() {
	if b.awaitedUntil == 0 {
		return
	}
	round, length := b.awaitedUntil-1, time.Duration(b.ledger.rules.GetRoundMs())*time.Millisecond
	settling := ticket.Round((2*recovery+taskLife)/length) + reportRounds // The gateway has to recover first.
	if round <= ticket.Round(b.last.Draw)+settling || b.seeds[round-settling] == nil || b.seeds[round] == nil {
		return
	}
	out := func(gateway string) bool { return b.outOfTouch(gateway, b.seeds[round-settling].At, b.seeds[round].At) }
	why := none
	if slices.ContainsFunc(b.gateways(), out) {
		why = voidsAwaited
	}
	if b.breaks(paidInFull, true) && !b.excuse(why) {
		b.report(paidInFull, "%s was drawn in round %d, and waits for its voids in round %d, though its gateway has been in touch since round %d", b, b.last.Draw, round, round-settling)
	}
}

// whyNotVoid explains a ticket that was issued after one time, and that its gateway knew to have no result by another.
// A gateway that lives is excused only if it was out for nearly all of the time that the book waits for it.
func (b *book) whyNotVoid(from, known record.Time, gateways ...string) allowance {
	draw := b.seeds[ticket.Round(b.last.Draw)].At
	until := min(draw, known+recovery)
	end := draw + time.Duration(money.VoidRounds(b.ledger.rules))*time.Duration(b.ledger.rules.GetRoundMs())*time.Millisecond
	if last := b.seeds[ticket.Round(b.last.Draw+money.VoidRounds(b.ledger.rules))]; last != nil {
		end = last.At
	}
	if slices.ContainsFunc(gateways, func(gateway string) bool {
		return b.outOfTouch(gateway, from, until) && (b.faulted(gateway, from, end, deaths...) || b.outOfTouch(gateway, end-taskLife, end))
	}) {
		return voidNotFiled
	}
	return none
}

// bookLife is the longest that the ledger's rules let a book wait for its draw.
func (a *audit) bookLife() time.Duration {
	return time.Duration(a.ledger.rules.GetBookRounds()) * time.Duration(a.ledger.rules.GetRoundMs()) * time.Millisecond
}

// checkPaid judges an honest worker's result that won.
func (b *book) checkPaid(t *issued) {
	if b.breaks(earnedPaid, b.last.State != tombolav1.Book_STATE_PAID) && !b.excuse(b.whyUnpaid(t)) {
		b.report(earnedPaid, "%s: the %s was earned and won in round %d, but in round %d the book is %s", b, b.describe(t),
			t.Book.Draw, b.ledger.views[b.lastView].round, b.last.State)
	}
}

func (b *book) whyUnpaid(t *issued) allowance {
	last := b.ledger.views[b.lastView]
	switch doubt := b.doubts[t.TaskKey]; {
	case doubt == resultLost:
		return winLost
	case doubt == resultLate:
		return winLate
	case b.last.State != tombolav1.Book_STATE_ESCROWED:
		return none
	case last.round < max(t.Book.Draw, b.awaitedUntil)+redeemRounds:
		return winPending
	}
	return none
}
