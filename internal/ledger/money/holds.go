package money

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// While a conviction can be overturned, no money moves: the bond stays in the worker's record,
// and the books that the worker wins stay in escrow. So nothing ever has to be taken back.

// defaultHold is for rules that name no period. An operator must notice the ban and staff must
// repeat the job, and a long weekend can come between.
const defaultHold = 7 * 24 * time.Hour

func (s *funds) holdBond(c *pb.Conviction, w *worker) {
	w.HeldUntil = s.round + cmp.Or(s.rules.HoldRounds, roundsIn(s.rules, defaultHold))
	c.Held, c.HeldUntil = w.Bond, w.HeldUntil
	s.held = append(s.held, c)
	s.feed.touch(w.Worker)
}

// holding returns the conviction for which a worker's bond is held, or nil.
func (s *funds) holding(w *worker) *pb.Conviction {
	for _, c := range s.held {
		if bytes.Equal(c.Worker, w.Key) {
			return c
		}
	}
	return nil
}

// isHeld reports whether a book waits for the end of its winner's hold. One that the cell handed over after its draw has its seed sooner.
func (b *book) isHeld() bool {
	return b.winner != nil && len(b.Seed) > 0 && (b.HandedOver == 0 || !b.AwaitsVoids)
}

// holdWin keeps a drawn book for a convict. If it is still in escrow when the hold ends, it goes back to its account.
func (s *funds) holdWin(b *book, w *worker, offset uint64) {
	if b.isHeld() {
		return
	}
	b.edit()
	b.Seed, b.Voids, b.winner = slices.Clone(seedOf(b.Book, s.seeds, s.round)), nil, &pb.Stub{Book: b.Id, Offset: offset, Worker: w.Key}
	b.AwaitsVoids = false
	s.refile(b, w.HeldUntil)
	w.HeldWins += b.Prize
	s.today(s.operators[w.Operator]).Held += b.Prize
	s.feed.touch(w.Worker)
	s.countChange(inLogs5)
}

// heldWins returns the books that wait for the end of a conviction's hold.
func (s *funds) heldWins(held *pb.Conviction) []*book {
	return slices.DeleteFunc(slices.Clone(s.due[held.HeldUntil]), func(b *book) bool {
		return !b.isHeld() || !bytes.Equal(b.winner.Worker, held.Worker)
	})
}

// endHold returns a copy of the conviction, which has taken its place and may be changed.
func (s *funds) endHold(held *pb.Conviction) (*pb.Conviction, *worker) {
	c, w := proto.CloneOf(held), s.workers[proof.Key(held.Worker)]
	s.convictions[slices.Index(s.convictions, held)] = c
	s.held = slices.DeleteFunc(s.held, func(other *pb.Conviction) bool { return other == held })
	c.Held, c.HeldUntil, w.HeldUntil, w.HeldWins = 0, 0, 0, 0
	return c, w
}

func (s *funds) forfeitDue() {
	for len(s.held) > 0 && s.held[0].HeldUntil <= s.round {
		s.forfeit(s.endHold(s.held[0]))
	}
}

func (s *funds) overturn(r *pb.OverturnRequest) (*pb.Conviction, error) {
	for _, c := range slices.Backward(s.convictions) {
		switch {
		case len(r.Id) == 0 || !bytes.Equal(c.Id, r.Id):
		case c.Overturned:
			return c, nil
		case c.HeldUntil == 0:
			return nil, Refuse(Unmet, "the bond of worker %x has been forfeited, so it is too late to overturn; fund its operator instead", c.Worker)
		default:
			s.countChange(inLogs4And5)
			return s.acquit(c), nil
		}
	}
	return nil, Refuse(Unknown, "there is no conviction %.16x", r.Id)
}

func (s *funds) acquit(held *pb.Conviction) *pb.Conviction {
	c, w := s.endHold(held)
	convict := s.convicts[string(w.Key)]
	c.Overturned, w.Standing, convict.Refunds = true, convict.Standing, nil
	w.Overturned++
	if w.Standing == pb.Worker_STANDING_RETIRED {
		s.cancelUnlock(w)
		s.lockBond(w)
	}
	for _, b := range s.heldWins(held) {
		s.today(s.operators[w.Operator]).Released += b.Prize
		s.payRegistered(b, b.winner)
	}
	s.feed.touch(w.Worker)
	return c
}
