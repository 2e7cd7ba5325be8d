package money

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A part of each deposit is set aside for each cell that has channels of the account, which sells books from it while the money group is away.
// That part stays in the deposit, and only the cell's own entries lower it: a sale, a release or a reset.
// This file applies those entries. See journal/decisions/payments/standby-money.md.

const (
	// The cell calls twice a second, so after cellSilence it may be out of reach.
	cellSilence = 3 * time.Second
	// farthestDraw is further ahead than a gateway can take the rounds to be, even after a restore has taken them back.
	farthestDraw = 24 * time.Hour
)

// ErrStandbyNotReleased refuses a withdrawal that needs what is set aside for the cell.
var ErrStandbyNotReleased = Refuse(Unmet, "up to half of the deposit is standby money, which a cell has not released; "+
	"withdraw less, or try again once `tombola status` shows every cell and ledger group with a leader")

// setAside returns the part of an account's deposit that only cells may spend.
func (s *funds) setAside(account string) (sum uint64) {
	for _, standby := range s.standbys {
		sum += standby.SetAside[account]
	}
	return sum
}

func (s *funds) allSetAside() map[string]uint64 {
	all := map[string]uint64{}
	for _, standby := range s.standbys {
		for account, amount := range standby.SetAside {
			all[account] += amount
		}
	}
	return all
}

// spendable returns the rest of the deposit.
func (s *funds) spendable(a *account) uint64 {
	return a.Deposit - min(s.setAside(a.Name), a.Deposit)
}

// standbyFenced is true from a restore until a cell has given up the allowances of the life before.
func (s *funds) standbyFenced(standby *moneyv1.Standby) bool {
	return standby != nil && (s.lineage.Resuming || standby.LifeUnixMs != Name(s.lineage.Present))
}

func (s *funds) silentSince(round uint64) bool {
	return s.round-round > max(supersededAfter, roundsIn(s.rules, cellSilence))
}

// cellIsBehind reports whether a cell may have books, tickets or voids that the money group lacks. It takes none before its first reset.
func (s *funds) cellIsBehind(cell uint32) bool {
	standby := s.standbys[cell]
	return standby.GetLifeUnixMs() != 0 && !s.membership.isEmptied(cell) && (standby.Backlog || s.silentSince(standby.Heard) || s.standbyFenced(standby))
}

func (s *funds) anyCellIsBehind() bool { return slices.ContainsFunc(keys(s.standbys), s.cellIsBehind) }

// sellerIsBehind is cellIsBehind for the one that sold a book. If the book's run is forgotten, that may be any.
func (s *funds) sellerIsBehind(b *book) bool {
	if !s.anyCellIsBehind() {
		return false
	}
	run := s.membership.findRun(b.Run)
	return run == nil || s.cellIsBehind(run.Start.Cell)
}

// noteCutOff returns, by cell, the last round in which all of it may have been at work out of reach.
// Its gateways are not absent then, or the workers that still reach the money group would leave them.
func (s *funds) noteCutOff() map[uint32]uint64 {
	heard := func(name string) bool {
		g := s.membership.gateways[name]
		return !s.silentSince(g.incarnation(g.Run).Heard)
	}
	rounds := map[uint32]uint64{}
	for cell, standby := range s.standbys {
		mayRide := s.silentSince(standby.Heard) && s.round-standby.Heard <= roundsIn(s.rules, deadlines.MoneyOutage)
		if mayRide && !slices.ContainsFunc(s.membership.presentIn(cell), heard) {
			standby.CutOff = s.round
		}
		rounds[cell] = standby.CutOff
	}
	return rounds
}

// fenceStandby comes with a restore, which may draw rounds long before their time. A gateway that has not heard of it
// may still issue tickets for those, and a worker that knew their seeds would take only winners.
func (s *funds) fenceStandby() {
	if l := s.lineage; s.since(version.V9) && (l.SecretFrom == 0 || !s.leasesMayPredateRestore()) {
		l.SecretFrom = s.round + 1
	}
	for cell, standby := range s.standbys {
		if !s.membership.isEmptied(cell) {
			standby.SecretFrom = cmp.Or(standby.SecretFrom, s.round+1)
		}
	}
}

// roundForWorkers returns the newest round whose seed they may know. It waits for no cell's word, since a backup may be older than a cell.
func (s *funds) roundForWorkers() uint64 {
	if s.lineage.SecretFrom > 0 && s.leasesMayPredateRestore() {
		return min(s.publicRound(), s.lineage.SecretFrom-1)
	}
	return s.publicRound()
}

// publicRound is the same for the cells that the backup knows. It is for gateways and staff, and for a backup of version 8.
func (s *funds) publicRound() uint64 {
	round := s.round
	if s.leasesMayPredateRestore() {
		for _, standby := range s.standbys {
			if standby.SecretFrom > 0 {
				round = min(round, standby.SecretFrom-1)
			}
		}
	}
	return round
}

