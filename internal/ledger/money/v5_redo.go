package money

import (
	"bytes"
	"cmp"
	"errors"
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// MaxRedone bounds the changes in one RedoRequest.
const MaxRedone = 200

// redoer stands in for whoever first asked for a change.
var redoer = &moneyv1.Caller{Key: new(proof.Key)[:], Admin: true}

// redo makes each change that the ledger does not have. A change says what happened, and not what was asked for,
// so the rules that allowed it are not asked again.
func (s *state) redo(r *pb.RedoRequest) (*pb.RedoResponse, error) {
	l := s.lineage
	switch {
	case !s.since(version5):
		return s.redo4(r.Change)
	case !l.WithdrawalsHeld:
		return nil, errNotHeld
	case r.Change != nil:
		return nil, Refuse(Invalid, "this is an earlier release's redo; run it with the program that the ledger nodes run")
	case len(r.Changes) > MaxRedone:
		return nil, Refuse(Invalid, "the request has %d changes; send at most %d at a time", len(r.Changes), MaxRedone)
	}
	reply := &pb.RedoResponse{ClosedBeforeUnixMs: l.ClosedBeforeUnixMs, Debts: map[string]uint64{}}
	for i, c := range r.Changes {
		if err := s.redoOnce(c); err != nil {
			reply.Refusals = append(reply.Refusals, &pb.RedoResponse_Refusal{Index: uint32(i), Cause: err.Error()})
		}
	}
	l.Redone = r.Last
	s.funds.collectDebts()
	for scope, debt := range s.funds.debtors {
		reply.Debts[scope] = *debt
	}
	reply.Lives, reply.LastChanges, reply.Release = s.lives(), l.LastChanges, l.Release
	return reply, nil
}

func (s *state) redoOnce(c *pb.Change) error {
	const latestName = 1 << 53
	l, name := s.lineage, LifeOf(c)
	life := s.life(name)
	switch {
	case Has(life, c.Serial):
		return nil
	case s.placeOf(c) < l.ClosedBeforeUnixMs:
		return Refuse(Unmet, "it came before an earlier `tombola ledger release`")
	case life == l.Present || name > latestName:
		return Refuse(Invalid, "no earlier life of this ledger can have made it")
	}
	s.outlive(name)
	now := s.now
	if then, err := time.Parse(time.RFC3339, c.Time); err == nil {
		s.now = then.UnixMilli()
	}
	s.redoing = true
	err := s.redoChange(c)
	if s.now, s.redoing = now, false; err != nil && !errors.Is(err, errPaidTwice) {
		return err
	}
	if life == nil {
		life = &pb.Life{RestoredUnixMs: c.RestoredUnixMs, BeganUnixMs: c.LifeUnixMs}
		l.Earlier = append(l.Earlier, life)
	}
	gain(life, c.Serial)
	return err
}

// redoChange changes nothing if it fails.
func (s *state) redoChange(c *pb.Change) (err error) {
	switch change := c.Change.(type) {
	case *pb.Change_Follows:
		if IsRelease(c) && Order(c, s.lineage.Release) > 0 {
			s.lineage.Release = c
		}
	case *pb.Change_CreateAccount:
		if r, a := change.CreateAccount, s.catalog.accounts[change.CreateAccount.Name]; a == nil || !bytes.Equal(a.Owner, r.Owner) {
			_, err = s.catalog.createAccount(r)
		}
	case *pb.Change_CreateOperator:
		_, err = s.funds.createOperator(change.CreateOperator)
	case *pb.Change_FundAccount:
		if _, err = s.catalog.accountFor(redoer, change.FundAccount.Account, ownerOrAdmin); err == nil {
			_, err = s.funds.fundAccount(redoer, change.FundAccount)
		}
	case *pb.Change_FundOperator:
		if _, err = s.funds.operatorFor(redoer, change.FundOperator.Operator, ownerOrAdmin); err == nil {
			_, err = s.funds.fundOperator(redoer, change.FundOperator)
		}
	case *pb.Change_Revoke:
		_, err = s.membership.revoke(change.Revoke)
	case *pb.Change_Overturn:
		_, err = s.funds.overturn(change.Overturn)
	case *pb.Change_Edit_:
		return s.redoEdit(c, change.Edit)
	case *pb.Change_UpdateAccount:
		return s.redoEdit(c, editOfAccountUpdate(change.UpdateAccount))
	case *pb.Change_UpdateChannel:
		return s.redoChannelUpdate(c, change.UpdateChannel)
	case *pb.Change_WithdrawFunds:
		return s.redoWithdrawFunds(c, change.WithdrawFunds)
	case *pb.Change_WithdrawEarnings:
		return s.redoWithdrawEarnings(c, change.WithdrawEarnings)
	case *pb.Change_Payout_:
		return s.redoPayout(c, change.Payout)
	case *pb.Change_Prize_:
		return s.redoPrize(c, change.Prize)
	case *pb.Change_HeldPrize_:
		return s.redoHeldPrize(c, change.HeldPrize)
	case *pb.Change_ReturnBook:
		s.redoReturnBook(change.ReturnBook)
	case *pb.Change_VoidTickets:
		return s.redoVoids(change.VoidTickets)
	case *pb.Change_Work_:
		return s.redoWork(change.Work)
	case *pb.Change_JoinWorker:
		return s.redoJoin(c, change.JoinWorker)
	case *pb.Change_ForfeitBond:
		return s.redoForfeit(change.ForfeitBond)
	default:
		return s.redoToWorker(c)
	}
	return err
}

// checkAmounts keeps a line that was edited by hand from making a sum overflow.
func checkAmounts(amounts ...uint64) (err error) {
	for _, amount := range amounts {
		if amount > maxFunded {
			err = cmp.Or(err, Refuse(Invalid, "%d is more than a ledger can hold", amount))
		}
	}
	return err
}
