package money

import (
	"cmp"
	"fmt"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// This is what a Redo of version 4 did. It serves only to replay a log that has one.

// had returns the serial of the last change of a life that came with the backup, or since.
func (s *state) had(restored int64) uint64 {
	for _, life := range append(slices.Clip(s.lineage.Earlier), s.lineage.Present) {
		if life.RestoredUnixMs == restored {
			return life.Changes
		}
	}
	return 0
}

// redo4 makes a change again, in its first caller's place.
func (s *state) redo4(c *pb.Change) (*pb.RedoResponse, error) {
	reply := &pb.RedoResponse{}
	if !s.lineage.WithdrawalsHeld {
		return nil, errNotHeld
	}
	if c.GetSerial() <= s.had(c.GetRestoredUnixMs()) {
		return reply, nil
	}
	s.redoing = true
	defer func() { s.redoing = false }()
	// Two callers may have used one id, but no two changes share a serial.
	id := fmt.Sprintf("%d/%d", c.RestoredUnixMs, c.Serial)
	caller := &moneyv1.Caller{Key: new(proof.Key)[:], Admin: true}
	cmd := &moneyv1.Command{Caller: caller}
	switch change := c.Change.(type) {
	case *pb.Change_CreateAccount:
		cmd.Change = &moneyv1.Command_CreateAccount{CreateAccount: change.CreateAccount}
	case *pb.Change_CreateOperator:
		cmd.Change = &moneyv1.Command_CreateOperator{CreateOperator: change.CreateOperator}
	case *pb.Change_FundAccount:
		cmd.Change = &moneyv1.Command_FundAccount{FundAccount: change.FundAccount}
	case *pb.Change_FundOperator:
		cmd.Change = &moneyv1.Command_FundOperator{FundOperator: change.FundOperator}
	case *pb.Change_Revoke:
		cmd.Change = &moneyv1.Command_Revoke{Revoke: change.Revoke}
	case *pb.Change_Overturn:
		cmd.Change = &moneyv1.Command_Overturn{Overturn: change.Overturn}
	case *pb.Change_UpdateAccount:
		change.UpdateAccount.RequestId = id
		cmd.Change = &moneyv1.Command_UpdateAccount{UpdateAccount: change.UpdateAccount}
	case *pb.Change_UpdateChannel:
		change.UpdateChannel.RequestId = id
		cmd.Change = &moneyv1.Command_UpdateChannel{UpdateChannel: change.UpdateChannel}
	case *pb.Change_WithdrawFunds:
		return reply, s.redo4WithdrawFunds(caller, change.WithdrawFunds)
	case *pb.Change_WithdrawEarnings:
		return reply, s.redo4WithdrawEarnings(caller, change.WithdrawEarnings)
	case *pb.Change_Payout_:
		return reply, s.redo4Payout(caller, id, change.Payout)
	default:
		return nil, Refuse(Invalid, "change %d is of no kind that this build knows", c.Serial)
	}
	if err := s.permit(cmd); err != nil {
		return nil, err
	}
	_, err := s.apply(cmd)
	return reply, err
}

// The winnings or refunds that a withdrawal took may be lost with the restore. Then it takes what there is.

func (s *state) redo4WithdrawFunds(caller *moneyv1.Caller, r *pb.WithdrawFundsRequest) error {
	a, err := s.catalog.accountFor(caller, r.Account, ownerOrAdmin)
	if err != nil {
		return err
	}
	return s.transfer(caller, outward, a.scope(), r, func() error {
		deposit, reserve := min(r.Deposit, a.Deposit), min(r.Reserve, a.Reserve)
		s.funds.lockFunds(a, "", deposit, reserve)
		return nil
	})
}

func (s *state) redo4WithdrawEarnings(caller *moneyv1.Caller, r *pb.WithdrawEarningsRequest) error {
	o, err := s.funds.operatorFor(caller, r.Operator, ownerOrAdmin)
	if err != nil {
		return err
	}
	return s.transfer(caller, outward, o.scope(), r, func() error {
		s.funds.lockEarnings(o, "", min(r.Amount, o.Balance))
		return nil
	})
}

// redo4Payout ends the wait of a holder's oldest withdrawal, since they unlock in order.
func (s *state) redo4Payout(caller *moneyv1.Caller, id string, p *pb.Change_Payout) error {
	record := accountScope + p.Account
	if p.Account == "" {
		record = operatorScope + p.Operator
	}
	return s.transfer(caller, outward, record, &pb.WithdrawEarningsRequest{RequestId: "payout " + id}, func() error {
		at := slices.IndexFunc(s.funds.unlocks, func(u *moneyv1.Unlock) bool {
			return u.GetWorker() == nil && u.GetAccount() == p.Account && u.GetOperator() == p.Operator
		})
		if at < 0 {
			return Refuse(Unknown, "%.80q has no withdrawal waiting; redo the withdrawal first", cmp.Or(p.Account, p.Operator))
		}
		s.funds.unlock(s.funds.unlocks[at])
		s.funds.unlocks = slices.Delete(s.funds.unlocks, at, at+1)
		return nil
	})
}