func (s *state) exchangeStandby(x *moneyv1.StandbyExchange) *pb.ExchangeStandbyResponse {
	f, r := s.funds, x.GetRequest()
	standby := cmp.Or(f.standbys[x.Cell], &moneyv1.Standby{Cell: x.Cell})
	f.standbys[x.Cell], standby.Heard, standby.Backlog = standby, s.round, r.GetBacklog()
	if sawGrants(standby, r) {
		standby.Grants = &pb.StandbyGrants{Number: r.GrantsSeen}
	}
	for _, entry := range r.GetEntries() {
		// Numbers are skipped only if a restore has lost entries.
		if entry.Number > standby.HandedOver {
			standby.HandedOver = entry.Number
			f.takeStandbyEntry(standby, entry, x.Entropy)
		}
	}
	if s.mayGrant(standby, r) {
		f.grant(standby, x.Grants)
	}
	return f.standbyAnswer(standby)
}

// sawGrants reports whether a request acknowledges the grants that are on their way.
func sawGrants(standby *moneyv1.Standby, r *pb.ExchangeStandbyRequest) bool {
	grants := standby.GetGrants()
	return len(grants.GetAmounts()) > 0 && r.GetGrantsSeen() == grants.Number && r.GetLifeUnixMs() == standby.LifeUnixMs
}

func (s *state) mayGrant(standby *moneyv1.Standby, r *pb.ExchangeStandbyRequest) bool {
	return standby != nil && !s.funds.standbyFenced(standby) && !s.paused() && !s.membership.isLost(standby.Cell) &&
		(len(standby.Grants.GetAmounts()) == 0 || sawGrants(standby, r))
}

func (s *funds) standbyAnswer(standby *moneyv1.Standby) *pb.ExchangeStandbyResponse {
	answer := &pb.ExchangeStandbyResponse{LifeUnixMs: Name(s.lineage.Present), HandedOver: standby.GetHandedOver()}
	if !s.standbyFenced(standby) {
		answer.Grants = standby.GetGrants()
	}
	return answer
}

// grant leaves out what an account no longer has, since the leader made its plan a moment ago.
func (s *funds) grant(standby *moneyv1.Standby, planned []*pb.StandbyAmount) {
	grants := &pb.StandbyGrants{Number: standby.Grants.GetNumber() + 1}
	if standby.SetAside == nil {
		standby.SetAside = map[string]uint64{}
	}
	for _, g := range planned {
		if a := s.accounts[g.Account]; a != nil && a.Frozen == 0 && g.Amount > 0 && g.Amount <= s.spendable(a) {
			standby.SetAside[g.Account] += g.Amount
			s.standbyReviews.add(a)
			grants.Amounts = append(grants.Amounts, g)
		}
	}
	if len(grants.Amounts) > 0 {
		standby.Grants = grants
	}
}

func (s *funds) takeStandbyEntry(standby *moneyv1.Standby, entry *pb.StandbyEntry, entropy []byte) {
	if run := s.membership.findRun(entry.Run); run != nil {
		run.Heard = s.round
	}
	for _, sold := range entry.Books {
		s.openStandbyBook(standby, entry.Run, sold)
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
			s.lowerSetAside(standby, a, released.Amount)
			s.collectDues(a)
		}
	}
	if entry.ResetLifeUnixMs == Name(s.lineage.Present) {
		s.resetStandby(standby)
	}
}

// ownStubs drops those that a direct registration would be refused for. An entry cannot be refused, since it would hold up the rest.
func (s *funds) ownStubs(incarnation []byte, stubs []*pb.Stub) []*pb.Stub {
	return slices.DeleteFunc(stubs, func(stub *pb.Stub) bool { return s.isForeign(incarnation, stub) })
}

func (s *funds) lowerSetAside(standby *moneyv1.Standby, a *account, amount uint64) {
	s.standbyReviews.add(a)
	if standby.SetAside[a.Name] > amount {
		standby.SetAside[a.Name] -= amount
	} else {
		delete(standby.SetAside, a.Name)
	}
}

func (s *funds) resetStandby(cell *moneyv1.Standby) {
	names := keys(cell.SetAside)
	cell.LifeUnixMs, cell.SetAside, cell.SecretFrom = Name(s.lineage.Present), nil, 0
	cell.Grants = &pb.StandbyGrants{Number: cell.Grants.GetNumber()}
	for _, name := range names {
		s.collectDues(s.accounts[name])
	}
}

// openStandbyBook escrows one that the cell has sold. After a restore the deposit may be less than is set aside, so that is not asked.
// It lacks the prize only if the restore has lost a funding. The network's fund then advances the rest, if it can.
func (s *funds) openStandbyBook(standby *moneyv1.Standby, incarnation []byte, sold *pb.Book) {
	a := s.accounts[sold.Account]
	if a == nil {
		return
	}
	s.lowerSetAside(standby, a, sold.Prize)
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

// StandbyHandedOver returns the number of the last entry of a cell's that the money group has.
func (m *Machine) StandbyHandedOver(cell uint32) uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.funds.standbys[cell].GetHandedOver()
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
