package money

import (
	"bytes"
	"cmp"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

const (
	maxOperators  = 100_000
	operatorScope = "operator "
)

type operator struct {
	*pb.Operator
	suspectedUntil uint64
	// workers is in order of key, which a snapshot can restore.
	workers     []*worker
	withdrawals int
	days        []*pb.Day
	// unlogged has the days whose tallies have grown since the change log last had them.
	unlogged []uint32
}

func (o *operator) scope() string { return operatorScope + o.Name }

func (s *funds) createOperator(r *pb.CreateOperatorRequest) (*pb.Operator, error) {
	if err := cmp.Or(CheckName("operator", r.Name), s.checkNewKey("operator", r.Key)); err != nil {
		return nil, err
	}
	switch o := s.operators[r.Name]; {
	case o != nil && bytes.Equal(o.Key, r.Key):
		return o.Operator, nil
	case o != nil:
		return nil, Refuse(Taken, "operator %q exists, with another key; choose another name", r.Name)
	case len(s.operators) >= maxOperators:
		return nil, Refuse(Full, "the ledger has its limit of %d operators", maxOperators)
	}
	o := &pb.Operator{Name: r.Name, Key: r.Key}
	s.operators[o.Name] = &operator{Operator: o}
	s.countChange(inLogs4And5)
	return o, nil
}

func (s *funds) fundOperator(caller *moneyv1.Caller, r *pb.FundOperatorRequest) (*pb.Operator, error) {
	o := s.operators[r.Operator]
	return o.Operator, s.transfer(caller, inward, o.scope(), r, func() error {
		if err := s.bringIn(r.Amount); err != nil {
			return err
		}
		o.Balance += r.Amount
		o.Funded += r.Amount
		s.today(o).Funded += r.Amount
		s.countChange(inLogs4And5)
		return nil
	})
}

func (s *funds) withdrawEarnings(caller *moneyv1.Caller, r *pb.WithdrawEarningsRequest) (*pb.Operator, error) {
	o := s.operators[r.Operator]
	if err := s.checkNotCancelled(o.scope(), r.RequestId); err != nil {
		return nil, err
	}
	return o.Operator, s.transfer(caller, outward, o.scope(), r, func() error {
		if r.Amount > o.Balance {
			return Refuse(Unmet, "operator %q has a balance of %d; to withdraw a bond, retire its worker first", o.Name, o.Balance)
		}
		if err := cmp.Or(s.checkWithdrawal(r.Amount, o.withdrawals), checkNotFrozen(o.scope(), o.Frozen)); err != nil {
			return err
		}
		s.lockEarnings(o, r.RequestId, r.Amount)
		s.countChange(inLogs4And5)
		return nil
	})
}

func (s *funds) lockEarnings(o *operator, id string, amount uint64) {
	o.Balance -= amount
	o.Unlocking += amount
	s.today(o).Requested += amount
	s.lock(&moneyv1.Unlock{RequestId: id, Amount: amount, Holder: &moneyv1.Unlock_Operator{Operator: o.Name}})
}

func (s *funds) operatorFor(caller *moneyv1.Caller, name string, who access) (*operator, error) {
	o := s.operators[name]
	switch {
	case o == nil:
		return nil, Refuse(Unknown, "there is no operator %.80q", name)
	case !who.allows(caller, o.Key):
		return nil, Refuse(Denied, "this key is not operator %q's; use that operator's key", name)
	}
	return o, nil
}

func (s *funds) unlocking(o *operator) (all []*pb.Unlocking) {
	for _, u := range s.unlocks {
		if u.GetOperator() == o.Name {
			all = append(all, &pb.Unlocking{Round: u.Round, Amount: u.Amount, WithdrawalId: u.RequestId})
		} else if key := u.GetWorker(); key != nil {
			if w := s.workers[proof.Key(key)]; w.Operator == o.Name && w.Standing == pb.Worker_STANDING_RETIRED {
				all = append(all, &pb.Unlocking{Round: u.Round, Amount: w.Bond, Worker: key})
			}
		}
	}
	return all
}
