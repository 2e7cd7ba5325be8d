// Package money is the replicated state machine of accounts, books, draws, bonds and bans.
//
// It does no I/O, reads no clock and checks no signature. Time and randomness enter as commands.
package money

import (
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/takedowns"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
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
}

type state struct {
	hooks Hooks
	// format is the active version, and that of the snapshots. The first command of a newer version raises it.
	format uint32
	// upgraded says that the rules of version 4 hold: for names, weak keys, limits and the ids of transfers.
	upgraded bool
	lineage  *moneyv1.Lineage
	history  *moneyv1.History
	recovery *moneyv1.Recovery
	// now and version are of the command that is being applied, and redoing says that it is a change from a log.
	now     int64
	version uint32
	redoing bool

	rules       *pb.Rules
	round       uint64
	roundUnixMs int64
	// seeds ends with the seed of round. Its bytes are never overwritten, so replies can share them.
	seeds         []byte
	funded, burnt uint64
	// sealed holds the seeds of rounds to come that are fixed already. No read may show or depend on them.
	sealed map[uint64]ticket.Seed

	fund fund

	accounts  map[string]*account
	channels  map[string]*pb.Channel
	operators map[string]*operator
	workers   map[proof.Key]*worker
	gateways  map[string]*gateway
	// present names the gateways that are not absent, in order.
	present []string
	// witnesses is nil until the first gateway has read a ledger of version 8. Its slices never change in place.
	witnesses *pb.Witnesses
	// active is how many workers were so at the last round. Only reads may depend on it.
	active  int
	revoked map[holder]*pb.Holder
	engines map[string]*pb.Engine
	// ingests holds records that never change in place.
	ingests map[string]*pb.Ingest
	// recordingStore is nil until a recorder has named one, and never changes in place.
	recordingStore *moneyv1.RecordingStore
	takedowns      takedowns.Log
	// callers is as in a Snapshot, and never changes in place.
	callers []*pb.Holder

	books map[ticket.BookID]*book
	// due files each book under the next round in which something happens to it.
	due map[uint64][]*book

	unlocks     []*moneyv1.Unlock
	convictions []*pb.Conviction
	// held lists the convictions whose bonds are held. All holds are equally long, so the first ends first.
	held     []*pb.Conviction
	convicts map[string]*moneyv1.Convict
	// The bytes of these two are never overwritten, so snapshots can share them.
	requests, transfers map[string][]byte
	feed                *feed
	// debtors points to each debt, by its record's scope.
	debtors map[string]*uint64

	// These are as in a Snapshot.
	forgetting       map[string]uint32
	firstEnds        uint32
	forgottenVersion uint64
}

func newState() state {
	return state{
		format:    version5,
		fund:      newFund(),
		sealed:    map[uint64]ticket.Seed{},
		accounts:  map[string]*account{},
		channels:  map[string]*pb.Channel{},
		operators: map[string]*operator{},
		workers:   map[proof.Key]*worker{},
		gateways:  map[string]*gateway{},
		revoked:   map[holder]*pb.Holder{},
		engines:   map[string]*pb.Engine{},
		ingests:   map[string]*pb.Ingest{},
		convicts:  map[string]*moneyv1.Convict{},
		books:     map[ticket.BookID]*book{},
		due:       map[uint64][]*book{},
		requests:  map[string][]byte{},
		transfers: map[string][]byte{},
		lineage:   &moneyv1.Lineage{Present: &pb.Life{}},
		history:   &moneyv1.History{},
		recovery:  &moneyv1.Recovery{},
		feed:      newFeed(),
		debtors:   map[string]*uint64{},

		forgetting: map[string]uint32{},
	}
}

// New returns a machine that waits for the command that founds it.
func New() *Machine { return &Machine{state: newState()} }

