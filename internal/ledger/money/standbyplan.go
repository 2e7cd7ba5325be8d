package money

import (
	"cmp"
	"math/bits"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// This file decides how much of each deposit is set aside for each cell.

const (
	// standbyPerChannel, times an account's rate cap, pays for 330 s of 2160p60 with every job checked.
	standbyPerChannel = 10_000
	// An account with less than leastStandbyDeposit times its rate cap has nothing set aside, so that it can spend its last coin.
	// At the default cap that is under three minutes of 720p30.
	leastStandbyDeposit = 200
	// maxStandbyChanges bounds the grants, and the limits, of one exchange.
	maxStandbyChanges = 5000
)

// standbyWanted returns how much a cell should have of an account's deposit, once a withdrawal has left it:
// its channels' share of a half, or what they can spend.
func (a *account) standbyWanted(cell uint32, withdrawal uint64) uint64 {
	deposit, rate, channels := a.Deposit-min(withdrawal, a.Deposit), uint64(a.RateCap), uint64(a.channelsIn(cell))
	if deposit < leastStandbyDeposit*rate || a.Frozen > 0 || channels == 0 {
		return 0
	}
	high, low := bits.Mul64(deposit/2, channels)
	share, _ := bits.Div64(high, low, uint64(len(a.channels)-len(a.deleted)))
	return min(share, channels*standbyPerChannel*rate)
}

// A standby may be a third above what is wanted, or a quarter below, so that an account that spends does not change it all the time.
func tooMuchStandby(setAside, wanted uint64) bool   { return setAside > wanted+wanted/3 }
func tooLittleStandby(setAside, wanted uint64) bool { return setAside < wanted-wanted/4 }

// awaitsRelease reports whether a cell is about to give back some of an account's deposit.
func (s *funds) awaitsRelease(a *account) bool {
	return slices.ContainsFunc(keys(s.standbys), func(cell uint32) bool {
		return !s.cellIsBehind(cell) && tooMuchStandby(s.standbys[cell].SetAside[a.Name], a.standbyWanted(cell, 0))
	})
}

// StandbyBlocks reports whether a withdrawal from an account's deposit must wait for the cell to release some of it.
func (m *Machine) StandbyBlocks(name string, withdrawal uint64) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	a := m.funds.accounts[name]
	return a != nil && withdrawal <= a.Deposit && withdrawal > m.funds.spendable(a)
}

// A StandbyPlan is the leader's part of an exchange with the cell.
type StandbyPlan struct {
	// Exchange is the command to commit, but for its entropy. It is nil if that would change nothing, and Answer is then the reply.
	Exchange *moneyv1.StandbyExchange
	Answer   *pb.ExchangeStandbyResponse
	// Limits go in the reply in either case.
	Limits []*pb.StandbyAmount
}

// PlanStandby answers a cell's request, from which it drops the stubs that can never win.
// The withdrawals, by account, are those that StandbyBlocks.
func (m *Machine) PlanStandby(cell uint32, r *pb.ExchangeStandbyRequest, withdrawals map[string]uint64) (plan StandbyPlan, err error) {
	for _, entry := range r.Entries {
		if entry.Tickets != nil {
			m.DropLosers(entry.Tickets)
		}
	}
	plan.Answer, err = read(m, func() (*pb.ExchangeStandbyResponse, error) {
		f, standby := m.funds, m.funds.standbys[cell]
		var grants []*pb.StandbyAmount
		if grants, plan.Limits = f.standbyChanges(cell, withdrawals); !m.mayGrant(standby, r) {
			grants = nil
		}
		if standby == nil || standby.Heard != m.round || standby.Backlog != r.Backlog || len(r.Entries)+len(grants) > 0 || sawGrants(standby, r) {
			plan.Exchange = &moneyv1.StandbyExchange{Cell: cell, Request: r, Grants: grants}
		}
		return f.standbyAnswer(standby), nil
	})
	return plan, err
}

func (s *funds) standbyChanges(cell uint32, withdrawals map[string]uint64) (grants, limits []*pb.StandbyAmount) {
	for name := range withdrawals {
		if a := s.accounts[name]; a != nil {
			s.standbyReviews.add(a)
		}
	}
	s.standbyReviews.review(cell, s.accounts, func(a *account) bool {
		withdrawal, withdraws := withdrawals[a.Name]
		switch setAside, wanted := s.standbys[cell].GetSetAside()[a.Name], a.standbyWanted(cell, withdrawal); {
		case tooMuchStandby(setAside, wanted):
			limits = append(limits, &pb.StandbyAmount{Account: a.Name, Amount: wanted})
			return true
		case tooLittleStandby(setAside, wanted):
			// A silent cell keeps its part, though the channels have left it. The money group must still have some to sell.
			most := a.Deposit - a.Deposit/3
			if amount := min(wanted-setAside, most-min(most, s.setAside(a.Name))); amount > 0 {
				grants = append(grants, &pb.StandbyAmount{Account: a.Name, Amount: amount})
				return true
			}
		}
		return withdraws // The withdrawal may be given up.
	})
	return firstByAccount(grants), firstByAccount(limits)
}

func firstByAccount(amounts []*pb.StandbyAmount) []*pb.StandbyAmount {
	slices.SortFunc(amounts, func(a, b *pb.StandbyAmount) int { return cmp.Compare(a.Account, b.Account) })
	return amounts[:min(len(amounts), maxStandbyChanges)]
}
