package playlist

import (
	"cmp"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A referee may find bytes wrong after they were shown. Playlists cannot change, so a view lists such bytes apart.
// See journal/bugs/checks/half-withdrawn-video.md.

const (
	// MaxWithdrawn bounds the IDs of one Withdraw. It is every rendition of a segment, whole and in parts.
	MaxWithdrawn = proof.MaxRenditions * (proof.MaxParts + 1)
	// maxWithdrawals bounds those that a channel keeps. The oldest are dropped.
	maxWithdrawals = 4096
)

func validWithdraw(m *pb.Withdraw) bool {
	return len(m.ResultIds) <= MaxWithdrawn && ValidPartHashes(m.RightPartHashes) && !slices.ContainsFunc(m.ResultIds, func(id []byte) bool { return !playview.ValidResultID(id) })
}

// OwesWithdrawal reports whether the group has yet to be told of an output that a referee found wrong. earlierBroadcast is as in a Withdraw.
// Without one, nothing is owed for a position that the group knows to have shown only other bytes.
func (m *Machine) OwesWithdrawal(channel string, w playview.Withdrawal, earlierBroadcast uint64) bool {
	ch := m.channels[channel]
	if earlierBroadcast != 0 {
		return !m.HasWrongOutput(channel, playview.WrongOutput{Withdrawal: w, Broadcast: earlierBroadcast})
	}
	mayBeShown := ch.hasBroadcast() && ch.takesWithdrawals(w.Position, m.version) && !ch.listsOnlyOthers(w)
	return mayBeShown && !m.HasWrongOutput(channel, playview.WrongOutput{Withdrawal: w, Broadcast: ch.broadcast.Number})
}

// takesWithdrawals is true of a forgotten position too, since a recording may have it. Before version 7, that held only for parts.
func (ch *channel) takesWithdrawals(position proof.Position, version uint32) bool {
	return position < ch.next() && (version >= version7 || position >= ch.shown.oldest() || ch.mayHaveParts(position))
}

func (ch *channel) listsOnlyOthers(w playview.Withdrawal) bool {
	s := &ch.shown
	if w.Position < s.oldest() || w.Position >= s.next() || ch.mayHaveParts(w.Position) {
		return false
	}
	return !slices.ContainsFunc(s.renditionsAt(w.Position), func(r playview.Rendition) bool { return r.ResultID == w.ResultID })
}

// HasWrongOutput reports whether one waits for a recorder.
func (m *Machine) HasWrongOutput(channel string, wrong playview.WrongOutput) bool {
	ch := m.channels[channel]
	return ch != nil && slices.Contains(ch.wrongOutputs, wrong)
}

func (ch *channel) mayHaveParts(position proof.Position) bool {
	if s := ch.slot(position); s != nil && len(s.committed.Parts) > 0 {
		return true
	}
	return ch.partsEnd > 0 && position <= ch.partsEnd // The first part of that one may be on its way.
}

// withdraw runs Withdraw.
func (ch *channel) withdraw(cmd *pb.Withdraw, version uint32, out *Outcome) Result {
	position := proof.Position(cmd.Position)
	mayBeShown := ch.takesWithdrawals(position, version)
	if !mayBeShown && cmd.EarlierBroadcast == 0 {
		return Result{Refusal: playview.ErrTooLate}
	}
	spared := false
	for _, id := range cmd.ResultIds {
		wrong := playview.WrongOutput{Withdrawal: playview.Withdrawal{Position: position, ResultID: playview.ResultIDFromBytes(id)}, Broadcast: cmp.Or(cmd.EarlierBroadcast, ch.broadcast.Number)}
		if !slices.Contains(ch.wrongOutputs, wrong) {
			ch.wrongOutputs = withNewest(ch.wrongOutputs, wrong)
		}
		if version >= version7 && ch.spareRightParts(wrong.Withdrawal, cmd.RightPartHashes) {
			spared = true
		}
	}
	if mayBeShown && (ch.withdrawSpoiled(position, position) || spared) {
		ch.shown.Revision++
		out.Changed = append(out.Changed, ch.name)
	}
	return Result{}
}

// withNewest returns a copy of a list with one more, and at most maxWithdrawals.
func withNewest[T any](list []T, newest T) []T {
	return append(slices.Clip(list[max(len(list)+1-maxWithdrawals, 0):]), newest)
}

// withdrawSpoiled has the view withdraw all that wrong outputs spoil at some positions. It reports whether any of that is new.
func (ch *channel) withdrawSpoiled(first, last proof.Position) (changed bool) {
	s := &ch.shown
	for _, wrong := range ch.wrongOutputs {
		if wrong.Position < max(first, s.oldest()) || wrong.Position > last {
			continue
		}
		for _, id := range playview.SpoiledBy(wrong.ResultID, s.partsAt(wrong.Position), s.renditionsAt(wrong.Position)) {
			if w := (playview.Withdrawal{Position: wrong.Position, ResultID: id}); !slices.Contains(s.Withdrawals, w) && !slices.Contains(ch.rightParts, w) {
				s.Withdrawals, changed = withNewest(s.Withdrawals, w), true
			}
		}
	}
	return changed
}

// confirmWithdrawal runs ConfirmWithdrawal.
func (m *Machine) confirmWithdrawal(channel string, done playview.WrongOutput) {
	if !m.HasWrongOutput(channel, done) {
		return
	}
	ch := m.channels[channel]
	i := slices.Index(ch.wrongOutputs, done)
	ch.wrongOutputs = slices.Concat(ch.wrongOutputs[:i], ch.wrongOutputs[i+1:])
	m.indexWrongOutputs(ch)
}

func (m *Machine) indexWrongOutputs(ch *channel) {
	if len(ch.wrongOutputs) > 0 {
		m.withWrongOutputs[ch.name] = ch
	} else {
		delete(m.withWrongOutputs, ch.name)
	}
}

// sweepWithdrawals drops those of forgotten entries.
func (s *window) sweepWithdrawals() {
	if forgotten := func(w playview.Withdrawal) bool { return w.Position < s.oldest() }; slices.ContainsFunc(s.Withdrawals, forgotten) {
		s.Withdrawals = slices.DeleteFunc(slices.Clone(s.Withdrawals), forgotten)
	}
}

func savedWrongOutput(w playview.WrongOutput) *pb.WrongOutput {
	return &pb.WrongOutput{Withdrawal: w.Proto()}
}

func savedWrongOutputOf(m *pb.WrongOutput) playview.WrongOutput {
	return playview.WrongOutputOf(m.Withdrawal)
}
