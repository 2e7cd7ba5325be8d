package money

import (
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/internal/version"
)

// ActiveVersion returns the one that every node of the network writes.
func (m *Machine) ActiveVersion() uint32 { return max(m.active.Load(), version.Oldest) }

// VersionOf returns the version with which a command goes to the log. Only the founding, a raise and its mirror go above the active one.
func (m *Machine) VersionOf(cmd *moneyv1.Command) uint32 {
	if cmd.GetFound() != nil && m.Stats().RoundMs == 0 {
		return version.Newest
	}
	return max(m.ActiveVersion(), cmd.GetRaiseVersion().GetVersion(), cmd.GetMirror().GetActiveVersion())
}

// CheckActive refuses a command that sets a field of a later version than the active one. A node of the last release could not apply that.
func CheckActive(cmd *moneyv1.Command, active uint32) error {
	if field := version.InactiveField(cmd, active); field != nil {
		return Refuse(Unmet, "%s needs version %d; upgrade every node, and run `tombola upgrade finalize` first", field.Name(), version.Since(field))
	}
	return nil
}

// PresentGateways names those that are not absent.
func (m *Machine) PresentGateways() []string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Clone(m.membership.present)
}

// GatewayNames has all that have joined, and have neither left nor been removed.
func (m *Machine) GatewayNames() []string {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.expectedGateways()
}
