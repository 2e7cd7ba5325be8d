package money

import (
	"cmp"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// This file moves money into and out of accounts.

// bringIn counts new money, unless it is none or too much.
func (s *funds) bringIn(amounts ...uint64) error {
	total := s.funded
	for _, amount := range amounts {
		if amount > maxFunded-total {
			return Refuse(Full, "that would take all money in the ledger past its limit of %d", uint64(maxFunded))
		}
		total += amount
	}
	if total == s.funded {
		return Refuse(Invalid, "the amount to fund is 0")
	}
	s.funded = total
	return nil
}

func (s *funds) fundAccount(caller *moneyv1.Caller, r *pb.FundAccountRequest) (*pb.Account, error) {
	a := s.accounts[r.Account]
	return a.Account, s.transfer(caller, inward, a.scope(), r, func() error {
		if err := s.bringIn(r.Deposit, r.Reserve); err != nil {
			return err
		}
		a.Deposit += r.Deposit
		a.Reserve += r.Reserve
		a.Funded += r.Deposit + r.Reserve
		s.collectDues(a)
		s.countChange(inLogs4And5)
		s.feed.touch(a.Account)
		return nil
	})
}

func (s *funds) withdrawFunds(caller *moneyv1.Caller, r *pb.WithdrawFundsRequest) (*pb.Account, error) {
	a := s.accounts[r.Account]
	if err := s.checkNotCancelled(a.scope(), r.RequestId); err != nil {
		return nil, err
	}
	return a.Account, s.transfer(caller, outward, a.scope(), r, func() error {
		if r.Deposit > a.Deposit || r.Reserve > a.Reserve {
			return Refuse(Unmet, "account %q has a deposit of %d and a reserve of %d; the %d in escrow cannot be withdrawn",
				a.Name, a.Deposit, a.Reserve, a.Escrow)
		}
		if err := cmp.Or(s.checkWithdrawal(r.Deposit+r.Reserve, a.withdrawals), checkNotFrozen(a.scope(), a.Frozen)); err != nil {
			return err
		}
		if r.Deposit > s.spendable(a) {
			return ErrStandbyNotReleased
		}
		s.lockFunds(a, r.RequestId, r.Deposit, r.Reserve)
		s.countChange(inLogs4And5)
		return nil
	})
}

func (s *funds) lockFunds(a *account, id string, deposit, reserve uint64) {
	s.standbyReviews.add(a)
	a.Deposit -= deposit
	a.Reserve -= reserve
	a.Unlocking += deposit + reserve
	u := &moneyv1.Unlock{RequestId: id, Amount: deposit + reserve, Holder: &moneyv1.Unlock_Account{Account: a.Name}}
	if s.since(version.V8) {
		u.Reserve = reserve
	}
	s.lock(u)
	s.feed.touch(a.Account)
}
