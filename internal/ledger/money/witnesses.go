package money

import (
	"bytes"
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/witness"
)

// setWitnesses keeps the list in the feed, which brings it to gateways.
func (s *membership) setWitnesses(proposed *pb.Witnesses) error {
	list := s.witnesses[proposed.Cell]
	next := witness.Replace(list, proposed, s.feed.version+1)
	switch {
	case next == nil:
		return Refuse(Unmet, "the list of witnesses has changed since version %d", proposed.GetVersion())
	case next.Version != list.GetVersion():
		s.feed.drop(list)
		next.Cell, s.witnesses[proposed.Cell] = proposed.Cell, next
		s.feed.touch(next)
	case list != nil:
		list.Former = next.Former
	}
	return nil
}

// Witnesses returns a cell's list.
func (m *Machine) Witnesses(cell uint32) *pb.Witnesses {
	m.mu.RLock()
	defer m.mu.RUnlock()
	stored := m.membership.witnesses[cell]
	return &pb.Witnesses{Version: stored.GetVersion(), Addresses: stored.GetAddresses(), Former: stored.GetFormer()}
}

// RecentLinkAddresses returns those of a cell's incarnations that have lately started or reported.
func (m *Machine) RecentLinkAddresses(cell uint32) (addresses []string) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for name, g := range m.membership.gateways {
		if g.Absent && !g.Left || m.membership.removed(name) { // An earlier incarnation may outlive the one that left.
			continue
		}
		for _, incarnation := range g.incarnations {
			if incarnation.Start.Cell == cell && !incarnation.Left && m.round-incarnation.Heard <= roundsIn(m.rules, absentAfter) {
				addresses = append(addresses, incarnation.Start.LinkAddress)
			}
		}
	}
	return addresses
}

// LinkAddress returns that of a gateway's newest incarnation, or "".
func (m *Machine) LinkAddress(name string) string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if g := m.membership.gateways[name]; g != nil {
		return g.LinkAddress
	}
	return ""
}

// HasSuccessor reports whether a gateway is announced at this link address with another run.
func (m *Machine) HasSuccessor(address string, run []byte) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.ContainsFunc(m.membership.present, func(name string) bool {
		return m.membership.gateways[name].LinkAddress == address && !bytes.Equal(m.membership.gateways[name].Run, run)
	})
}
