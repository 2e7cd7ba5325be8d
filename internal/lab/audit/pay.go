package audit

import (
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/ticket"
)

// redeemRounds is how long after its draw a winner may stay unpaid.
const redeemRounds = 12

// passTicketOn sends a run's task to its book's bin, with its answer if that was an honest worker's result, or no result.
func (c *channel) passTicketOn(s *slot, r *run) {
	if c.run.Workers[r.Worker].Referee {
		return
	}
	key := bookKey(r.Book.ID)
	c.byBook.write(key, r.Task)
	switch {
	case r.acknowledged:
		c.byBook.write(key, &record.Acknowledgement{TaskKey: r.TaskKey, At: r.cancelled})
	case r.reply == nil:
	case r.reply.Quality == record.Declined:
		c.byBook.write(key, &record.Acknowledgement{TaskKey: r.TaskKey, At: r.reply.At})
	case c.honest(r.Worker):
		if doubt := c.doubt(s, r); doubt != none {
			c.mu.Lock()
			c.doubts[r.TaskKey] = doubt
			c.mu.Unlock()
		}
		c.byBook.write(key, r.reply)
	}
}

// doubt says why a right result may not have earned its ticket. It was sent in place of any acknowledgement,
// so it is earned unless it was lost, or came after its rendition was listed.
func (c *channel) doubt(s *slot, r *run) allowance {
	// An output that was listed, and that nobody else made, arrived whatever failed.
	if seen := s.shown[r.Rendition]; seen != nil && r.gave(seen.Hash) &&
		!slices.ContainsFunc(s.runs, func(other *run) bool { return other != r && other.gave(seen.Hash) }) {
		return none
	}
	// Nobody may have seen a listing that was there.
	mayBeListed := s.shown[r.Rendition] == nil || s.shows(r.Rendition)
	switch {
	case c.mayBeLost(r):
		return resultLost
	case mayBeListed && c.mayBeLate(s, r) && !c.covered[r.TaskKey]:
		return resultLate
	}
	return none
}

// isVoid reports whether an inspection caught any of a ticket as void.
func (b *book) isVoid(t *issued) bool {
	i, _ := slices.BinarySearchFunc(b.voids, t.Slice.Offset, func(v *tombolav1.Slice, offset ticket.Amount) int {
		if ticket.Amount(v.Offset+v.Size) <= offset {
			return -1
		}
		return 1
	})
	return i < len(b.voids) && ticket.Amount(b.voids[i].Offset) < t.Slice.Offset+t.Slice.Size
}

// checkVoids uses the voids that an inspection caught before the draw, and their total, which outlasts them.
func (b *book) checkVoids() {
	if b.last == nil {
		return
	}
	var standing, doubted ticket.Amount
	var unsure []*issued
	for _, t := range b.tickets {
		switch doubt := b.doubts[t.TaskKey]; {
		case !t.delivered:
		case b.breaks(earnedStands, b.isVoid(t)):
			if !b.excuse(doubt) {
				b.report(earnedStands, "%s: the %s was earned, but is void", b, b.describe(t))
			}
		case doubt != none:
			unsure, doubted = append(unsure, t), doubted+t.Slice.Size
		default:
			standing += t.Slice.Size
		}
	}
	room := ticket.Amount(b.last.Prize - min(b.last.Prize, b.last.VoidTotal))
	if standing > 0 && b.breaks(earnedStands, standing > room) {
		b.report(earnedStands, "%s has a prize of %d, of which %d was earned and %d is void", b, b.last.Prize, standing, b.last.VoidTotal)
	}
	// If the total shows more voids than were caught, they are put down to the doubted results.
	for _, t := range unsure {
		if standing+doubted > room {
			b.excuse(b.doubts[t.TaskKey])
			doubted -= t.Slice.Size
		}
	}
}

// checkUnearned judges the tasks that had no result, once the draw has closed the book to voids. It needs all
// of the voids, or else the ticket to have won.
func (b *book) checkUnearned() {
	point, drawn := b.point()
	if !drawn {
		return
	}
	var caught uint64
	for _, v := range b.voids {
		caught += v.Size
	}
	draw := b.seeds[ticket.Round(b.last.Draw)].At
	for _, t := range b.tickets {
		won := t.Slice.Covers(point)
		if t.declined == nil || caught != b.last.VoidTotal && !won {
			continue
		}
		stands := caught == b.last.VoidTotal && !b.isVoid(t) || won && b.last.State == tombolav1.Book_STATE_PAID
		if !b.breaks(unearnedVoid, stands) {
			continue
		}
		// A task that was held up may be read even after its draw.
		r, from, until := &run{Task: t.Task}, min(t.At, draw), min(draw, t.declined.At+recovery)
		worker, gateway := b.ends(r)
		if b.heldUp(r, from, until) || b.during(b.stalls(worker, gateway), from, t.declined.At) ||
			b.cutFromLedger(gateway, from-recovery, until) || b.ledgerShaky(from, until) {
			b.excuse(voidNotFiled)
		} else {
			b.report(unearnedVoid, "%s: the %s was declined at %s, but was not void at the draw", b, b.describe(t), at(t.declined.At))
		}
	}
}

// checkPaid judges an honest worker's result that won.
func (b *book) checkPaid(t *issued) {
	if b.breaks(earnedPaid, b.last.State != tombolav1.Book_STATE_PAID) && !b.excuse(b.whyUnpaid(t)) {
		b.report(earnedPaid, "%s: the %s was earned and won in round %d, but in round %d the book is %s", b, b.describe(t),
			t.Book.Draw, b.ledger.views[b.lastView].round, b.last.State)
	}
}

func (b *book) whyUnpaid(t *issued) allowance {
	last, worker := b.ledger.views[b.lastView], b.run.Workers[t.Worker].Name
	since := b.seeds[last.round-redeemRounds]
	switch doubt := b.doubts[t.TaskKey]; {
	case doubt == resultLost:
		return winLost
	case doubt == resultLate:
		return winLate
	case b.last.State != tombolav1.Book_STATE_ESCROWED:
		return none
	case last.round < t.Book.Draw+redeemRounds || since == nil:
		return winPending
	// A gateway that died may have left the ticket with its worker alone, who needs time to redeem it.
	case b.struck(b.run.Gateways[t.Gateway], t.At, last.received, deaths...) && b.struck(worker, since.At-recovery, last.received) &&
		!b.struck(worker, t.At, last.received, "wipe"):
		return winWorkerAway
	}
	return none
}
