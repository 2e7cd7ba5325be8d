package money

import (
	"bytes"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// HeldConviction returns the one for which a worker's bond is held, or nil.
func (m *Machine) HeldConviction(key proof.Key) *pb.Conviction {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.funds.heldConviction(key)
}

func (s *funds) heldConviction(key proof.Key) *pb.Conviction {
	if w := s.workers[key]; w != nil && w.HeldUntil > 0 {
		return s.holding(w)
	}
	return nil
}

// ConvictedOf returns the held conviction of a receipt's worker, if a verdict on that receipt would add nothing to it. Otherwise it returns nil.
func (m *Machine) ConvictedOf(receipt *proof.Receipt) *pb.Conviction {
	id := ConvictionID(receipt)
	m.mu.RLock()
	defer m.mu.RUnlock()
	noted := m.funds.convicts[string(receipt.Worker[:])].GetEvidence()
	// While the ledger is paused after a restore, the conviction may yet be overturned by a change that is to be repeated.
	if m.paused() || !slices.ContainsFunc(noted, func(earlier []byte) bool { return bytes.Equal(earlier, id) }) {
		return nil
	}
	return m.funds.heldConviction(receipt.Worker)
}
