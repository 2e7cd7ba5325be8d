package audit

import (
	"slices"
	"time"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/ticket"
)

const (
	// crossing is the longest that a result and a cancel can be on the wire together, without a fault.
	crossing = 2 * time.Second
	// redeemRounds is how long after its draw a winner may stay unpaid.
	redeemRounds = 12
)

// passTicketOn sends a run's task to its book's bin, and its reply too if that earned the ticket.
func (c *channel) passTicketOn(s *slot, r *run) {
	if c.run.Workers[r.Worker].Referee {
		return
	}
	c.byBook.write(bookKey(r.Book.ID), r.Task)
	if c.earned(s, r) {
		c.byBook.write(bookKey(r.Book.ID), r.reply)
	}
}

// earned reports whether an honest worker's right output surely reached the gateway before it cancelled the task.
func (c *channel) earned(s *slot, r *run) bool {
	_, cheated := c.cheated[r.Worker]
	if cheated || c.sampled() && !c.run.Workers[r.Worker].Honest() || r.reply == nil || r.reply.Quality != record.Right {
		return false
	}
	// An output that was listed, and that nobody else made, arrived whatever failed.
	if seen := s.shown[r.Rendition]; seen != nil && r.gave(seen.Hash) &&
		!slices.ContainsFunc(s.runs, func(other *run) bool { return other != r && other.gave(seen.Hash) }) {
		return true
	}
	return c.arrived(r)
}

// arrived reports whether a well-formed result was sent well before any cancel, while no fault could lose or delay either.
func (c *channel) arrived(r *run) bool {
	return r.reply != nil && (r.reply.Quality == record.Right || r.reply.Quality == record.Wrong) && r.cancelled > r.reply.At+crossing &&
		!c.struck(c.run.Workers[r.Worker].Name, r.At-transit, r.reply.At+crossing) &&
		!c.struck(c.run.Gateways[r.Gateway], r.At-transit, r.reply.At+crossing) &&
		!c.parted(r, r.At-transit, r.reply.At+crossing)
}

// checkVoids uses the voids that an inspection caught before the draw, and their total, which outlasts them.
func (b *book) checkVoids() {
	if b.last == nil {
		return
	}
	var earned ticket.Amount
	voids, named := b.voids, false
	for _, t := range b.tickets {
		if !t.earned {
			continue
		}
		earned += t.Slice.Size
		for len(voids) > 0 && ticket.Amount(voids[0].Offset+voids[0].Size) <= t.Slice.Offset {
			voids = voids[1:]
		}
		if b.breaks(earnedStands, len(voids) > 0 && ticket.Amount(voids[0].Offset) < t.Slice.Offset+t.Slice.Size) {
			b.report(earnedStands, "%s: the %s was earned, but [%d, %d) is void", b, b.describe(t), voids[0].Offset, voids[0].Offset+voids[0].Size)
			named = true
		}
	}
	if earned > 0 && !named && b.breaks(earnedStands, uint64(earned)+b.last.VoidTotal > b.last.Prize) {
		b.report(earnedStands, "%s has a prize of %d, of which %d was earned and %d is void", b, b.last.Prize, earned, b.last.VoidTotal)
	}
}

// checkPaid judges an earned ticket that won.
func (b *book) checkPaid(t *issued) {
	last, worker := b.ledger.views[b.lastView], b.run.Workers[t.Worker].Name
	if b.last.State != tombolav1.Book_STATE_ESCROWED {
		if b.breaks(earnedPaid, b.last.State != tombolav1.Book_STATE_PAID) {
			b.report(earnedPaid, "%s: the %s was earned and won, but the prize went back to the account", b, b.describe(t))
		}
		return
	}
	since := b.seeds[last.round-redeemRounds]
	if last.round < t.Book.Draw+redeemRounds || since == nil {
		return
	}
	// A gateway that died may have left the ticket with its worker alone, who needs time to redeem it.
	if b.struck(b.run.Gateways[t.Gateway], t.At, last.received, deaths...) && b.struck(worker, since.At-recovery, last.received) &&
		!b.struck(worker, t.At, last.received, "wipe") {
		return
	}
	b.breaks(earnedPaid, true)
	b.report(earnedPaid, "%s: the %s was earned and won in round %d, but is unpaid in round %d", b, b.describe(t), t.Book.Draw, last.round)
}
