package playlist

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/playlist/v1"
	"github.com/tombola-live/tombola/proof"
)

// A referee may find a low-latency channel's bytes wrong after they were shown. Playlists cannot change, so a view lists such bytes apart.

const (
	// MaxWithdrawn bounds the hashes of one Withdraw. It is every rendition of a segment, whole and in parts.
	MaxWithdrawn = proof.MaxRenditions * (proof.MaxParts + 1)
	// maxWithdrawals bounds those that a channel keeps. The oldest are dropped.
	maxWithdrawals = 4096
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

// withdraw runs Withdraw.
func (ch *channel) withdraw(cmd *pb.Withdraw, out *Outcome) Result {
	s, position := &ch.shown, proof.Position(cmd.Position)
	if position < s.oldest() || position >= ch.next() {
		return Result{Refusal: ErrTooLate}
	}
	all := slices.Clip(s.withdrawals)
	for _, hash := range cmd.Hashes {
		if w := (Withdrawal{position, hashOf(hash)}); !slices.Contains(all, w) {
			all = append(all, w)
		}
	}
	if len(all) > len(s.withdrawals) {
		s.withdrawals, s.revision = all[max(len(all)-maxWithdrawals, 0):], s.revision+1
		out.Changed = append(out.Changed, ch.name)
	}
	return Result{}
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
	return Withdrawal{proof.Position(m.Position), hashOf(m.Hash)}
}
