package money

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A restore may leave entries out: those past a hole in the archives, or of another branch. Staff can enter most of them again.
// The restore itself carries over those that they cannot enter, and those that shut somebody out.

// decisionOf returns nil unless a permitted command is a Decision. Its command is left empty.
func (s *state) decisionOf(cmd *moneyv1.Command) *moneyv1.Decision {
	switch {
	case cmd.GetConvict() != nil:
		return &moneyv1.Decision{}
	case cmd.Caller == nil, cmd.Caller.Gateway != "", cmd.GetRedeem() != nil, cmd.GetReleaseWithdrawals() != nil:
		return nil
	case cmd.GetApproveEngine() != nil && !cmd.Caller.Admin: // A referee asks at every start.
		return nil
	}
	if a := s.accountConcerned(cmd); a != nil {
		return &moneyv1.Decision{Owner: FirstOwner(a.Account), Nonce: a.Nonce}
	}
	if o := s.operatorConcerned(cmd); o != nil {
		return &moneyv1.Decision{Owner: o.Key}
	}
	return &moneyv1.Decision{}
}

// operatorConcerned returns the operator that a transfer names, or nil.
func (s *state) operatorConcerned(cmd *moneyv1.Command) *operator {
	return s.operators[cmp.Or(cmd.GetFundOperator().GetOperator(), cmd.GetWithdrawEarnings().GetOperator())]
}

// accountConcerned returns the account that a command names, or nil.
func (s *state) accountConcerned(cmd *moneyv1.Command) *account {
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_FundAccount:
		return s.accounts[c.FundAccount.Account]
	case *moneyv1.Command_SetRateCap:
		return s.accounts[c.SetRateCap.Account]
	case *moneyv1.Command_ReviewRefunds:
		return s.accounts[c.ReviewRefunds.Account]
	case *moneyv1.Command_CreateChannel:
		return s.accounts[c.CreateChannel.Account]
	case *moneyv1.Command_WithdrawFunds:
		return s.accounts[c.WithdrawFunds.Account]
	case *moneyv1.Command_UpdateAccount:
		return s.accounts[c.UpdateAccount.Account]
	case *moneyv1.Command_CreateSigningKey:
		return s.accounts[c.CreateSigningKey.Account]
	case *moneyv1.Command_RevokeSigningKey:
		return s.accounts[c.RevokeSigningKey.Account]
	case *moneyv1.Command_UpdateChannel:
		return s.accounts[s.channels[c.UpdateChannel.Name].GetAccount()]
	}
	return nil
}

// isSubjectOf tells the account that a decision was about from another of the same name.
func (a *account) isSubjectOf(d *moneyv1.Decision) bool {
	return a != nil && (bytes.Equal(FirstOwner(a.Account), d.Owner) || len(d.Nonce) > 0 && bytes.Equal(a.Nonce, d.Nonce))
}

// HasNamesake reports whether the account or operator that a decision names is somebody else's here.
func (m *Machine) HasNamesake(d *moneyv1.Decision) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	cmd := CommandOf(d)
	a, o := m.accountConcerned(cmd), m.operatorConcerned(cmd)
	return a != nil && !a.isSubjectOf(d) || o != nil && !bytes.Equal(o.Key, d.Owner)
}

// CommandOf decodes a decision's command.
func CommandOf(d *moneyv1.Decision) *moneyv1.Command {
	cmd := &moneyv1.Command{}
	if err := proto.Unmarshal(d.Command, cmd); err != nil {
		panic(err) // A machine has applied it.
	}
	return cmd
}

// Carried returns the part of a left-out decision that a restore carries over, or nil. whole says that it is all of it.
func Carried(d *moneyv1.Decision) (part *moneyv1.Decision, whole bool) {
	cmd := CommandOf(d)
	kept := &moneyv1.Command{Change: cmd.Change}
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_WithdrawFunds, *moneyv1.Command_WithdrawEarnings, *moneyv1.Command_Convict, *moneyv1.Command_Overturn,
		*moneyv1.Command_Revoke, *moneyv1.Command_RevokeSigningKey:
	case *moneyv1.Command_UpdateAccount:
		r := c.UpdateAccount
		if !r.GetSuspended() && len(r.NewOwner) == 0 {
			return nil, false
		}
		shutOut := &pb.UpdateAccountRequest{RequestId: r.RequestId, Account: r.Account, Suspended: r.Suspended, NewOwner: r.NewOwner, Reason: r.Reason}
		kept.Change = &moneyv1.Command_UpdateAccount{UpdateAccount: shutOut}
	case *moneyv1.Command_UpdateChannel:
		r := c.UpdateChannel
		if len(r.StreamKeyHash) == 0 && !r.GetSuspended() && !r.Delete && !r.Settings.GetPrivate() {
			return nil, false
		}
		shutOut := &pb.UpdateChannelRequest{RequestId: r.RequestId, Name: r.Name, StreamKeyHash: r.StreamKeyHash, Delete: r.Delete, End: r.End, AsTenant: r.AsTenant}
		if r.GetSuspended() {
			shutOut.Suspended = r.Suspended
		}
		if r.Settings.GetPrivate() {
			shutOut.Settings = &pb.ChannelSettings{Private: r.Settings.Private}
		}
		kept.Change = &moneyv1.Command_UpdateChannel{UpdateChannel: shutOut}
	default:
		return nil, false
	}
	whole = proto.Equal(kept, &moneyv1.Command{Change: cmd.Change})
	if cmd.GetUpdateAccount() != nil || cmd.GetUpdateChannel() != nil || cmd.GetRevokeSigningKey() != nil {
		kept.Caller = &moneyv1.Caller{Key: cmd.Caller.GetKey(), Admin: cmd.Caller.GetAdmin(), Tenant: cmd.Caller.GetTenant()}
	}
	if kept.GetUpdateChannel().GetSettings() != nil {
		kept.Caller.Admin, kept.Caller.Tenant = true, false // Only staff change settings while the ledger is paused.
	}
	return &moneyv1.Decision{Command: encode(kept), Owner: d.Owner, Nonce: d.Nonce}, whole
}