// Encode turns a command into an entry for the log.
func Encode(cmd *moneyv1.Command) []byte {
	return encode(&moneyv1.Command{
		Version: max(cmd.Version, version6), Caller: cmd.Caller, UnixMs: cmd.UnixMs, Change: cmd.Change,
		Leadership: cmd.Leadership, UnarchivedFrom: cmd.UnarchivedFrom,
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
	// Decision is set if the command was one. Its command is left empty.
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
	s.nameLife(cmd)
	if err := s.permit(cmd); err != nil {
		return Result{Err: err}
	}
	s.noteCaller(cmd.Caller.GetHolder())
	decision, logEdits := s.decisionOf(cmd), s.watch(cmd)
	reply, err := s.apply(cmd)
	if s.collectDebts(); err != nil {
		return Result{Err: err}
	}
	logEdits()
	if decision != nil || cmd.GetDraw() != nil {
		s.retryCarried()
	}
	return Result{Reply: proto.Clone(reply), Decision: decision}
}

// since reports whether the command that is being applied is of this version or a later one. A rule that
// changes what a command does must ask it, so that a released log replays to the state that it gave.
func (s *state) since(version uint32) bool { return s.version >= version }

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
		return nil, s.advance(c.Draw, cmd.UnarchivedFrom)
	case *moneyv1.Command_CreateAccount:
		return s.createAccount(c.CreateAccount)
	case *moneyv1.Command_FundAccount:
		return s.fundAccount(cmd.Caller, c.FundAccount)
	case *moneyv1.Command_SetRateCap:
		return s.setRateCap(cmd.Caller, c.SetRateCap)
	case *moneyv1.Command_WithdrawFunds:
		return s.withdrawFunds(cmd.Caller, c.WithdrawFunds)
	case *moneyv1.Command_UpdateAccount:
		return s.updateAccount(cmd.Caller, c.UpdateAccount)
	case *moneyv1.Command_UpdateFund:
		return s.updateFund(cmd.Caller, c.UpdateFund)
	case *moneyv1.Command_ReviewRefunds:
		return s.reviewRefunds(cmd.Caller, c.ReviewRefunds)
	case *moneyv1.Command_CreateChannel:
		return s.createChannel(cmd.Caller, c.CreateChannel)
	case *moneyv1.Command_UpdateChannel:
		return s.updateChannel(cmd.Caller, c.UpdateChannel)
	case *moneyv1.Command_CreateSigningKey:
		return s.createSigningKey(cmd.Caller, c.CreateSigningKey)
	case *moneyv1.Command_RevokeSigningKey:
		return s.revokeSigningKey(cmd.Caller, c.RevokeSigningKey)
	case *moneyv1.Command_CreateOperator:
		return s.createOperator(c.CreateOperator)
	case *moneyv1.Command_FundOperator:
		return s.fundOperator(cmd.Caller, c.FundOperator)
	case *moneyv1.Command_WithdrawEarnings:
		return s.withdrawEarnings(cmd.Caller, c.WithdrawEarnings)
	case *moneyv1.Command_JoinWorker:
		return s.joinWorker(cmd.Caller, c.JoinWorker)
	case *moneyv1.Command_RetireWorker:
		return s.retireWorker(cmd.Caller, c.RetireWorker)
	case *moneyv1.Command_Redeem:
		return s.redeem(c.Redeem)
	case *moneyv1.Command_Convict:
		return s.convict(c.Convict, s.since(firstHoldingVersion))
	case *moneyv1.Command_Overturn:
		return s.overturn(c.Overturn)
	case *moneyv1.Command_ApproveEngine:
		return s.approveEngine(cmd.Caller, c.ApproveEngine)
	case *moneyv1.Command_RetireEngine:
		return s.retireEngine(cmd.Caller, c.RetireEngine)
	case *moneyv1.Command_Revoke:
		return s.revoke(c.Revoke)
	case *moneyv1.Command_RaiseVersion:
		return nil, nil
	case *moneyv1.Command_Forget:
		s.forgetChannels(c.Forget)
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
		return nil, s.startIncarnation(cmd.Caller.GetGateway(), c.StartRun)
	case *moneyv1.Command_SetWitnesses:
		return nil, s.setWitnesses(c.SetWitnesses)
	case *moneyv1.Command_ListIngest:
		return nil, s.listIngest(c.ListIngest)
	case *moneyv1.Command_NoteRecordingStore:
		return nil, s.noteRecordingStore(c.NoteRecordingStore)
	case *moneyv1.Command_CommitTakedowns:
		return s.commitTakedowns(c.CommitTakedowns)
	case *moneyv1.Command_BuyBooks:
		return s.buyBooks(c.BuyBooks)
	case *moneyv1.Command_Lodge:
		return s.registerTickets(c.Lodge), nil
	case *moneyv1.Command_Report:
		return s.report(cmd.Caller.GetGateway(), c.Report), nil
	}
	panic(fmt.Sprintf("no handler for %T", cmd.Change))
}
