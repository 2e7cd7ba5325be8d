package playview

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// A Withdrawal names a listed rendition, or a part's media, that must no longer be served.
type Withdrawal struct {
	Position proof.Position
	ResultID ResultID
}

// Withdrawn reports whether a position's rendition or part was found wrong.
func (v *View) Withdrawn(position proof.Position, id ResultID) bool {
	return slices.Contains(v.Withdrawals, Withdrawal{Position: position, ResultID: id})
}

// Withdrawing returns the view as it will be once the group has been told that these outputs are wrong.
func (v *View) Withdrawing(wrong []Withdrawal) *View {
	var more []Withdrawal
	for _, w := range wrong {
		if w.Position+proof.Position(len(v.Removed)) < v.First || v.Withdrawn(w.Position, w.ResultID) {
			continue
		}
		for _, id := range SpoiledBy(w.ResultID, v.PartsAt(w.Position), v.renditionsAt(w.Position)) {
			more = append(more, Withdrawal{Position: w.Position, ResultID: id})
		}
	}
	if more == nil {
		return v
	}
	next := *v
	next.Withdrawals = slices.Concat(v.Withdrawals, more)
	return &next
}

func (v *View) renditionsAt(position proof.Position) []Rendition {
	for _, entries := range [][]Entry{v.Removed, v.Entries} {
		if i := slices.IndexFunc(entries, func(e Entry) bool { return e.Position == position }); i >= 0 {
			return entries[i].Renditions
		}
	}
	return nil
}

// A WrongOutput is one that a Withdraw has named. A recording may have it, so it is kept until a recorder confirms that none does.
type WrongOutput struct {
	Withdrawal
	// Broadcast tells it from what had its position before a restore, since broadcasts are numbered from the date of the last one.
	// It is the number of its own broadcast, or of a later one.
	Broadcast uint64
}

// Proto encodes the withdrawal.
func (w Withdrawal) Proto() *pb.Withdrawal {
	return &pb.Withdrawal{Position: uint64(w.Position), ResultId: w.ResultID[:]}
}

// WithdrawalOf decodes a withdrawal.
func WithdrawalOf(m *pb.Withdrawal) Withdrawal {
	return Withdrawal{Position: proof.Position(m.GetPosition()), ResultID: ResultIDFromBytes(m.GetResultId())}
}

// Proto is for feeds and commands.
func (w WrongOutput) Proto() *pb.Withdrawal {
	return &pb.Withdrawal{Position: uint64(w.Position), ResultId: w.ResultID[:], Broadcast: w.Broadcast}
}

// WrongOutputOf undoes Proto.
func WrongOutputOf(m *pb.Withdrawal) WrongOutput {
	return WrongOutput{Withdrawal: WithdrawalOf(m), Broadcast: m.GetBroadcast()}
}
