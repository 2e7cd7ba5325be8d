package money

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// A carriedWithdrawal is one from an account or from an operator.
type carriedWithdrawal struct {
	scope   string
	request request
	// id and frozen point into the request and the record.
	id      *string
	frozen  *uint64
	amount  uint64
	covered bool
	lock    func()
}

// withdrawalOf returns nil unless a decision is a withdrawal whose account or operator the ledger has.
func (s *state) withdrawalOf(d *moneyv1.Decision) *carriedWithdrawal {
	cmd := CommandOf(d)
	if s.ownerPresence(d, cmd) != Present {
		return nil
	}
	if r := cmd.GetWithdrawFunds(); r != nil {
		a := s.catalog.accounts[r.Account]
		s.standbyReviews.add(a)
		return &carriedWithdrawal{
			scope: a.scope(), request: r, id: &r.RequestId, frozen: &a.Frozen, amount: r.Deposit + r.Reserve,
			covered: r.Deposit <= a.Deposit && r.Reserve <= a.Reserve, lock: func() { s.funds.lockFunds(a, r.RequestId, r.Deposit, r.Reserve) },
		}
	}
	if r := cmd.GetWithdrawEarnings(); r != nil {
		o := s.funds.operators[r.Operator]
		return &carriedWithdrawal{
			scope: o.scope(), request: r, id: &r.RequestId, frozen: &o.Frozen, amount: r.Amount,
			covered: r.Amount <= o.Balance, lock: func() { s.funds.lockEarnings(o, r.RequestId, r.Amount) },
		}
	}
	return nil
}

// withOwnID renames a withdrawal whose id another branch gave to a different transfer, since each may have been paid.
// It reports whether the ledger has the withdrawal already.
func withOwnID(seen []byte, r request, id *string) (known bool) {
	if mark := fingerprint(r); withID(seen, mark) != nil && !bytes.Equal(withID(seen, mark), mark) {
		*id = fmt.Sprintf("%.100s/%x", *id, mark[half:half+4])
	}
	return withID(seen, fingerprint(r)) != nil
}

// carryWithdrawal takes one whole, or freezes the funds that do not cover it.
func (s *state) carryWithdrawal(w *carriedWithdrawal) CarryResult {
	if w == nil {
		return Waits
	}
	withOwnID(s.transfers[string(outward)+w.scope], w.request, w.id)
	err := s.transfer(nil, outward, w.scope, w.request, func() error {
		if !w.covered {
			return checkNotFrozen(w.scope, w.amount)
		}
		w.lock()
		s.funds.unlocks[len(s.funds.unlocks)-1].Carried = s.since(version.V9) // It may have waited for its funds until long after the restore.
		return nil
	})
	if err != nil {
		*w.frozen = min(*w.frozen+w.amount, maxFunded)
		return Waits
	}
	return Carried
}

// noteFundWithdrawal remembers the id of one that is about to be carried over, and reports whether it is new.
func (s *state) noteFundWithdrawal(r *pb.UpdateFundRequest) bool {
	const scope = string(inward) + fundScope
	if known := withOwnID(s.transfers[scope], r, &r.RequestId); known {
		return false
	}
	s.transfers[scope] = append(s.transfers[scope], fingerprint(r)...)
	// The rest of the request cannot be entered under that id again. It is refused if there is none.
	_, _ = s.funds.updateFund(restorer, &pb.UpdateFundRequest{RequestId: hex.EncodeToString(fingerprint(r)), Add: r.Add, Limits: r.Limits})
	return true
}

// carryFundWithdrawal takes as much as the fund has. The decision is left as a withdrawal of the rest.
func (s *state) carryFundWithdrawal(d *moneyv1.Decision) CarryResult {
	r := CommandOf(d).GetUpdateFund()
	taken := min(r.Withdraw, s.funds.fund.Balance)
	s.funds.fund.Balance -= taken
	s.funds.fund.Withdrawn += taken
	if taken == r.Withdraw {
		return Carried
	}
	rest := &pb.UpdateFundRequest{RequestId: fmt.Sprintf("%.120s/rest", strings.TrimSuffix(r.RequestId, "/rest")), Withdraw: r.Withdraw - taken}
	d.Command = encode(&moneyv1.Command{Change: &moneyv1.Command_UpdateFund{UpdateFund: rest}})
	return Waits
}

func checkNotFrozen(scope string, frozen uint64) error {
	if frozen == 0 {
		return nil
	}
	return Refuse(Unmet, "%s is frozen until its funds cover the %d that it withdrew before the ledger was restored; "+
		"the restore has lost a funding or some prizes, so ask the network's staff to fund it", scope, frozen)
}
