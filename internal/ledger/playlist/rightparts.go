package playlist

import (
	"slices"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/protocol/pbconv"
	"github.com/tombola-live/tombola/proof"
)

// A verdict on a whole does not say where it differs, so gateways withdraw all its parts. Its referee then names its own
// parts by their hashes, and those that match are served again. See journal/bugs/checks/verdict-withdraws-right-parts.md.

// ValidPartHashes reports whether these could be the hashes of a rendition's first parts.
func ValidPartHashes(hashes [][]byte) bool {
	return len(hashes) <= proof.MaxParts && !slices.ContainsFunc(hashes, func(hash []byte) bool { return len(hash) != len(proof.Hash{}) })
}

// OwesRightParts reports whether a referee's hashes would spare more of a wrong whole's parts.
func (m *Machine) OwesRightParts(channel string, whole playview.Withdrawal, hashes [][]byte) bool {
	ch := m.channels[channel]
	return m.version >= version7 && ch.hasBroadcast() && len(ch.newRightParts(whole, hashes)) > 0
}

// newRightParts returns a listed whole's parts up to the first that differs, less those that are known to be right.
func (ch *channel) newRightParts(whole playview.Withdrawal, hashes [][]byte) (right []playview.Withdrawal) {
	s := &ch.shown
	if whole.Position < s.oldest() {
		return nil
	}
	renditions, parts := s.renditionsAt(whole.Position), s.partsAt(whole.Position)
	listed := slices.IndexFunc(renditions, func(r playview.Rendition) bool { return r.ResultID == whole.ResultID })
	if listed < 0 {
		return nil
	}
	for _, part := range parts {
		r := part.Find(renditions[listed].Name)
		if r == nil || part.Index >= len(hashes) || r.Hash != pbconv.Hash(hashes[part.Index]) {
			break
		}
		if w := (playview.Withdrawal{Position: whole.Position, ResultID: r.ResultID}); !slices.Contains(ch.rightParts, w) {
			right = append(right, w)
		}
	}
	return right
}

// spareRightParts reports whether there were new ones.
func (ch *channel) spareRightParts(whole playview.Withdrawal, hashes [][]byte) bool {
	s, right := &ch.shown, ch.newRightParts(whole, hashes)
	if len(right) == 0 {
		return false
	}
	ch.rightParts = slices.DeleteFunc(slices.Concat(ch.rightParts, right), func(w playview.Withdrawal) bool { return w.Position < s.oldest() })
	s.Withdrawals = slices.DeleteFunc(slices.Clone(s.Withdrawals), func(w playview.Withdrawal) bool { return slices.Contains(right, w) })
	return true
}
