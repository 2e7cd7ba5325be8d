package money

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

// The fund pays refunds and advances only out of what it holds, so all that can be paid out has still been put in.

const (
	fundScope = "the fund"
	// maxFundAccounts bounds the accounts in one reply.
	maxFundAccounts = 1000
)

type fund struct {
	*pb.Fund
	// creditors holds the accounts whose approved refunds wait for money.
	creditors map[string]*account
}

// newFund has the limits that a log of version 6 begins with, so they cannot change without a new version.
func newFund() fund {
	limits := &pb.FundLimits{MaxRate: new(uint32(200)), SharePercent: new(uint32(10)), Allowance: new(uint64(1_000_000)), MaxAdvance: new(uint64(20_000))}
	return fund{Fund: &pb.Fund{Limits: limits}, creditors: map[string]*account{}}
}

func (s *funds) restoreFund(stored *pb.Fund, arrears []*moneyv1.UnpaidOrder) {
	s.fund.Fund = cmp.Or(stored, s.fund.Fund)
	for _, u := range arrears {
		a := s.accounts[u.Order.Account]
		a.unpaid = append(a.unpaid, u)
	}
	for name, a := range s.accounts {
		if a.Owed > a.Unapproved {
			s.fund.creditors[name] = a
		}
	}
}

// Fund returns the fund, and the accounts that are owed anything, or have an advance or arrears.
func (m *Machine) Fund() (*pb.GetFundResponse, error) {
	return read(m, func() (*pb.GetFundResponse, error) {
		var accounts []*pb.Account
		for _, a := range m.catalog.accounts {
			if a.Owed > 0 || a.Advanced > 0 || a.Arrears > 0 {
				accounts = append(accounts, a.Account)
			}
		}
		slices.SortFunc(accounts, func(a, b *pb.Account) int { return cmp.Or(cmp.Compare(b.Owed, a.Owed), cmp.Compare(a.Name, b.Name)) })
		return &pb.GetFundResponse{Fund: m.funds.fund.Fund, Accounts: accounts[:min(len(accounts), maxFundAccounts)]}, nil
	})
}

// FundTotals is cheap.
func (m *Machine) FundTotals() *pb.Fund {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return proto.CloneOf(m.funds.fund.Fund)
}

func (s *funds) updateFund(caller *moneyv1.Caller, r *pb.UpdateFundRequest) (*pb.Fund, error) {
	f := s.fund
	return f.Fund, s.transfer(caller, inward, fundScope, r, func() error {
		switch {
		case r.Add == 0 && r.Withdraw == 0 && proto.Size(r.Limits) == 0:
			return Refuse(Invalid, "the request changes nothing; give an amount above 0, or a limit")
		case r.Limits.GetSharePercent() > 100:
			return Refuse(Invalid, "share_percent is %d; it must be from 0 to 100", r.Limits.GetSharePercent())
		case max(r.Limits.GetAllowance(), r.Limits.GetMaxAdvance()) > maxFunded:
			return Refuse(Invalid, "allowance and max_advance must be at most %d", uint64(maxFunded))
		case r.Withdraw > f.Balance:
			return Refuse(Unmet, "the fund has %d, so %d cannot be withdrawn", f.Balance, r.Withdraw)
		case r.Withdraw > 0 && s.lineage.WithdrawalsHeld:
			return errHeld
		}
		if r.Add > 0 {
			if err := s.bringIn(r.Add); err != nil {
				return err
			}
		}
		f.Balance = f.Balance + r.Add - r.Withdraw
		f.Funded += r.Add
		f.Withdrawn += r.Withdraw
		proto.Merge(f.Limits, r.Limits)
		s.repayCreditors()
		return nil
	})
}

const reviewed direction = "review of "

// reviewOnce runs a review unless any admin has made it. Before version 7 its id was kept only among the caller's own.
func (s *funds) reviewOnce(caller *moneyv1.Caller, record string, r request, review func() error) error {
	return s.once(caller, record, r, func() error {
		switch _, made := s.makerOf(record, r); {
		case !s.since(version7):
			return review()
		case made:
			return nil
		}
		return s.transfer(caller, reviewed, record, r, review)
	})
}

