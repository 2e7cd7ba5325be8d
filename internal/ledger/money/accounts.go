package money

import (
	"bytes"
	"cmp"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
)

const (
	maxAccounts = 1_000_000
	// maxFunded bounds all money ever brought in, and so every balance. Lifetime totals also
	// count refunds, but no more is refunded than is burnt. So no sum of money can overflow.
	maxFunded = 1 << 62
	// maxWithdrawals is how many can wait at once, for one account or operator.
	maxWithdrawals = 64
	maxNonce       = 32
	accountScope   = "account "
)

type account struct {
	*pb.Account
	// deleted has those of the channels that are, in the order of their last changes.
	channels, deleted []*pb.Channel
	withdrawals       int
	// awaitingCharge is the part of Paid that is neither charged nor refunded yet.
	awaitingCharge uint64
	// unpaid holds the orders that make up Arrears, oldest first.
	unpaid []*moneyv1.UnpaidOrder
}

func (a *account) scope() string { return accountScope + a.Name }

func (s *state) createAccount(r *pb.CreateAccountRequest) (*pb.Account, error) {
	if err := cmp.Or(CheckName("account", r.Name), s.checkNewKey("owner", r.Owner)); err != nil {
		return nil, err
	}
	switch a := s.accounts[r.Name]; {
	case len(r.Nonce) > maxNonce:
		return nil, Refuse(Invalid, "the nonce has %d bytes; the most is %d", len(r.Nonce), maxNonce)
	case a != nil && a.Deleted && s.upgraded:
		// Its tokens, totals and channels' usage would all pass to whoever had the name next.
		return nil, Refuse(Taken, "account %q was deleted, and a name is never used again; choose another", r.Name)
	case a != nil && len(r.Nonce) > 0 && !bytes.Equal(a.Nonce, r.Nonce):
		return nil, Refuse(Taken, "account %q exists; choose another name", r.Name)
	case a != nil && bytes.Equal(a.Owner, r.Owner):
		if a.Deleted {
			a.Deleted, a.RateCap = false, cmp.Or(r.RateCap, uint32(ticket.DefaultRateCap))
			s.feed.touch(a.Account)
		}
		return a.Account, nil
	case a != nil:
		return nil, Refuse(Taken, "account %q exists, with another owner; choose another name", r.Name)
	case len(s.accounts) >= maxAccounts:
		return nil, Refuse(Full, "the ledger has its limit of %d accounts", maxAccounts)
	}
	a := &pb.Account{Name: r.Name, Owner: r.Owner, Nonce: r.Nonce, RateCap: cmp.Or(r.RateCap, uint32(ticket.DefaultRateCap))}
	s.accounts[a.Name] = &account{Account: a}
	s.feed.touch(a)
	s.countChange(inLogs4And5)
	return a, nil
}

// bringIn counts new money, unless it is none or too much.
func (s *state) bringIn(amounts ...uint64) error {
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

func (s *state) fundAccount(caller *moneyv1.Caller, r *pb.FundAccountRequest) (*pb.Account, error) {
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

func (s *state) setRateCap(caller *moneyv1.Caller, r *pb.SetRateCapRequest) (*pb.Account, error) {
	a := s.accounts[r.Account]
	return a.Account, s.once(caller, a.scope(), r, func() error {
		a.RateCap = cmp.Or(r.RateCap, uint32(ticket.DefaultRateCap))
		s.feed.touch(a.Account)
		return nil
	})
}

func (s *state) updateAccount(caller *moneyv1.Caller, r *pb.UpdateAccountRequest) (*pb.Account, error) {
	a := s.accounts[r.Account]
	return a.Account, s.once(caller, a.scope(), r, func() error {
		if len(r.NewOwner) > 0 {
			return s.changeOwner(caller, a, r)
		}
		if r.Delete && slices.ContainsFunc(a.channels, func(c *pb.Channel) bool { return !c.Deleted }) {
			return Refuse(Unmet, "account %q still has channels; delete them first", a.Name)
		}
		if left := a.Deposit + a.Reserve + a.Escrow; r.Delete && left > 0 {
			return Refuse(Unmet, "account %q still has %d, of which %d is in escrow; withdraw it all first", a.Name, left, a.Escrow)
		}
		if r.Delete && !a.Deleted && a.Arrears > 0 {
			return Refuse(Unmet, "account %q still owes its workers %d; fund it, or pay that with `tombola fund approve`, first", a.Name, a.Arrears)
		}
		if a.Deleted = a.Deleted || r.Delete; r.Suspended != nil {
			a.Suspended = *r.Suspended
		}
		if r.GetSuspended() && s.upgraded {
			a.Ends++
		}
		if r.Limits != nil {
			a.Limits = cmp.Or(a.Limits, &pb.Limits{})
			setLimits(a.Limits, r.Limits, nil)
		}
		if r.Limits != nil && s.since(version7) {
			a.OwnLimits = cmp.Or(a.OwnLimits, &pb.Limits{})
			setLimits(a.OwnLimits, r.Limits, nil)
		}
		s.orderChannels(a)
		s.countChange(inLogs4)
		s.feed.touch(a.Account)
		return nil
	})
}

func (s *state) withdrawFunds(caller *moneyv1.Caller, r *pb.WithdrawFundsRequest) (*pb.Account, error) {
	a := s.accounts[r.Account]
	return a.Account, s.transfer(caller, outward, a.scope(), r, func() error {
		if r.Deposit > a.Deposit || r.Reserve > a.Reserve {
			return Refuse(Unmet, "account %q has a deposit of %d and a reserve of %d; the %d in escrow cannot be withdrawn",
				a.Name, a.Deposit, a.Reserve, a.Escrow)
		}
		if err := cmp.Or(s.checkWithdrawal(r.Deposit+r.Reserve, a.withdrawals), checkNotFrozen(a.scope(), a.Frozen)); err != nil {
			return err
		}
		s.lockFunds(a, r.RequestId, r.Deposit, r.Reserve)
		s.countChange(inLogs4And5)
		return nil
	})
}

func (s *state) lockFunds(a *account, id string, deposit, reserve uint64) {
	a.Deposit -= deposit
	a.Reserve -= reserve
	a.Unlocking += deposit + reserve
	s.lock(&moneyv1.Unlock{RequestId: id, Amount: deposit + reserve, Holder: &moneyv1.Unlock_Account{Account: a.Name}})
	s.feed.touch(a.Account)
}
