package money

import "github.com/tombola-live/tombola/proof"

// CheckRun says whether the run key may be certified again: it is one of this gateway's, and the gateway is not revoked.
func (m *Machine) CheckRun(name string, run []byte) error {
	if m.Revoked(proof.RoleGateway, name) {
		return Refuse(Denied, "gateway %q is revoked", name)
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	if g := m.membership.gateways[name]; g == nil || g.incarnation(run) == nil {
		return Refuse(Invalid, "key %.32x is not a run of gateway %q; restart the gateway", run, name)
	}
	return nil
}
