package restore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/changelog"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/ledger/playlist/outbox"
	"github.com/tombola-live/tombola/proof"
)

// This file is frozen. It restores a released build's backup and change logs: it redoes one history as that build did, in one pass, up to its first hole.

func importChangeLogs(r Request, f *files) (*Outcome, error) {
	if len(f.oldBackups) != 1 || len(f.archives)+len(f.backups) > 0 {
		return nil, errors.New("give either the archives, or one backup from an earlier release with that release's change logs")
	}
	l, delivered := f.oldBackups[0], deliveries{}
	backup, _ := l.money.FreezeWithHead() // The redo begins a round, which takes today's date.
	plan, err := l.planRedo(f.changeLogs, delivered.add)
	if err != nil {
		return nil, err
	}
	afterHole := plan.StopAtHole()
	warnings, err := l.redo(plan)
	if err != nil {
		return nil, err
	}
	for _, c := range afterHole {
		if c.GetPayout() != nil {
			warnings = append(warnings, "this was paid out after the hole; if its withdrawal is in the hole, enter that again and send nothing: "+changelog.Line(c))
		}
	}
	end := endOf(plan, f.changeLogs)
	if ms := backup.Moment.UnixMs; len(plan.Changes) == 0 && ms != 0 {
		end.Time = time.UnixMilli(ms).UTC().Truncate(time.Second)
	}
	if troubled := len(warnings)+len(plan.LeftOut) > 0; (troubled || r.To != "") && !strings.EqualFold(r.To, end.Hash) {
		cause := fmt.Sprintf("the change logs have %d problems, and %d changes that follow a hole or are of another history", len(warnings), len(plan.LeftOut))
		return nil, &Stopped{cause, []End{end}, warnings}
	}
	if r.Reached != nil {
		r.Reached(l.money)
	}
	l.catchUp(delivered)
	out := &Outcome{End: end, Warnings: warnings}
	out.Replayed, out.LeftOut = end.Entries, uint64(len(plan.LeftOut))
	out.Whole = len(f.changeLogs) > 0 && len(warnings)+len(plan.LeftOut) == 0
	owners := l.owners()
	var decisions []leftOut
	var others []string
	for _, c := range plan.LeftOut {
		if d := owners.decisionOf(c); d != nil {
			decisions = append(decisions, leftOut{d, noObjection})
		} else if isEntered(c) {
			others = append(others, changelog.Line(c))
		}
	}
	err = out.finish(l, &moneyv1.Replay{}, decisions)
	out.EnterAgain = slices.Insert(out.EnterAgain, 0, others...) // Records come before their fundings.
	return out, err
}

func (l *ledger) applyV5(cmd *moneyv1.Command) (proto.Message, error) {
	cmd.UnixMs = time.Now().UnixMilli()
	result := l.money.Apply(money.EncodeV5(cmd)).(money.Result)
	return result.Reply, result.Err
}

func (l *ledger) redoSome(changes []*pb.Change) (*pb.RedoResponse, error) {
	reply, err := l.applyV5(&moneyv1.Command{Change: &moneyv1.Command_Redo{Redo: &pb.RedoRequest{Changes: changes}}})
	redone, _ := reply.(*pb.RedoResponse)
	return redone, err
}

func (l *ledger) planRedo(changeLogs []string, delivered func(outbox.DeliveredEvent)) (*changelog.Plan, error) {
	draw := &pb.Draw{Round: l.money.Stats().Round + 1, Seed: make([]byte, len(proof.Hash{}))}
	rand.Read(draw.Seed)
	_, restoreErr := l.applyV5(&moneyv1.Command{Change: &moneyv1.Command_Restore{Restore: &moneyv1.Restore{}}})
	_, drawErr := l.applyV5(&moneyv1.Command{Change: &moneyv1.Command_Draw{Draw: draw}})
	has, err := l.redoSome(nil)
	if err = errors.Join(restoreErr, drawErr, err); err != nil {
		return nil, err
	}
	return changelog.Read(l.network, has, delivered, changeLogs...)
}

