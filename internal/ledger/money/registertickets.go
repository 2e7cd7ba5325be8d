package money

import (
	"bytes"
	"encoding/binary"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// Gateways register a stub of every ticket, so that a win needs neither them nor its worker to be paid.
// Keeping them all would take gigabytes. So the first stub that is registered for a round fixes that
// round's seed, in secret, and of each book only the stub that covers the point is kept.

// MaxStubs bounds the stubs of all kinds in one LodgeRequest.
const MaxStubs = 10_000

// checkStubs refuses winners and losers alike. It passes those of an unknown book or worker,
// which are ignored, so that they cannot hold up the rest.
func (s *funds) checkStubs(gateway string, r *pb.LodgeRequest) error {
	if err := s.membership.checkIncarnation(gateway, r.GetRun()); err != nil {
		return err
	}
	if err := checkStubsForm(r); err != nil {
		return err
	}
	for _, stub := range slices.Concat(r.Stubs, r.Charges, r.Flagged) {
		if s.isForeign(r.Run, stub) {
			return Refuse(Invalid, "a stub is not this run's part of book %x", stub.Book)
		}
	}
	return nil
}

// CountStubs counts those of all kinds.
func CountStubs(r *pb.LodgeRequest) int {
	return len(r.GetStubs()) + len(r.GetCharges()) + len(r.GetFlagged())
}

func checkStubsForm(r *pb.LodgeRequest) error {
	if count := max(CountStubs(r), len(r.GetDebts())); count > MaxStubs {
		return Refuse(Invalid, "the request has %d stubs; send at most %d at a time", count, MaxStubs)
	}
	for _, stub := range r.GetStubs() {
		if err := checkKey("worker", stub.GetWorker()); err != nil {
			return err
		}
	}
	return nil
}

// isForeign reports whether a stub is of another incarnation's book, or lies outside its book.
func (s *funds) isForeign(incarnation []byte, stub *pb.Stub) bool {
	b := s.book(stub.GetBook())
	return b != nil && (!bytes.Equal(b.Run, incarnation) || !sliceOf(stub).Within(ticket.Amount(b.Prize)))
}

// DropLosers takes the stubs that can never win out of a request, which keeps them out of the log.
// A node that is behind drops fewer, since a seed that it has applied is final.
func (m *Machine) DropLosers(r *pb.LodgeRequest) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	r.Stubs = slices.DeleteFunc(r.Stubs, func(stub *pb.Stub) bool {
		b := m.funds.book(stub.GetBook())
		return b != nil && m.funds.loses(b, stub)
	})
	changesNothing := func(stub *pb.Stub) bool {
		b := m.funds.book(stub.GetBook())
		return b != nil && (!b.awaitsCharge() || m.funds.missesPoint(b, stub))
	}
	r.Charges, r.Flagged = slices.DeleteFunc(r.Charges, changesNothing), slices.DeleteFunc(r.Flagged, changesNothing)
}

func (s *funds) loses(b *book, stub *pb.Stub) bool {
	return b.State != pb.Book_STATE_ESCROWED || b.isHeld() || s.missesPoint(b, stub)
}

// missesPoint is false while the book's seed is open.
func (s *funds) missesPoint(b *book, stub *pb.Stub) bool {
	if b.Draw <= s.round {
		return !sliceOf(stub).Covers(s.point(b))
	}
	seed, sealed := s.sealed[b.Draw]
	return sealed && !sliceOf(stub).Covers(b.statement().Point(seed))
}

func (s *funds) registerTickets(l *moneyv1.TicketRegistration) *pb.LodgeResponse {
	for _, stub := range l.Request.Stubs {
		s.registerStub(stub, l.Entropy)
	}
	for _, debt := range l.Request.Debts {
		s.takeOverDebt(debt)
	}
	s.charge(l.Request.Flagged, pb.Book_CHARGE_FLAGGED, l.Entropy)
	s.charge(l.Request.Charges, pb.Book_CHARGE_CHARGED, l.Entropy)
	return &pb.LodgeResponse{}
}

func (s *funds) registerStub(stub *pb.Stub, entropy []byte) {
	b := s.book(stub.Book)
	if b == nil || s.workers[proof.Key(stub.Worker)] == nil {
		return
	}
	s.seal(b.Draw, entropy)
	switch {
	case s.loses(b, stub):
	case b.Draw <= s.round && !s.awaitsRedo() && !b.AwaitsVoids:
		s.payRegistered(b, stub)
	case b.winner == nil:
		b.winner = stub
	}
}

// seal fixes the seed of a round to come, unless that is done. One round's seed tells nothing of another's.
func (s *funds) seal(round uint64, entropy []byte) {
	if _, sealed := s.sealed[round]; !sealed && round > s.round {
		s.sealed[round] = ticket.Seed(proof.Sum(append(binary.BigEndian.AppendUint64([]byte("tombola/seed/1\x00"), round), entropy...)))
	}
}

func (s *funds) payRegistered(b *book, winner *pb.Stub) {
	// The one refusal is of a banned worker, and it settles or holds the book too.
	_, _ = s.pay(b, s.workers[proof.Key(winner.Worker)], winner.Offset)
}
