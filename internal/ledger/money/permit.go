package money

import (
	"bytes"
	"cmp"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// Permit says whether the things that a command names exist and are its caller's. Apply asks
// the same; a leader asks first, so that a stranger cannot write to the log.
func (m *Machine) Permit(cmd *moneyv1.Command) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return cmp.Or(m.permit(cmd), m.checkIDShows(cmd))
}

// An access says whether the admin may do what a record's owner may.
type access bool

const (
	ownerOnly    access = false
	ownerOrAdmin access = true
)

func (a access) allows(caller *moneyv1.Caller, owner []byte) bool {
	return bytes.Equal(caller.GetKey(), owner) || a == ownerOrAdmin && caller.GetAdmin()
}

func (s *state) permit(cmd *moneyv1.Command) (err error) {
	if s.rules == nil && cmd.GetFound() == nil {
		return errUnfounded
	}
	if s.lineage.Resuming && cmd.GetDraw() == nil && cmd.GetRestore().GetReplay() == nil {
		return errResuming
	}
	if err := CheckActive(cmd, s.format); err != nil {
		return err
	}
	caller := cmd.Caller
	if err := s.membership.permitCaller(caller); err != nil {
		return err
	}
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_FundAccount:
		err = s.catalog.checkOpen(caller, c.FundAccount.Account, ownerOrAdmin)
	case *moneyv1.Command_SetRateCap:
		err = s.catalog.checkOpen(caller, c.SetRateCap.Account, ownerOrAdmin)
	case *moneyv1.Command_UpdateAccount:
		// A deletion is safe to repeat, and a deleted account may need an owner for a late refund.
		mayBeDeleted := c.UpdateAccount.Delete || len(c.UpdateAccount.NewOwner) > 0
		if _, err = s.catalog.accountFor(caller, c.UpdateAccount.Account, ownerOrAdmin); err == nil && !mayBeDeleted {
			err = s.catalog.checkOpen(caller, c.UpdateAccount.Account, ownerOrAdmin)
		}
	case *moneyv1.Command_WithdrawFunds:
		_, err = s.catalog.accountFor(caller, c.WithdrawFunds.Account, ownerOnly)
	case *moneyv1.Command_ReviewRefunds:
		_, err = s.catalog.accountFor(caller, c.ReviewRefunds.Account, ownerOrAdmin)
	case *moneyv1.Command_CreateChannel:
		err = s.catalog.checkOpen(caller, c.CreateChannel.Account, access(s.upgraded))
		err = cmp.Or(err, permitImport(caller, c.CreateChannel), permitPriority(caller, nil, c.CreateChannel.Settings), s.catalog.permitSettings(c.CreateChannel.Settings))
	case *moneyv1.Command_UpdateChannel:
		channel := s.catalog.channels[c.UpdateChannel.Name]
		if channel == nil || channel.Deleted && !c.UpdateChannel.Delete && !isCellOrder(cmd) {
			return errNoChannel(c.UpdateChannel.Name)
		}
		if c.UpdateChannel.Suspended != nil && !isStaff(caller) {
			return Refuse(Denied, "only the admin may suspend or resume a channel")
		}
		_, err = s.catalog.accountFor(caller, channel.Account, ownerOrAdmin)
		err = cmp.Or(err, permitPriority(caller, channel.Settings, c.UpdateChannel.Settings), s.catalog.permitSettings(c.UpdateChannel.Settings))
	case *moneyv1.Command_CreateSigningKey:
		err = s.catalog.checkOpen(caller, c.CreateSigningKey.Account, ownerOrAdmin)
	case *moneyv1.Command_RevokeSigningKey:
		err = s.catalog.checkOpen(caller, c.RevokeSigningKey.Account, ownerOrAdmin)
	case *moneyv1.Command_FundOperator:
		_, err = s.funds.operatorFor(caller, c.FundOperator.Operator, ownerOrAdmin)
	case *moneyv1.Command_SetOperatorCells:
		_, err = s.funds.operatorFor(caller, c.SetOperatorCells.Operator, ownerOrAdmin)
	case *moneyv1.Command_SetOperatorKey:
		_, err = s.funds.operatorFor(caller, c.SetOperatorKey.Operator, ownerOrAdmin)
	case *moneyv1.Command_WithdrawEarnings:
		_, err = s.funds.operatorFor(caller, c.WithdrawEarnings.Operator, ownerOnly)
	case *moneyv1.Command_JoinWorker:
		_, err = s.funds.operatorFor(caller, c.JoinWorker.Request.GetOperator(), ownerOnly)
	case *moneyv1.Command_RetireWorker:
		var w *worker
		if w, err = s.funds.worker(c.RetireWorker.Worker); err == nil {
			_, err = s.funds.operatorFor(caller, w.Operator, ownerOnly)
		}
	case *moneyv1.Command_Redeem:
		err = s.funds.checkClaim(c.Redeem)
	case *moneyv1.Command_Convict:
		if s.membership.revoked[holder{proof.RoleReferee.String(), c.Convict.Referee}] != nil {
			return Refuse(Denied, "the verdict is by referee %q, which is revoked", c.Convict.Referee)
		}
		// The worker may yet join again, and a referee drops a verdict once that has any other answer.
		if _, err = s.funds.worker(c.Convict.Worker); err != nil && s.paused() {
			err = errPaused
		}
	case *moneyv1.Command_BuyBooks:
		err = s.membership.checkIncarnation(caller.GetGateway(), c.BuyBooks.Run)
	case *moneyv1.Command_Lodge:
		err = s.funds.checkStubs(caller.GetGateway(), c.Lodge.Request)
	case *moneyv1.Command_Report:
		err = s.membership.checkIncarnation(caller.GetGateway(), c.Report.Run)
	}
	err = cmp.Or(err, s.membership.checkCell(cmd.GetCreateChannel().GetCell()), s.membership.checkCell(cmd.GetUpdateChannel().GetCell()))
	if err == nil && s.paused() {
		err = s.permitWhilePaused(cmd)
	}
	if err == nil && s.awaitsRedo() {
		err = s.permitBeforeRedo(cmd)
	}
	return cmp.Or(err, s.catalog.permitPlayback(cmd), s.permitEnrolment(cmd), s.checkSeen(cmd))
}

func errNoChannel(name string) error { return Refuse(Unknown, "there is no channel %.80q", name) }

// permitPriority keeps an owner from putting its channel ahead of other accounts'.
func permitPriority(caller *moneyv1.Caller, old, asked *pb.ChannelSettings) error {
	if asked.GetPriority() > max(old.GetPriority(), 0) && !isStaff(caller) {
		return Refuse(Denied, "only the admin may raise a channel's priority above 0; ask them to run `tombola channel set`")
	}
	return nil
}