func (s *state) carryOver(decisions []*moneyv1.Decision) {
	known := map[string]bool{}
	s.recovery.Waiting = slices.DeleteFunc(append(s.recovery.Waiting, decisions...), func(d *moneyv1.Decision) bool {
		repeat := known[string(encode(d))]
		known[string(encode(d))] = true
		return repeat
	})
	s.retryCarried()
}

// retryCarried makes the waiting decisions that can now be made, and freezes the funds of each withdrawal that cannot.
func (s *state) retryCarried() {
	for _, d := range s.recovery.Waiting {
		if w := s.withdrawalOf(d); w != nil {
			*w.frozen = 0
		}
	}
	s.recovery.Waiting = slices.DeleteFunc(s.recovery.Waiting, s.tryCarried)
}

func (s *state) tryCarried(d *moneyv1.Decision) (done bool) {
	switch cmd := CommandOf(d); c := cmd.Change.(type) {
	case *moneyv1.Command_WithdrawFunds, *moneyv1.Command_WithdrawEarnings:
		w := s.withdrawalOf(d)
		return w != nil && s.takeCarried(w)
	case *moneyv1.Command_Convict:
		// A worker that is missing is banned by the very command that joins it again.
		if _, err := s.worker(c.Convict.Worker); err != nil {
			return false
		}
		_, _ = s.convict(c.Convict, true) // It is refused only if the ledger has it already.
	case *moneyv1.Command_Overturn:
		_, err := s.overturn(c.Overturn)
		refusal, refused := errors.AsType[*Refusal](err)
		return !refused || refusal.Reason != Unknown
	case *moneyv1.Command_Revoke:
		_, _ = s.revoke(c.Revoke) // It was accepted once, and no state refuses it.
	default:
		// A channel or an account that is missing has no key or access to take away.
		if s.accountConcerned(cmd).isSubjectOf(d) && s.permit(cmd) == nil {
			_, _ = s.apply(cmd)
		}
	}
	return true
}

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
	if r, a := cmd.GetWithdrawFunds(), s.accountConcerned(cmd); r != nil && a.isSubjectOf(d) {
		return &carriedWithdrawal{
			scope: a.scope(), request: r, id: &r.RequestId, frozen: &a.Frozen, amount: r.Deposit + r.Reserve,
			covered: r.Deposit <= a.Deposit && r.Reserve <= a.Reserve, lock: func() { s.lockFunds(a, r.RequestId, r.Deposit, r.Reserve) },
		}
	}
	r := cmd.GetWithdrawEarnings()
	if o := s.operators[r.GetOperator()]; o != nil && bytes.Equal(o.Key, d.Owner) {
		return &carriedWithdrawal{
			scope: o.scope(), request: r, id: &r.RequestId, frozen: &o.Frozen, amount: r.Amount,
			covered: r.Amount <= o.Balance, lock: func() { s.lockEarnings(o, r.RequestId, r.Amount) },
		}
	}
	return nil
}

// takeCarried takes a withdrawal whole, unless the ledger has it already.
func (s *state) takeCarried(w *carriedWithdrawal) (done bool) {
	mark := fingerprint(w.request)
	if earlier := withID(s.transfers[string(outward)+w.scope], mark); earlier != nil && !bytes.Equal(earlier, mark) {
		// Two branches gave one id to different withdrawals, and each may have been paid.
		*w.id = fmt.Sprintf("%.100s/%x", *w.id, mark[half:half+4])
	}
	err := s.transfer(nil, outward, w.scope, w.request, func() error {
		if !w.covered {
			return checkNotFrozen(w.scope, w.amount)
		}
		w.lock()
		return nil
	})
	if err != nil {
		*w.frozen = min(*w.frozen+w.amount, maxFunded)
	}
	return err == nil
}

func checkNotFrozen(scope string, frozen uint64) error {
	if frozen == 0 {
		return nil
	}
	return Refuse(Unmet, "%s is frozen until its funds cover the %d that it withdrew before the ledger was restored; "+
		"the restore has lost a funding or some prizes, so ask the network's staff to fund it", scope, frozen)
}

// Waiting returns the carried decisions that the ledger could not make yet.
func (m *Machine) Waiting() []*moneyv1.Decision {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Clone(m.recovery.Waiting)
}
