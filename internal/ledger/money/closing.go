package money

import (
	"bytes"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// A gateway can be paused, or cut off, over a draw. Its books then take voids, and pay nobody, until it reports that it has no more.

// VoidRounds is the longest that a drawn book waits for a gateway that may be dead. It leaves half of the time for a claim.
func VoidRounds(r *pb.Rules) uint64 { return min(r.GetBookRounds(), r.GetClaimRounds()/2) }

// unsettledRuns returns the first draw for which each incarnation may have more voids. One that has fallen silent behind its successor is dead,
// but the cell may still have its last voids.
func (s *funds) unsettledRuns() map[proof.Key]uint64 {
	unsettled := map[proof.Key]uint64{}
	for _, g := range s.membership.gateways {
		for _, run := range g.incarnations {
			if run.Unsettled > 0 && (bytes.Equal(run.Start.Run, g.Run) || s.round-run.Heard <= supersededAfter || s.cellIsBehind(run.Start.Cell)) {
				unsettled[proof.Key(run.Start.Run)] = run.Unsettled
			}
		}
	}
	return unsettled
}

// awaitVoids puts off a book that is due to be paid out, if it must wait, and reports whether it did.
func (s *funds) awaitVoids(b *book, unsettled map[proof.Key]uint64) bool {
	if b.State != pb.Book_STATE_ESCROWED || b.isHeld() || b.ForArrears || b.dueRound != b.Draw && !b.AwaitsVoids {
		return false
	}
	from, open := unsettled[proof.Key(b.Run)]
	open = open && from <= b.Draw || b.HandedOver > 0 && s.sellerIsBehind(b)
	if !open || s.round >= b.closesAt()+VoidRounds(s.rules) {
		return false
	}
	if !b.AwaitsVoids {
		b.edit()
		b.AwaitsVoids = true
	}
	s.refile(b, s.round+1)
	return true
}