func (s *funds) reviewRefunds(caller *moneyv1.Caller, r *pb.ReviewRefundsRequest) (*pb.Account, error) {
	a := s.accounts[r.Account]
	return a.Account, s.reviewOnce(caller, a.scope(), r, func() error {
		// What is approved beyond the account's refunds is advanced for its arrears.
		approved := min(r.Approve, a.Unapproved-min(r.Deny, a.Unapproved))
		advance := r.Approve - approved
		switch {
		case r.Approve == 0 && r.Deny == 0 && r.Trusted == nil:
			return Refuse(Invalid, "the request changes nothing; give an amount to approve or deny, or say whether the account is trusted")
		case r.Deny > a.Unapproved || advance > 0 && a.Arrears == 0:
			return Refuse(Unmet, "only %d of what account %q is owed waits for approval", a.Unapproved, a.Name)
		case advance > a.Arrears:
			return Refuse(Unmet, "account %q has only %d of refunds and %d of arrears to approve", a.Name, a.Unapproved, a.Arrears)
		case advance > 0 && r.Approve > s.fund.Balance:
			return Refuse(Unmet, "the fund has only %d, and arrears are advanced at once; add to it first", s.fund.Balance)
		}
		if r.Trusted != nil {
			a.Trusted = *r.Trusted
		}
		a.Unapproved -= approved + r.Deny
		s.fund.Unapproved -= approved + r.Deny
		a.Owed -= r.Deny
		s.fund.Owed -= r.Deny
		a.Denied += r.Deny
		s.fund.Denied += r.Deny
		a.denyReserveFirst(r.Deny)
		s.repay(a)
		s.advanceForArrears(a, advance)
		return nil
	})
}

// denyReserveFirst follows a denial. Staff name an amount and no prize, and the deposit's refunds are of more use to the account.
func (a *account) denyReserveFirst(denied uint64) {
	denied = min(denied, a.UnapprovedToReserve)
	a.UnapprovedToReserve -= denied
	a.OwedToReserve = min(a.OwedToReserve-denied, a.Owed)
}

// approvedPart returns how much of a prize may be refunded without asking staff, and counts that against the account's limit.
func (s *funds) approvedPart(a *account, b *book, w *worker) uint64 {
	if a.Trusted {
		return b.Prize
	}
	if b.Charge == pb.Book_CHARGE_FLAGGED {
		return 0
	}
	limits, part := s.fund.Limits, b.Prize
	if rate, most := s.highestRate(w), uint64(limits.GetMaxRate()); rate > most {
		part = scale(part, most, rate)
	}
	charged := a.Paid - a.Repaid - a.Owed - a.Denied - a.awaitingCharge
	allowed := limits.GetAllowance() + scale(charged, uint64(limits.GetSharePercent()), 100)
	part = min(part, allowed-min(allowed, a.ApprovedByLimits))
	a.ApprovedByLimits += part
	return part
}

// highestRate goes by the bond too. That never shrinks with the rate, so a worker cannot hide what it asked by asking less since.
func (s *funds) highestRate(w *worker) uint64 {
	return max(uint64(w.Rate), w.Bond/Bond(s.rules, ticket.Rate(1)))
}

// owe adds a book's prize to what its account is owed, and repays what it can.
func (s *funds) owe(a *account, b *book, approved uint64) {
	a.Owed += b.Prize
	s.fund.Owed += b.Prize
	a.Unapproved += b.Prize - approved
	s.fund.Unapproved += b.Prize - approved
	if a.OwedToReserve += b.reservePart(); s.since(version7) {
		a.UnapprovedToReserve += min(b.reservePart(), b.Prize-approved)
	}
	s.repay(a)
}

// takeBondShare gives the fund its share of a forfeited bond, for prizes that an account paid first.
// As far as staff have denied that account's refunds, or have yet to approve them, the fund bore nothing, and passes the share on.
func (s *funds) takeBondShare(paidBy string, share uint64) {
	s.fund.Balance += share
	s.fund.Forfeits += share
	a := s.accounts[paidBy]
	if a == nil {
		return // A conviction before version 7 names none.
	}
	denied := min(share, a.Denied)
	a.Denied -= denied
	s.fund.Denied -= denied
	a.Owed += denied
	s.fund.Owed += denied
	unapproved := min(share-denied, a.Unapproved)
	a.Unapproved -= unapproved
	s.fund.Unapproved -= unapproved
	s.repay(a)
}

func (s *funds) repayCreditors() {
	if s.fund.Balance == 0 {
		return
	}
	for _, name := range keys(s.fund.creditors) {
		if s.fund.Balance > 0 {
			s.repay(s.fund.creditors[name])
		}
	}
}

// repay pays as much of an account's approved refunds as the fund has.
func (s *funds) repay(a *account) {
	amount := min(a.Owed-a.Unapproved, s.fund.Balance)
	a.UnapprovedToReserve = min(a.UnapprovedToReserve, a.Unapproved) // An approval takes the deposit's refunds first.
	toReserve := min(amount, a.OwedToReserve-a.UnapprovedToReserve)
	s.fund.Balance -= amount
	s.fund.Repaid += amount
	s.fund.Owed -= amount
	a.Repaid += amount
	a.Owed -= amount
	a.OwedToReserve -= toReserve
	a.Reserve += toReserve
	a.Deposit += amount - toReserve
	s.collectDues(a)
	if a.Owed > a.Unapproved {
		s.fund.creditors[a.Name] = a
	} else {
		delete(s.fund.creditors, a.Name)
	}
	s.feed.touch(a.Account)
}
