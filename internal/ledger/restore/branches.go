package restore

import (
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/archive"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// branches has what all branches of a ledger's history did, so that a left-out decision never undoes what the restored one did since.
type branches struct {
	set *archive.Set
	// end and history are the restored branch's.
	end     *archive.End
	history *moneyv1.History
	machine *money.Machine

	bySetting map[string][]placedClause
	// These are by a channel's name. A use is a decision or a broadcast.
	creations map[string][]archive.Decided
	uses      map[string][]archive.Place
	// joins is by a worker's key.
	joins map[string][]*moneyv1.Command
}

type placedClause struct {
	money.Clause
	archive.Place
}

// leftOutOf pairs left-out decisions with what the restored branch has against them.
func leftOutOf(set *archive.Set, end *archive.End, m *money.Machine, decisions []archive.Decided) (all []leftOut) {
	if len(decisions) == 0 {
		return nil
	}
	b := &branches{
		set: set, end: end, history: m.History(), machine: m, uses: set.Starts(),
		bySetting: map[string][]placedClause{}, creations: map[string][]archive.Decided{}, joins: map[string][]*moneyv1.Command{},
	}
	for _, d := range set.Decisions() {
		b.index(d)
	}
	for _, d := range decisions {
		all = append(all, leftOut{b.identified(d), func(c money.Clause) money.CarryResult { return b.objection(d, c) }})
	}
	return all
}

func (b *branches) index(d archive.Decided) {
	cmd := money.CommandOf(d.Decision)
	if name := money.ChannelNamed(cmd); cmd.GetCreateChannel() != nil {
		b.creations[name] = append(b.creations[name], d)
	} else if name != "" {
		b.uses[name] = append(b.uses[name], d.Place)
	}
	if worker := string(cmd.GetJoinWorker().GetRequest().GetWorker()); worker != "" {
		b.joins[worker] = append(b.joins[worker], cmd)
	}
	for _, c := range money.ClausesOf(d.Decision) {
		if c.Setting != "" {
			b.bySetting[c.Setting] = append(b.bySetting[c.Setting], placedClause{c, d.Place})
		}
	}
}

// identified adds its channel's id to a decision that was archived without, if the files lead back to that channel's creation.
// A conviction gets its worker likewise.
func (b *branches) identified(d archive.Decided) *moneyv1.Decision {
	if c := money.CommandOf(d.Decision).GetConvict(); c != nil {
		return b.machine.WithConvict(d.Decision, b.joins[string(c.Worker)])
	}
	if len(d.Creations) > 0 {
		return d.Decision
	}
	creation, found := b.set.NewestLeadingTo(d.Mark, b.creations[channelOf(d.Decision).name])
	if !found {
		return d.Decision
	}
	return &moneyv1.Decision{Command: d.Command, Owner: d.Owner, Nonce: d.Nonce, Creations: money.CreatedBy(money.CommandOf(creation.Decision))}
}

func (b *branches) objection(d archive.Decided, c money.Clause) money.CarryResult {
	switch {
	case deletesChannel(c.Decision) && b.mayHaveUsedSince(d):
		return money.Doubtful // Nobody asked to erase what it has recorded since.
	case c.Kind != money.Lasting && b.hasSetSince(d, c):
		return money.Superseded
	}
	return money.NotCarried
}

// mayHaveUsedSince is about the channel of a left-out decision.
func (b *branches) mayHaveUsedSince(d archive.Decided) bool {
	isSince := b.set.SinceParting(b.history, d.Place)
	if len(d.Creations) == 0 { // Archives of its age tell of no broadcast.
		return isSince(archive.Place{Mark: b.end.Mark, Life: b.end.Life})
	}
	return slices.ContainsFunc(b.uses[channelOf(d.Decision).name], isSince)
}

// hasSetSince reports whether the restored branch has a later value for a clause's setting: its own, or one that it has carried over.
func (b *branches) hasSetSince(d archive.Decided, c money.Clause) bool {
	isSince := b.set.SinceParting(b.history, d.Place)
	return slices.ContainsFunc(b.bySetting[c.Setting], func(later placedClause) bool {
		if c.Kind == money.Replaceable && later.Kind == money.Ordinary {
			return false // An owner's own cap does not lift staff's.
		}
		wasCarried := later.Compare(d.Place) > 0 && money.Spans(b.history.LeftOut).Has(later.Mark)
		isOfSuccessor := len(c.Creations) > 0 && slices.Contains(later.Creations, channelOf(c.Decision).creation)
		return (wasCarried || isSince(later.Place)) && (isOfSuccessor || money.MayShareSubject(later.Decision, c.Decision))
	})
}
