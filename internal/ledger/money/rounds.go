package money

import (
	"cmp"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

const (
	seedBytes = len(ticket.Seed{})
	// maxDraws bounds the draws in one reply.
	maxDraws = 1000
)

func (s *state) found(rules *pb.Rules) (*pb.Rules, error) {
	if s.rules == nil {
		if err := CheckRules(rules); err != nil {
			return nil, Refuse(Invalid, "%v", err)
		}
		s.rules, s.roundUnixMs = rules, s.now
	}
	return s.rules, nil
}

// advance draws the next round, which makes its seed public.
func (s *state) advance(draw *pb.Draw, unarchivedFrom uint64) error {
	if draw.Round != s.round+1 || len(draw.Seed) != seedBytes {
		return Refuse(Unmet, "round %d does not follow round %d", draw.Round, s.round)
	}
	last := s.roundUnixMs
	s.round, s.roundUnixMs = s.round+1, s.now
	if s.lineage.Resuming {
		s.resume(draw.Seed)
	}
	s.logWork(last)
	seed, sealed := s.funds.sealed[s.round]
	if !sealed {
		seed = ticket.Seed(draw.Seed)
	}
	delete(s.funds.sealed, s.round)
	s.funds.seeds = append(s.funds.seeds, seed[:]...)
	if s.awaitsRedo() {
		s.lineage.DeferredFrom = cmp.Or(s.lineage.DeferredFrom, s.round)
	} else {
		s.postponeForfeits()
		s.funds.settleDue()
		s.funds.unlockDue(draw, unarchivedFrom)
	}
	s.membership.markAbsentees(s.funds.noteCutOff())
	s.funds.countActive()
	s.funds.dropUnpostedPayouts()
	return nil
}

// settleDue ends the holds and visits the books of this round, and of all that passed while the ledger was paused.
func (s *funds) settleDue() {
	s.forfeitDue()
	unsettled := s.unsettledRuns()
	for round := cmp.Or(s.lineage.DeferredFrom, s.round); round <= s.round; round++ {
		for books := s.due[round]; len(books) > 0; books = s.due[round] {
			if b := books[len(books)-1]; !s.awaitVoids(b, unsettled) {
				s.visit(b)
			}
		}
	}
	s.repayCreditors()
	if s.lineage.DeferredFrom > 0 {
		s.lineage.DeferredFrom = 0
		s.keepLateSeeds()
	}
	// A book can wait out its whole claim period, and then be remembered.
	kept := int(s.rules.ClaimRounds+s.rules.ReceiptRounds+1) * seedBytes
	s.seeds = s.seeds[max(len(s.seeds)-kept, 0):]
}

// keepLateSeeds gives their seeds to the books that were settled after their claim period, and so outlast the list.
func (s *funds) keepLateSeeds() {
	for _, b := range s.books {
		if len(b.Seed) == 0 && b.State != pb.Book_STATE_ESCROWED && b.Draw+s.rules.ClaimRounds < s.round {
			b.edit()
			b.Seed = slices.Clone(s.seed(b.Draw))
		}
	}
}

// visit takes a book that is due to its next stage.
func (s *funds) visit(b *book) {
	if won := s.buyPledges(b); won {
		return
	}
	switch {
	case b.State == pb.Book_STATE_PAID && b.awaitsCharge():
		s.refundPrize(b)
	case b.State != pb.Book_STATE_ESCROWED:
		s.forget(b)
	case b.isHeld() || b.Draw < b.dueRound && b.winner == nil && !b.AwaitsVoids || b.isVoid(s.point(b)):
		s.giveBack(b)
	case b.winner != nil:
		s.payRegistered(b, b.winner)
	default:
		// A worker may hold a ticket that its gateway did not live to register.
		b.edit()
		b.Voids, b.AwaitsVoids = nil, false
		s.refile(b, b.closesAt()+s.rules.ClaimRounds+1)
	}
}

func (s *funds) seed(round uint64) []byte { return seedBefore(s.seeds, s.round-round) }

// seedBefore returns the seed that came so many rounds before the last.
func seedBefore(seeds []byte, rounds uint64) []byte {
	end := len(seeds) - int(rounds)*seedBytes
	return seeds[end-seedBytes : end : end]
}

// seedOf returns the seed of a book that has been drawn, given the seeds that end with that of a round.
func seedOf(b *pb.Book, seeds []byte, round uint64) []byte {
	if len(b.Seed) > 0 {
		return b.Seed
	}
	return seedBefore(seeds, round-b.Draw)
}

// point returns the winning point of a book that has been drawn.
func (s *funds) point(b *book) ticket.Amount {
	return b.statement().Point(ticket.Seed(seedOf(b.Book, s.seeds, s.round)))
}

// draws returns those from a round up to another that can still be claimed; none for round 0.
func (s *funds) draws(from, upTo uint64) (draws []*pb.Draw) {
	if from == 0 {
		return nil
	}
	oldest := s.round - min(s.round, s.rules.ClaimRounds)
	for round := max(from, oldest); round <= upTo && len(draws) < maxDraws; round++ {
		draws = append(draws, &pb.Draw{Round: round, Seed: s.seed(round)})
	}
	return draws
}
