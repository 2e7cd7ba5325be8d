package money

import (
	"bytes"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// A part of each deposit is set aside for the cell, which sells books from it while the money group is away.
// That part stays in the deposit, and only the cell's own entries lower it: a sale, a release or a reset.
// This file applies those entries. See journal/decisions/payments/standby-money.md.

const (
	// The cell calls twice a second, so after cellSilence it may be out of reach.
	cellSilence = 3 * time.Second
	// farthestDraw is further ahead than a gateway can take the rounds to be, even after a restore has taken them back.
	farthestDraw = 24 * time.Hour
)

// ErrStandbyNotReleased refuses a withdrawal that needs what is set aside for the cell.
var ErrStandbyNotReleased = Refuse(Unmet, "up to half of the deposit is standby money, which the ledger's cell has not released; "+
	"withdraw less, or try again once `tombola status` shows every ledger group with a leader")

// spendable returns the part of an account's deposit that is not set aside for the cell.
func (s *funds) spendable(a *account) uint64 {
	return a.Deposit - min(s.standby.GetSetAside()[a.Name], a.Deposit)
}

// standbyFenced is true from a restore until the cell has given up the allowances of the life before.
func (s *funds) standbyFenced() bool {
	return s.standby != nil && (s.lineage.Resuming || s.standby.LifeUnixMs != Name(s.lineage.Present))
}

func (s *funds) silentSince(round uint64) bool {
	return s.round-round > max(supersededAfter, roundsIn(s.rules, cellSilence))
}

// cellIsBehind reports whether the cell may have books, tickets or voids that the money group lacks. It takes none before its first reset.
func (s *funds) cellIsBehind() bool {
	return s.standby.GetLifeUnixMs() != 0 && (s.standby.Backlog || s.silentSince(s.standby.Heard) || s.standbyFenced())
}

// noteCutOff returns the last round in which the whole cell may have been at work out of reach.
// Its gateways are not absent then, or the workers that still reach the money group would leave them.
func (s *funds) noteCutOff() uint64 {
	heard := func(name string) bool {
		g := s.membership.gateways[name]
		return !s.silentSince(g.incarnation(g.Run).Heard)
	}
	if cell := s.standby; cell != nil && s.silentSince(cell.Heard) && s.round-cell.Heard <= roundsIn(s.rules, deadlines.MoneyOutage) {
		if !slices.ContainsFunc(s.membership.present, heard) {
			cell.CutOff = s.round
		}
	}
	return s.standby.GetCutOff()
}

// fenceStandby comes with a restore, which may draw rounds long before their time. A gateway that has not heard of it
// may still issue tickets for those, and a worker that knew their seeds would take only winners.
func (s *funds) fenceStandby() {
	if s.standby != nil && s.standby.SecretFrom == 0 {
		s.standby.SecretFrom = s.round + 1
	}
}

// publicRound returns the newest round whose seed workers may know.
func (s *funds) publicRound() uint64 {
	if from := s.standby.GetSecretFrom(); from > 0 && s.roundUnixMs-Name(s.lineage.Present) < deadlines.MoneyOutage.Milliseconds() {
		return from - 1
	}
	return s.round
}

func (s *state) exchangeStandby(x *moneyv1.StandbyExchange) *pb.ExchangeStandbyResponse {
	f, r := s.funds, x.GetRequest()
	if f.standby == nil {
		f.standby = &moneyv1.Standby{}
	}
	f.standby.Heard, f.standby.Backlog = s.round, r.GetBacklog()
	if f.sawGrants(r) {
		f.standby.Grants = &pb.StandbyGrants{Number: r.GrantsSeen}
	}
	for _, entry := range r.GetEntries() {
		// Numbers are skipped only if a restore has lost entries.
		if entry.Number > f.standby.HandedOver {
			f.standby.HandedOver = entry.Number
			f.takeStandbyEntry(entry, x.Entropy)
		}
	}
	if s.mayGrant(r) {
		f.grant(x.Grants)
	}
	return f.standbyAnswer()
}

// sawGrants reports whether a request acknowledges the grants that are on their way.
func (s *funds) sawGrants(r *pb.ExchangeStandbyRequest) bool {
	grants := s.standby.GetGrants()
	return len(grants.GetAmounts()) > 0 && r.GetGrantsSeen() == grants.Number && r.GetLifeUnixMs() == s.standby.LifeUnixMs
}

func (s *state) mayGrant(r *pb.ExchangeStandbyRequest) bool {
	f := s.funds
	return f.standby != nil && !f.standbyFenced() && !s.paused() && (len(f.standby.Grants.GetAmounts()) == 0 || f.sawGrants(r))
}

func (s *funds) standbyAnswer() *pb.ExchangeStandbyResponse {
	answer := &pb.ExchangeStandbyResponse{LifeUnixMs: Name(s.lineage.Present), HandedOver: s.standby.GetHandedOver()}
	if !s.standbyFenced() {
		answer.Grants = s.standby.GetGrants()
	}
	return answer
}

// grant leaves out what an account no longer has, since the leader made its plan a moment ago.
func (s *funds) grant(planned []*pb.StandbyAmount) {
	grants := &pb.StandbyGrants{Number: s.standby.Grants.GetNumber() + 1}
	if s.standby.SetAside == nil {
		s.standby.SetAside = map[string]uint64{}
	}
	for _, g := range planned {
		if a := s.accounts[g.Account]; a != nil && a.Frozen == 0 && g.Amount > 0 && g.Amount <= s.spendable(a) {
			s.standby.SetAside[g.Account] += g.Amount
			grants.Amounts = append(grants.Amounts, g)
		}
	}
	if len(grants.Amounts) > 0 {
		s.standby.Grants = grants
	}
}

func (s *funds) takeStandbyEntry(entry *pb.StandbyEntry, entropy []byte) {
	if run := s.membership.findRun(entry.Run); run != nil {
		run.Heard = s.round
	}
	for _, sold := range entry.Books {
		s.openStandbyBook(entry.Run, sold)
	}
	if t := entry.Tickets; t != nil {
		own := &pb.LodgeRequest{
			Stubs: s.ownStubs(entry.Run, t.Stubs), Charges: s.ownStubs(entry.Run, t.Charges), Flagged: s.ownStubs(entry.Run, t.Flagged), Debts: t.Debts,
		}
		s.registerTickets(&moneyv1.TicketRegistration{Request: own, Entropy: entropy})
	}
	s.void(entry.Run, entry.Voids)
	s.tally(entry.Tallies)
	for _, released := range entry.Released {
		if a := s.accounts[released.Account]; a != nil {
			s.lowerSetAside(a, released.Amount)
			s.collectDues(a)
		}
	}
	if entry.ResetLifeUnixMs == Name(s.lineage.Present) {
		s.resetStandby()
	}
}

// ownStubs drops those that a direct registration would be refused for. An entry cannot be refused, since it would hold up the rest.
func (s *funds) ownStubs(incarnation []byte, stubs []*pb.Stub) []*pb.Stub {
	return slices.DeleteFunc(stubs, func(stub *pb.Stub) bool { return s.isForeign(incarnation, stub) })
}

func (s *funds) lowerSetAside(a *account, amount uint64) {
	if s.standby.SetAside[a.Name] > amount {
		s.standby.SetAside[a.Name] -= amount
	} else {
		delete(s.standby.SetAside, a.Name)
	}
}

func (s *funds) resetStandby() {
	cell, names := s.standby, keys(s.standby.SetAside)
	cell.LifeUnixMs, cell.SetAside, cell.SecretFrom = Name(s.lineage.Present), nil, 0
	cell.Grants = &pb.StandbyGrants{Number: cell.Grants.GetNumber()}
	for _, name := range names {
		s.collectDues(s.accounts[name])
	}
}

// openStandbyBook escrows one that the cell has sold. After a restore the deposit may be less than is set aside, so that is not asked.
// It lacks the prize only if the restore has lost a funding. The network's fund then advances the rest, if it can.
func (s *funds) openStandbyBook(incarnation []byte, sold *pb.Book) {
	a := s.accounts[sold.Account]
	if a == nil {
		return
	}
	s.lowerSetAside(a, sold.Prize)
	lacking := sold.Prize - min(sold.Prize, a.Deposit)
	if s.book(sold.Id) != nil || lacking > s.fund.Balance {
		return
	}
	s.addAdvance(a, lacking)
	b := &book{Book: &pb.Book{
		Id: sold.Id, Account: a.Name, Run: incarnation, Prize: sold.Prize, Draw: sold.Draw, Rerun: sold.Rerun,
		State: pb.Book_STATE_ESCROWED, Charge: pb.Book_CHARGE_OPEN, HandedOver: s.round,
	}}
	switch {
	case b.Draw > s.round+s.rules.BookRounds+roundsIn(s.rules, farthestDraw), b.Draw <= s.round && s.round-b.Draw >= uint64(len(s.seeds)/seedBytes):
		b.Draw = s.round + 1 // Its own seed is forgotten, or would never come. Its registered tickets have the same chances in another draw.
	case b.Draw <= s.round:
		b.Seed, b.AwaitsVoids = bytes.Clone(s.seed(b.Draw)), true
	}
	a.Deposit -= b.Prize
	s.openBook(a, b)
	if b.AwaitsVoids {
		s.refile(b, s.round+1)
	}
}

// closesAt returns the round from which a book's waits for its voids, its charge and its claim count.
func (b *book) closesAt() uint64 { return max(b.Draw, b.HandedOver) }

// StandbyHandedOver returns the number of the last entry of the cell's that the money group has.
func (m *Machine) StandbyHandedOver() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.funds.standby.GetHandedOver()
}

// HasBook reports whether the ledger remembers one.
func (m *Machine) HasBook(id []byte) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.funds.book(id) != nil
}

// CheckStandbyUse refuses a call to the cell that the money group could not apply.
func CheckStandbyUse(r *pb.UseStandbyRequest) error {
	if _, err := proof.KeyFrom(r.Run); err != nil || r.Sequence == 0 {
		return Refuse(Invalid, "the request needs its run's key, and a sequence from 1")
	}
	if len(r.Orders) > maxOrders {
		return errTooManyOrders(len(r.Orders))
	}
	for _, order := range r.Orders {
		if len(order.Id) != len(ticket.BookID{}) || order.Least == 0 || order.Least > order.Most || order.Draw == 0 {
			return Refuse(Invalid, "an order needs an id of %d bytes, a least from 1 to its most, and a draw", len(ticket.BookID{}))
		}
	}
	return checkStubsForm(r.Tickets)
}
