package money

import (
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// cancelled keeps the ids of a record's withdrawals that staff have cancelled.
const cancelled direction = "cancelled withdrawal from "

// withdrawer returns the scope of the account or the operator that a request names.
func (s *state) withdrawer(caller *moneyv1.Caller, account, operator string) (scope string, err error) {
	switch {
	case (account == "") == (operator == ""):
		return "", Refuse(Invalid, "name either an account or an operator")
	case account != "":
		_, err = s.catalog.accountFor(caller, account, ownerOrAdmin)
		return accountScope + account, err
	}
	_, err = s.funds.operatorFor(caller, operator, ownerOrAdmin)
	return operatorScope + operator, err
}

// isWithdrawalBy is false for every bond, as long as one of the names is given.
func isWithdrawalBy(u *moneyv1.Unlock, account, operator string) bool {
	return u.GetAccount() == account && u.GetOperator() == operator
}

// Withdrawals returns those of an account or an operator that are waiting out the unlock period.
func (m *Machine) Withdrawals(caller *moneyv1.Caller, r *pb.ListWithdrawalsRequest) (*pb.ListWithdrawalsResponse, error) {
	return read(m, func() (*pb.ListWithdrawalsResponse, error) {
		if _, err := m.withdrawer(caller, r.Account, r.Operator); err != nil {
			return nil, err
		}
		reply := &pb.ListWithdrawalsResponse{}
		for _, u := range m.funds.unlocks {
			if isWithdrawalBy(u, r.Account, r.Operator) {
				reply.Withdrawals = append(reply.Withdrawals, &pb.ListWithdrawalsResponse_Withdrawal{RequestId: u.RequestId, Amount: u.Amount, MayBePaid: m.mayBePaid(u)})
			}
		}
		return reply, nil
	})
}

// mayBePaid reports whether a withdrawal may have unlocked in entries that a restore lacks.
// No date can rule that out: the archives may be stale, and a clock wrong.
func (s *state) mayBePaid(u *moneyv1.Unlock) bool {
	return u.Carried || s.predatesRestore(u.Round-s.rules.UnlockRounds)
}

// CheckUnpaid refuses to cancel a withdrawal that may have been paid, unless the caller says that it was not.
// The leader asks this, and Apply does not, so that it holds before an upgrade is finalized.
func (m *Machine) CheckUnpaid(caller *moneyv1.Caller, r *pb.CancelWithdrawalRequest) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	scope, u, err := m.withdrawalToCancel(caller, r)
	if u != nil && m.mayBePaid(u) && !r.NotPaid {
		return Refuse(Unmet, "withdrawal %q of %s is from before the ledger was restored, so it may have been paid; "+
			"if your own records show that it was not, cancel it with `cancel-withdrawals --id ID --not-paid`", u.RequestId, scope)
	}
	return err
}

// withdrawalToCancel returns neither a withdrawal nor an error if it is cancelled already.
func (s *state) withdrawalToCancel(caller *moneyv1.Caller, r *pb.CancelWithdrawalRequest) (scope string, _ *moneyv1.Unlock, err error) {
	if scope, err = s.withdrawer(caller, r.Account, r.Operator); err != nil {
		return "", nil, err
	}
	for _, u := range s.funds.unlocks {
		if isWithdrawalBy(u, r.Account, r.Operator) && u.RequestId == r.WithdrawalId {
			return scope, u, nil
		}
	}
	if s.checkNotCancelled(scope, r.WithdrawalId) == nil {
		err = Refuse(Unknown, "%s has no withdrawal %.130q that is unlocking; one that has unlocked cannot be cancelled", scope, r.WithdrawalId)
	}
	return scope, nil, err
}

// cancelWithdrawal names one withdrawal, so that neither a late copy nor a restore can apply it to another.
func (s *state) cancelWithdrawal(caller *moneyv1.Caller, r *pb.CancelWithdrawalRequest) (*pb.CancelWithdrawalResponse, error) {
	scope, u, err := s.withdrawalToCancel(caller, r)
	if err != nil {
		return nil, err
	}
	if u != nil {
		s.funds.returnWithdrawal(u)
		s.funds.unlocks = slices.DeleteFunc(s.funds.unlocks, func(other *moneyv1.Unlock) bool { return other == u })
		s.transfers[string(cancelled)+scope] = append(s.transfers[string(cancelled)+scope], markOfID(r.WithdrawalId)...)
	}
	return &pb.CancelWithdrawalResponse{}, nil
}

// returnWithdrawal puts all of an account's withdrawal from before version 8 in its deposit.
func (s *funds) returnWithdrawal(u *moneyv1.Unlock) {
	if o := s.operators[u.GetOperator()]; o != nil {
		o.withdrawals--
		o.Unlocking -= u.Amount
		o.Balance += u.Amount
		return
	}
	a := s.accounts[u.GetAccount()]
	a.withdrawals--
	a.Unlocking -= u.Amount
	a.Deposit += u.Amount - u.Reserve
	a.Reserve += u.Reserve
	s.collectDues(a)
	s.feed.touch(a.Account)
}

func markOfID(id string) []byte { return fingerprint(&pb.WithdrawFundsRequest{RequestId: id}) }

// checkNotCancelled keeps the repeat of a cancelled withdrawal from being answered as if it were on its way.
func (s *common) checkNotCancelled(scope, id string) error {
	if withID(s.transfers[string(cancelled)+scope], markOfID(id)) != nil {
		return Refuse(Taken, "staff have cancelled withdrawal %q, and its money is back; to withdraw it, choose a new id", id)
	}
	return nil
}
