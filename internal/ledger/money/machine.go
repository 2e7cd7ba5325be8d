// Package money is the replicated state machine of accounts, books, draws, bonds and bans.
//
// Its state has three subjects: the catalog of accounts and channels, the membership of the network, and the funds.
// It does no I/O, reads no clock and checks no signature. Time and randomness enter as commands.
package money

import (
	"fmt"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/version"
)

const (
	// A conviction of an earlier version forfeits the bond at once.
	firstHoldingVersion = 3
	// The first command of this version upgrades the state.
	upgradingVersion = 4
	// Each rule names the version that it came with.
	version5 = 5
	version6 = 6
	version7 = 7
)

// A Machine is the money group's state. Its reads are safe beside Apply. Books, channels and convictions
// are replaced and never changed in place, so replies share them, and callers must not change those.
type Machine struct {
	mu sync.RWMutex
	state
	// active is the state's format. Each entry of a playlist group needs it, and must not wait for the lock.
	active atomic.Uint32
}

// state is the three subjects, which share one log. Its own methods are those that span them:
// permissions, the start of a round, snapshots, restores, and the change logs of earlier releases.
type state struct {
	*common
	catalog    *catalog
	membership *membership
	funds      *funds
}

func newState() state {
	c := newCommon()
	catalog, membership := newCatalog(c), newMembership(c)
	return state{c, catalog, membership, newFunds(c, catalog.accounts, membership)}
}

// New returns a machine that waits for the command that founds it.
func New() *Machine { return &Machine{state: newState()} }

// Encode turns a command into an entry for the log.
func Encode(cmd *moneyv1.Command) []byte {
	return encode(&moneyv1.Command{
		Version: max(cmd.Version, version6), Caller: cmd.Caller, UnixMs: cmd.UnixMs, Change: cmd.Change,
		Leadership: cmd.Leadership, UnarchivedFrom: cmd.UnarchivedFrom, CellEnds: cmd.CellEnds, CellOrderUnixMs: cmd.CellOrderUnixMs,
	})
}

func encode(m proto.Message) []byte { return appendEncoded(nil, m) }

func appendEncoded(to []byte, m proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(to, m)
	if err != nil {
		panic(err) // Only text that is not UTF-8 fails, and all text was decoded from protobuf.
	}
	return data
}

// A Result is what Apply returns: the reply that the API gives for the command, or a *Refusal.
type Result struct {
	Reply proto.Message
	Err   error
	// Decision is set if the command was one. Its command is left empty, unless another stands for it.
	Decision *moneyv1.Decision
}