// redo returns the problems that staff must hear of.
func (l *ledger) redo(plan *changelog.Plan) (problems []string, err error) {
	problems = []string{}
	for _, missing := range plan.Missing {
		problems = append(problems, "no file has "+missing)
	}
	problems = append(problems, plan.Forked...)
	var debts map[string]uint64
	for changes := range slices.Chunk(plan.Changes, money.MaxRedone) {
		reply, err := l.redoSome(changes)
		if err != nil {
			return nil, err
		}
		for _, refusal := range reply.Refusals {
			problems = append(problems, fmt.Sprintf("refused (%s): %s", refusal.Cause, changelog.Line(changes[refusal.Index])))
		}
		debts = reply.Debts
	}
	for _, debtor := range slices.Sorted(maps.Keys(debts)) {
		problems = append(problems, fmt.Sprintf("%s is short by %d, which is taken from whatever comes in", debtor, debts[debtor]))
	}
	_, err = l.applyV5(&moneyv1.Command{Change: &moneyv1.Command_ReleaseWithdrawals{ReleaseWithdrawals: &pb.ReleaseWithdrawalsRequest{}}})
	return problems, err
}

// endOf gives a plan a hash, so that staff confirm just what they were shown.
func endOf(plan *changelog.Plan, files []string) End {
	end := End{Entries: uint64(len(plan.Changes)), File: strings.Join(files, ", "), Restorable: true}
	var all []byte
	for _, c := range plan.Changes {
		all = fmt.Appendln(all, money.LifeOf(c), c.Serial, c.Time)
		end.Time, _ = time.Parse(time.RFC3339, c.Time) // A line without a date shows none.
	}
	sum := proof.Sum(all)
	end.Hash = hashOf(sum[:])
	return end
}

// owners has who has each name, as of a left-out change. The lines themselves do not say.
type owners struct{ accounts, operators map[string][]byte }

func (l *ledger) owners() owners {
	o := owners{map[string][]byte{}, map[string][]byte{}}
	all, _ := l.money.Inspect(&pb.InspectRequest{}) // The redo has shown that it answers.
	for _, a := range all.GetAccounts() {
		o.accounts[a.Name] = money.FirstOwner(a)
	}
	for _, operator := range all.GetOperators() {
		o.operators[operator.Name] = operator.Key
	}
	return o
}

// decisionOf must be given the left-out changes in order. It returns nil for all but transfers, convictions and revocations.
func (o owners) decisionOf(c *pb.Change) *moneyv1.Decision {
	cmd, d := &moneyv1.Command{}, &moneyv1.Decision{}
	switch change := c.Change.(type) {
	case *pb.Change_CreateAccount:
		o.accounts[change.CreateAccount.Name] = change.CreateAccount.Owner
	case *pb.Change_CreateOperator:
		o.operators[change.CreateOperator.Name] = change.CreateOperator.Key
	case *pb.Change_FundAccount:
		cmd.Change, d.Owner = &moneyv1.Command_FundAccount{FundAccount: change.FundAccount}, o.accounts[change.FundAccount.Account]
	case *pb.Change_FundOperator:
		cmd.Change, d.Owner = &moneyv1.Command_FundOperator{FundOperator: change.FundOperator}, o.operators[change.FundOperator.Operator]
	case *pb.Change_WithdrawFunds:
		cmd.Change, d.Owner = &moneyv1.Command_WithdrawFunds{WithdrawFunds: change.WithdrawFunds}, o.accounts[change.WithdrawFunds.Account]
	case *pb.Change_WithdrawEarnings:
		cmd.Change, d.Owner = &moneyv1.Command_WithdrawEarnings{WithdrawEarnings: change.WithdrawEarnings}, o.operators[change.WithdrawEarnings.Operator]
	case *pb.Change_Convict_:
		cmd.Change = &moneyv1.Command_Convict{Convict: change.Convict.Conviction}
	case *pb.Change_Overturn:
		cmd.Change = &moneyv1.Command_Overturn{Overturn: change.Overturn}
	case *pb.Change_Revoke:
		cmd.Change = &moneyv1.Command_Revoke{Revoke: change.Revoke}
	}
	if cmd.Change == nil {
		return nil
	}
	d.Command = money.EncodeV5(cmd)
	return d
}

// isEntered reports whether somebody asked for a change, and could again.
func isEntered(c *pb.Change) bool {
	switch c.Change.(type) {
	case *pb.Change_CreateAccount, *pb.Change_CreateOperator,
		*pb.Change_Edit_, *pb.Change_UpdateAccount, *pb.Change_UpdateChannel, *pb.Change_JoinWorker, *pb.Change_RetireWorker:
		return true
	}
	return false
}
