package playlist

import (
	"slices"
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// A referee may find a low-latency channel's bytes wrong after they were shown. Playlists cannot change, so a view lists such bytes apart.
// See journal/bugs/checks/half-withdrawn-video.md.

const (
	// MaxWithdrawn bounds the hashes of one Withdraw. It is every rendition of a segment, whole and in parts.
	MaxWithdrawn = proof.MaxRenditions * (proof.MaxParts + 1)
	// maxWithdrawals bounds those that a channel keeps. The oldest are dropped.
	maxWithdrawals = 4096
	// wrongOutputsKeptFor is how long recorders have to hear of a wrong output, from the time that the group does.
	wrongOutputsKeptFor = time.Hour
)

// A Withdrawal names a listed rendition, or a part's media, that must no longer be served.
type Withdrawal struct {
	Position proof.Position
	Hash     proof.Hash
}

// Withdrawn reports whether a position's rendition or part with this hash was found wrong.
func (v *View) Withdrawn(position proof.Position, hash proof.Hash) bool {
	return slices.Contains(v.Withdrawals, Withdrawal{position, hash})
}

func validWithdraw(m *pb.Withdraw) bool {
	return len(m.Hashes) <= MaxWithdrawn && !slices.ContainsFunc(m.Hashes, func(hash []byte) bool { return !validDigest(hash) })
}

// A wrongOutput is one that a Withdraw has named. It is kept even if its entry is forgotten, since a recording may have it.
type wrongOutput struct {
	Withdrawal
	until Time
}

// OwesWithdrawal reports whether the group has yet to be told of an output that a referee found wrong.
// Nothing is owed for a position that came after the channel's last parts.
func (m *Machine) OwesWithdrawal(channel string, w Withdrawal) bool {
	ch := m.channels[channel]
	return ch.hasBroadcast() && w.Position < ch.next() && ch.mayHaveParts(w.Position) && !ch.knowsWrong(w)
}

func (ch *channel) mayHaveParts(position proof.Position) bool {
	if s := ch.slot(position); s != nil && len(s.committed.Parts) > 0 {
		return true
	}
	return ch.partsEnd > 0 && position <= ch.partsEnd // The first part of that one may be on its way.
}

func (ch *channel) knowsWrong(w Withdrawal) bool {
	return slices.ContainsFunc(ch.wrongOutputs, func(known wrongOutput) bool { return known.Withdrawal == w })
}

// withdraw runs Withdraw.
func (ch *channel) withdraw(now Time, cmd *pb.Withdraw, out *Outcome) Result {
	position := proof.Position(cmd.Position)
	if position >= ch.next() || position < ch.shown.oldest() && !ch.mayHaveParts(position) {
		return Result{Refusal: ErrTooLate}
	}
	for _, hash := range cmd.Hashes {
		if w := (Withdrawal{position, hashOf(hash)}); !ch.knowsWrong(w) {
			ch.wrongOutputs = withNewest(ch.wrongOutputs, wrongOutput{w, now.Add(wrongOutputsKeptFor)})
		}
	}
	if ch.withdrawSpoiled(position, position) {
		ch.shown.revision++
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
		for _, hash := range spoiledBy(wrong.Hash, s.partsAt(wrong.Position), s.renditionsAt(wrong.Position)) {
			if w := (Withdrawal{wrong.Position, hash}); !slices.Contains(s.withdrawals, w) {
				s.withdrawals, changed = withNewest(s.withdrawals, w), true
			}
		}
	}
	return changed
}

func (ch *channel) wrongOutputsExpire() Time {
	if len(ch.wrongOutputs) == 0 {
		return never
	}
	return ch.wrongOutputs[0].until
}

func (ch *channel) expireWrongOutputs(now Time) {
	for ch.wrongOutputsExpire() <= now {
		ch.wrongOutputs = ch.wrongOutputs[1:]
	}
	if len(ch.wrongOutputs) == 0 {
		ch.wrongOutputs = nil // An idle channel keeps no array.
	}
}

// sweepWithdrawals drops those of forgotten entries.
func (s *window) sweepWithdrawals() {
	if forgotten := func(w Withdrawal) bool { return w.Position < s.oldest() }; slices.ContainsFunc(s.withdrawals, forgotten) {
		s.withdrawals = slices.DeleteFunc(slices.Clone(s.withdrawals), forgotten)
	}
}

func (w Withdrawal) proto() *pb.Withdrawal {
	return &pb.Withdrawal{Position: uint64(w.Position), Hash: w.Hash[:]}
}

func withdrawalOf(m *pb.Withdrawal) Withdrawal {
	return Withdrawal{proof.Position(m.GetPosition()), hashOf(m.GetHash())}
}

func (w wrongOutput) proto() *pb.WrongOutput {
	return &pb.WrongOutput{Withdrawal: w.Withdrawal.proto(), Until: uint64(w.until)}
}

func wrongOutputOf(m *pb.WrongOutput) wrongOutput {
	return wrongOutput{withdrawalOf(m.Withdrawal), Time(m.Until)}
}