// Apply runs an entry made by Encode, and returns a Result. For one that it cannot read it returns an
// error, and the node must stop: if it went on, it would disagree with the others about money.
func (m *Machine) Apply(entry []byte) any {
	var cmd moneyv1.Command
	err := proto.Unmarshal(entry, &cmd)
	if tooOld := version.Check(cmd.Version); tooOld != nil {
		return tooOld
	} else if err != nil || cmd.Version == 0 || cmd.Change == nil {
		return fmt.Errorf("a command of version %d is damaged, or of a kind that this build does not know", cmd.Version)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	defer func() { m.active.Store(m.format) }()
	m.now, m.version = cmd.UnixMs, cmd.Version
	if m.since(upgradingVersion) && !m.upgraded {
		m.upgrade()
	}
	if m.version > m.format {
		m.raiseFormat()
	}
	if m.format < version6 {
		return m.run(&cmd)
	}
	if m.since(version6) {
		m.version = m.format // It may have been proposed just before the version was raised.
	}
	follows := m.history.Mark
	m.extendHistory(&cmd, entry)
	result := m.run(&cmd)
	if m.hooks.Applied != nil {
		m.hooks.Applied(follows, &moneyv1.Batch_Entry{Command: entry, Leadership: cmd.Leadership, Decision: result.Decision}, m.moment())
	}
	return result
}

func (s *state) run(cmd *moneyv1.Command) Result {
	if news := cmd.GetMirror(); news != nil {
		return Result{Err: s.mirror(news)}
	}
	s.nameLife(cmd)
	if err := s.permit(cmd); err != nil {
		return Result{Err: err}
	}
	s.membership.noteCaller(cmd.Caller.GetHolder())
	decision, logEdits := s.decisionOf(cmd), s.watch(cmd)
	reply, err := s.apply(cmd)
	if s.funds.collectDebts(); err != nil {
		return Result{Err: err}
	}
	logEdits()
	if decision != nil && !isEnrolment(cmd) || cmd.GetDraw() != nil {
		s.retryCarried()
	}
	return Result{Reply: proto.Clone(reply), Decision: decision}
}

// raiseFormat runs just before the first command of a newer version, so at the same place in the log on every node.
// What a version changes in the state that it inherits is done here.
func (s *state) raiseFormat() {
	if s.format < version6 {
		s.recovery.Paused = s.lineage.WithdrawalsHeld && !s.usesChangeLog()
	}
	s.format = s.version
}

// apply may take for granted what permit has checked.
func (s *state) apply(cmd *moneyv1.Command) (proto.Message, error) {
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_Found:
		return s.found(c.Found)
	case *moneyv1.Command_Draw:
		return nil, s.advanceInTime(c.Draw, cmd.UnarchivedFrom)
	case *moneyv1.Command_CreateAccount:
		return s.catalog.createAccount(c.CreateAccount)
	case *moneyv1.Command_FundAccount:
		return s.funds.fundAccount(cmd.Caller, c.FundAccount)
	case *moneyv1.Command_SetRateCap:
		return s.catalog.setRateCap(cmd.Caller, c.SetRateCap)
	case *moneyv1.Command_WithdrawFunds:
		return s.funds.withdrawFunds(cmd.Caller, c.WithdrawFunds)
	case *moneyv1.Command_UpdateAccount:
		return s.catalog.updateAccount(cmd.Caller, c.UpdateAccount)
	case *moneyv1.Command_UpdateFund:
		return s.funds.updateFund(cmd.Caller, c.UpdateFund)
	case *moneyv1.Command_ReviewRefunds:
		return s.funds.reviewRefunds(cmd.Caller, c.ReviewRefunds)
	case *moneyv1.Command_CreateChannel:
		return s.catalog.createChannel(cmd.Caller, c.CreateChannel)
	case *moneyv1.Command_UpdateChannel:
		return s.catalog.changeChannel(cmd)
	case *moneyv1.Command_CreateSigningKey:
		return s.catalog.createSigningKey(cmd.Caller, c.CreateSigningKey)
	case *moneyv1.Command_RevokeSigningKey:
		return s.catalog.revokeSigningKey(cmd.Caller, c.RevokeSigningKey)
	case *moneyv1.Command_CreateOperator:
		return s.funds.createOperator(c.CreateOperator)
	case *moneyv1.Command_FundOperator:
		return s.funds.fundOperator(cmd.Caller, c.FundOperator)
	case *moneyv1.Command_WithdrawEarnings:
		return s.funds.withdrawEarnings(cmd.Caller, c.WithdrawEarnings)
	case *moneyv1.Command_SetOperatorKey:
		return s.funds.setOperatorKey(cmd.Caller, c.SetOperatorKey)
	case *moneyv1.Command_CancelWithdrawal:
		return s.cancelWithdrawal(cmd.Caller, c.CancelWithdrawal)
	case *moneyv1.Command_AnnouncePayouts:
		s.funds.announcePayouts(c.AnnouncePayouts)
		return nil, nil
	case *moneyv1.Command_JoinWorker:
		return s.funds.joinWorker(cmd.Caller, c.JoinWorker)
	case *moneyv1.Command_RetireWorker:
		return s.funds.retireWorker(cmd.Caller, c.RetireWorker)
	case *moneyv1.Command_Redeem:
		return s.funds.redeem(c.Redeem)
	case *moneyv1.Command_Convict:
		return s.funds.convict(c.Convict, s.since(firstHoldingVersion))
	case *moneyv1.Command_Overturn:
		return s.funds.overturn(c.Overturn)
	case *moneyv1.Command_ApproveEngine:
		return s.membership.approveEngine(cmd.Caller, c.ApproveEngine)
	case *moneyv1.Command_RetireEngine:
		return s.membership.retireEngine(cmd.Caller, c.RetireEngine)
	case *moneyv1.Command_Revoke:
		return s.membership.revoke(c.Revoke)
	case *moneyv1.Command_CreateEnrolmentToken:
		return s.createEnrolmentToken(cmd.Caller, c.CreateEnrolmentToken)
	case *moneyv1.Command_RevokeEnrolmentToken:
		return s.membership.revokeEnrolmentToken(c.RevokeEnrolmentToken), nil
	case *moneyv1.Command_Enrol:
		return s.enrol(cmd.Caller.GetKey(), c.Enrol)
	case *moneyv1.Command_Leave:
		return s.leave(cmd.Caller, c.Leave)
	case *moneyv1.Command_RaiseVersion:
		return nil, nil
	case *moneyv1.Command_Forget:
		s.catalog.forgetChannels(c.Forget)
		return nil, nil
	case *moneyv1.Command_Restore:
		s.restore(c.Restore.Replay)
		return nil, nil
	case *moneyv1.Command_Redo:
		return s.redo(c.Redo)
	case *moneyv1.Command_Backup:
		s.noteBackup()
		return nil, nil
	case *moneyv1.Command_Resume:
		return s.endPause(), nil
	case *moneyv1.Command_ReleaseWithdrawals:
		return s.release(c.ReleaseWithdrawals)
	case *moneyv1.Command_StartRun:
		return nil, s.membership.startIncarnation(cmd.Caller.GetGateway(), c.StartRun)
	case *moneyv1.Command_SetWitnesses:
		return nil, s.membership.setWitnesses(c.SetWitnesses)
	case *moneyv1.Command_AddCell:
		return nil, s.membership.addCell(c.AddCell)
	case *moneyv1.Command_MoveChannel:
		return nil, s.moveChannel(c.MoveChannel)
	case *moneyv1.Command_RestartMoves:
		s.restartMoves(c.RestartMoves)
		return nil, nil
	case *moneyv1.Command_FenceCell:
		return s.fenceCell(c.FenceCell)
	case *moneyv1.Command_EmptyCell:
		return s.emptyCell(c.EmptyCell)
	case *moneyv1.Command_SetOperatorCells:
		return s.funds.setOperatorCells(cmd.Caller, c.SetOperatorCells)
	case *moneyv1.Command_MoveWorkers:
		s.funds.moveWorkers(c.MoveWorkers)
		return nil, nil
	case *moneyv1.Command_ListIngest:
		return nil, s.membership.listIngest(c.ListIngest)
	case *moneyv1.Command_NoteRecordingStore:
		return nil, s.catalog.noteRecordingStore(c.NoteRecordingStore)
	case *moneyv1.Command_CommitTakedowns:
		return s.catalog.commitTakedowns(c.CommitTakedowns)
	case *moneyv1.Command_BuyBooks:
		return s.funds.buyBooks(c.BuyBooks)
	case *moneyv1.Command_Lodge:
		return s.funds.registerTickets(c.Lodge), nil
	case *moneyv1.Command_ExchangeStandby:
		return s.exchangeStandby(c.ExchangeStandby), nil
	case *moneyv1.Command_Report:
		return s.funds.report(cmd.Caller.GetGateway(), c.Report), nil
	}
	panic(fmt.Sprintf("no handler for %T", cmd.Change))
}
