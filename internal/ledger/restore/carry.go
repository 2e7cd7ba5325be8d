package restore

import (
	"cmp"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
)

// A Report says what became of the left-out decisions. Each of their clauses is in one list.
type Report struct {
	// Carried hold in the restored ledger, and Waiting will once it has their subjects or their money.
	Carried    []string `json:"carried"`
	Waiting    []string `json:"waiting"`
	EnterAgain []string `json:"enter_again"`
	// Doubtful may not be meant for the channel that has their name.
	Doubtful []string `json:"doubtful"`
	// Namesakes are about an account, an operator or a channel whose name is another's in the restored ledger.
	Namesakes  []string `json:"namesakes"`
	Superseded []string `json:"superseded"`
	// Keyless names the channels whose stream keys nobody holds.
	Keyless []string `json:"keyless"`
}

// A leftOut is a decision that the restored branch lacks.
type leftOut struct {
	*moneyv1.Decision
	// objection returns what that branch's own later history makes of a clause, or NotCarried if it has nothing against it.
	objection func(money.Clause) money.CarryResult
}

func noObjection(money.Clause) money.CarryResult { return money.NotCarried }

type judgedClause struct {
	money.Clause
	// whole is the decision that it is part of.
	whole  *moneyv1.Decision
	result money.CarryResult
}

// carryOver makes what it may of some decisions, in order. It reports only then, since each can change what becomes of the others.
func carryOver(m *money.Machine, decisions []leftOut) Report {
	var judged []judgedClause
	deleted, lived := deletedBy(decisions), livingIn(m, decisions)
	for _, d := range decisions {
		clauses := money.ClausesOf(d.Decision)
		if deletion := m.DeletionImpliedBy(d.Decision); deletion != nil && !deleted[channelOf(deletion)] {
			clauses, deleted[channelOf(deletion)] = append(money.ClausesOf(deletion), clauses...), true
		}
		for _, c := range clauses {
			objection, about := d.objection(c), channelOf(c.Decision)
			if objection == money.Doubtful && !lived[about] {
				objection = money.NotCarried // It was another channel of the name that was used.
			}
			judged = append(judged, judgedClause{c, d.Decision, carry(m, c, objection, deleted[about])})
		}
	}
	return reportOn(m, judged)
}

// carry is told whether another left-out decision deletes the clause's channel.
func carry(m *money.Machine, c money.Clause, objection money.CarryResult, deleted bool) money.CarryResult {
	makesPrivate := money.CommandOf(c.Decision).GetUpdateChannel().GetSettings().GetPrivate()
	switch {
	case objection == money.Doubtful:
		return money.Doubtful
	case objection == money.Superseded && !m.HasKeyReplacedBy(c.Decision):
		return money.Superseded
	case c.Kind == money.Ordinary:
		return money.NotCarried
	case makesPrivate && deleted && m.Presence(c.Decision) == money.Missing:
		return money.Superseded // Or it would wait for the name, and fall on a successor.
	}
	return m.Carry(c.Decision)
}

type channel struct {
	name     string
	creation uint64
}

func channelOf(d *moneyv1.Decision) channel {
	c := channel{name: money.ChannelNamed(money.CommandOf(d))}
	if len(d.Creations) > 0 {
		c.creation = d.Creations[len(d.Creations)-1]
	}
	return c
}

func deletesChannel(d *moneyv1.Decision) bool {
	return money.CommandOf(d).GetUpdateChannel().GetDelete()
}

func deletedBy(decisions []leftOut) map[channel]bool {
	deleted := map[channel]bool{}
	for _, d := range decisions {
		if deletesChannel(d.Decision) {
			deleted[channelOf(d.Decision)] = true
		}
	}
	return deleted
}

// livingIn returns the channels that some decisions may delete, and that a ledger may have.
func livingIn(m *money.Machine, decisions []leftOut) map[channel]bool {
	living := map[channel]bool{}
	for _, d := range decisions {
		about := cmp.Or(m.DeletionImpliedBy(d.Decision), d.Decision)
		subject := m.Presence(about)
		living[channelOf(about)] = subject == money.Present || subject == money.Unidentified
	}
	return living
}

func reportOn(m *money.Machine, judged []judgedClause) Report {
	lines := map[money.CarryResult][]string{}
	waiting := map[*moneyv1.Decision]bool{}
	for _, d := range m.Waiting() { // Some may be from earlier restores.
		waiting[d], lines[money.Waits] = true, append(lines[money.Waits], money.Describe(money.CommandOf(d)))
	}
	dropUnsafeEntries(m, judged)
	resumeDeletedNames(m, judged)
	neededAccounts := map[string]bool{}
	for _, c := range judged {
		if creation := m.AccountNeededBy(c.Decision); creation != nil && !neededAccounts[creation.GetCreateAccount().Name] {
			neededAccounts[creation.GetCreateAccount().Name] = true
			lines[money.NotCarried] = append(lines[money.NotCarried], money.Describe(creation))
		}
		line := money.Describe(money.CommandOf(c.Decision))
		if c.result != money.Waits {
			lines[c.result] = append(lines[c.result], line)
		} else if !waiting[c.Decision] && !slices.Contains(lines[money.Waits], line) {
			lines[money.Carried] = append(lines[money.Carried], line) // A later clause brought its subject.
		}
	}
	list := func(lines []string) []string { return append([]string{}, lines...) } // JSON has an empty one as [].
	return Report{
		Carried: list(lines[money.Carried]), Waiting: list(lines[money.Waits]), EnterAgain: list(lines[money.NotCarried]),
		Doubtful: list(lines[money.Doubtful]), Namesakes: list(lines[money.Namesake]), Superseded: list(lines[money.Superseded]), Keyless: list(m.Keyless()),
	}
}

// dropUnsafeEntries keeps staff from entering what would undo a later decision, or fall on a namesake.
func dropUnsafeEntries(m *money.Machine, judged []judgedClause) {
	later := map[string][]*moneyv1.Decision{}
	for i, c := range slices.Backward(judged) {
		isSetAgain := slices.ContainsFunc(later[c.Setting], func(d *moneyv1.Decision) bool { return money.MayShareSubject(d, c.Decision) })
		if c.Setting != "" {
			later[c.Setting] = append(later[c.Setting], c.Decision)
		}
		switch subject := m.Presence(c.Decision); {
		case c.result != money.NotCarried:
		case subject == money.NameTaken:
			judged[i].result = money.Namesake
		case subject == money.Deleted, m.JoinsConvict(c.Decision), isSetAgain && money.CommandOf(c.Decision).GetCreateChannel() == nil:
			judged[i].result = money.Superseded
		}
	}
}

// resumeDeletedNames makes the resumptions that staff should enter again, and cannot.
func resumeDeletedNames(m *money.Machine, judged []judgedClause) {
	for i, c := range judged {
		if c.result != money.NotCarried || !m.ResumesDeletedName(c.Decision) || m.Presence(c.whole) != money.Deleted {
			continue
		}
		judged[i].result = m.Carry(c.Decision)
		for j, earlier := range judged[:i] {
			if earlier.Setting == c.Setting && (earlier.result == money.Carried || earlier.result == money.Waits) {
				judged[j].result = money.Superseded
			}
		}
	}
}
