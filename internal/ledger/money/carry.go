package money

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// A restore may leave entries out: those past a hole in the archives, or of another branch. It carries some of their decisions over.
// Each was permitted when it was made, so only its subject is checked. See journal/decisions/ledger/carrying-decisions-over.md.

// A CarryResult is what became of a left-out clause.
type CarryResult int

const (
	// NotCarried is one that staff must enter again.
	NotCarried CarryResult = iota
	// Carried is one that the ledger has made, now or before.
	Carried
	// Waits is one that the ledger makes once it has its subject, or enough money.
	Waits
	// Superseded is one that a later decision has made pointless.
	Superseded
	// Namesake is one whose subject's name is another's.
	Namesake
	// Doubtful is one that may or may not be right for the channel of its name. Staff must decide.
	Doubtful
)

// Carry makes a left-out clause. It must follow the restore's own command. It is no command, so it is only for a machine that no node is running.
func (m *Machine) Carry(d *moneyv1.Decision) CarryResult {
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.ContainsFunc(m.recovery.Waiting, func(w *moneyv1.Decision) bool { return isSameDecision(w, d) }) {
		return Waits
	}
	cmd := CommandOf(d)
	if r := cmd.GetUpdateFund(); r != nil && !m.noteFundWithdrawal(r) {
		return Carried
	}
	if m.ownerPresence(d, cmd) == NameTaken {
		return Namesake
	}
	result := m.tryCarried(d, false)
	switch {
	case result == Waits && !m.since(version7) && !waitsInVersion6(cmd):
		return NotCarried
	case result == Waits:
		m.recovery.Waiting = append(m.recovery.Waiting, d)
	case result == Carried:
		m.retryWaiting(false)
	}
	return result
}

func isSameDecision(a, b *moneyv1.Decision) bool {
	return bytes.Equal(a.Command, b.Command) && proto.Equal(a, b)
}

func waitsInVersion6(cmd *moneyv1.Command) bool {
	return cmd.GetWithdrawFunds() != nil || cmd.GetWithdrawEarnings() != nil || cmd.GetConvict() != nil || cmd.GetOverturn() != nil
}

// Waiting returns the carried decisions that the ledger could not make yet.
func (m *Machine) Waiting() []*moneyv1.Decision {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Clone(m.recovery.Waiting)
}

// retryCarried follows a command, which may have entered a lost record again.
func (s *state) retryCarried() { s.retryWaiting(true) }

// retryWaiting makes the waiting decisions that can now be made, and freezes the funds of each withdrawal that cannot.
func (s *state) retryWaiting(byName bool) {
	for _, d := range s.recovery.Waiting {
		if w := s.withdrawalOf(d); w != nil {
			*w.frozen = 0
		}
	}
	s.recovery.Waiting = slices.DeleteFunc(s.recovery.Waiting, func(d *moneyv1.Decision) bool {
		result := s.tryCarried(d, byName)
		return result != Waits && (byName || result != Namesake) // The restore may yet free the name.
	})
}

// tryCarried with byName lets a suspension or a turn to private fall on whatever has its subject's name. All tries by running nodes are so.
func (s *state) tryCarried(d *moneyv1.Decision, byName bool) CarryResult {
	cmd := CommandOf(d)
	// Kept sources are judged by the dates of a channel's orders. A namesake has had none of them until now.
	if isOrder := ChannelNamed(cmd) != "" || cmd.GetUpdateAccount() != nil; isOrder && !byName && cmd.UnixMs > 0 && s.since(version.V9) {
		defer func(now int64) { s.now = now }(s.now)
		s.now = cmd.UnixMs
	}
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_WithdrawFunds, *moneyv1.Command_WithdrawEarnings:
		return s.carryWithdrawal(s.withdrawalOf(d))
	case *moneyv1.Command_UpdateFund:
		return s.carryFundWithdrawal(d)
	case *moneyv1.Command_Convict:
		return s.carryConviction(d, c.Convict, byName)
	case *moneyv1.Command_Overturn:
		return s.carryOverturn(c.Overturn)
	case *moneyv1.Command_RetireWorker:
		return s.carryRetirement(c.RetireWorker)
	case *moneyv1.Command_Revoke:
		return resultOf(s.membership.revoke(c.Revoke))
	case *moneyv1.Command_CommitTakedowns:
		return resultOf(s.catalog.commitTakedowns(c.CommitTakedowns))
	case *moneyv1.Command_CreateAccount:
		return s.carryAccount(c.CreateAccount)
	case *moneyv1.Command_UpdateAccount:
		return s.carryAccountUpdate(cmd, s.presence(d, cmd), byName)
	case *moneyv1.Command_SetOperatorKey:
		return s.carryOperatorKey(cmd, s.presence(d, cmd))
	case *moneyv1.Command_RevokeSigningKey:
		return s.carryKeyRevocation(c.RevokeSigningKey, s.presence(d, cmd))
	case *moneyv1.Command_CreateChannel:
		return s.carryChannel(cmd, s.presence(d, cmd))
	case *moneyv1.Command_UpdateChannel:
		return s.carryChannelUpdate(d, cmd, byName)
	}
	return NotCarried
}

func resultOf(_ proto.Message, err error) CarryResult {
	if err != nil {
		return NotCarried
	}
	return Carried
}

// restorer is the caller of carried changes.
var restorer = &moneyv1.Caller{Admin: true}

// carriedID returns a request id that has not been used. The clauses of one decision have the same.
func (s *state) carriedID() string { return fmt.Sprint("carried at ", s.feed.version) }

func (s *state) carryAccount(r *pb.CreateAccountRequest) CarryResult {
	a := s.catalog.accounts[r.Name]
	switch {
	case a == nil:
		return resultOf(s.catalog.createAccount(r))
	case isOwner(FirstOwner(a.Account), a.Nonce, &moneyv1.Decision{Owner: r.Owner, Nonce: r.Nonce}):
		return Carried
	}
	return Namesake
}

func (s *state) carryAccountUpdate(cmd *moneyv1.Command, subject Presence, byName bool) CarryResult {
	r := cmd.GetUpdateAccount()
	switch {
	case r.OnDemandDefault != nil && s.format < version.V8: // The restore is to a time before the upgrade.
		return NotCarried
	case subject == Missing:
		return Waits
	case subject == NameTaken && (!byName || !r.GetSuspended()):
		return Namesake
	}
	r.RequestId = s.carriedID()
	return resultOf(s.catalog.updateAccount(cmd.Caller, r))
}

func (s *state) carryOperatorKey(cmd *moneyv1.Command, subject Presence) CarryResult {
	switch r := cmd.GetSetOperatorKey(); {
	case s.format < version.V8: // The restore is to a time before the upgrade.
		return NotCarried
	case subject == Missing:
		return Waits
	case subject == NameTaken:
		return Namesake
	case isAmong(s.funds.operators[r.Operator].FormerKeys, r.Key):
		return Superseded
	default:
		return resultOf(s.funds.setOperatorKey(cmd.Caller, r))
	}
}

func (s *state) carryKeyRevocation(r *pb.RevokeSigningKeyRequest, subject Presence) CarryResult {
	if subject == NameTaken {
		return Namesake
	}
	if r.RequestId = s.carriedID(); subject == Present {
		_, _ = s.catalog.revokeSigningKey(restorer, r) // It is refused if the ledger lacks the key, and no key can be made twice.
	}
	return Carried
}
