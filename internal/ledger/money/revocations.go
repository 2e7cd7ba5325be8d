package money

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

// A holder is a role and a name. Keys are revoked by these, since whoever lost a key file may have no copy.
type holder struct{ role, name string }

func holderOf(h *pb.Holder) holder { return holder{h.Role, h.Name} }

func (s *membership) revoke(h *pb.Holder) (*pb.Holder, error) {
	roles := []string{"ledger", "gateway", "referee", "admin"}
	if s.since(version6) {
		roles = append(roles, "ingest", "recorder")
	}
	if s.since(version.V8) {
		roles = append(roles, "cell")
	}
	if !slices.Contains(roles, h.Role) {
		return nil, Refuse(Invalid, "role %.80q is not one of %s", h.Role, strings.Join(roles, ", "))
	}
	if err := CheckName(h.Role, h.Name); err != nil {
		return h, err
	}
	h = &pb.Holder{Role: h.Role, Name: h.Name, EndsUnnamedTokens: s.since(version7) && h.Role == proof.RoleAdmin.String()}
	if earlier := s.revoked[holderOf(h)]; earlier != nil {
		if earlier.EndsUnnamedTokens == h.EndsUnnamedTokens {
			return h, nil
		}
		s.feed.drop(earlier)
	}
	// There is no limit: a thief with an admin key would fill it, and could then not be revoked.
	s.revoked[holderOf(h)] = h
	s.feed.touch(h)
	s.countChange(inLogs4And5)
	// The gateway's books stay in escrow: honest workers may hold their tickets.
	if g := s.gateways[h.Name]; g != nil && s.removed(h.Name) {
		g.Absent = true
		s.present = slices.DeleteFunc(s.present, s.removed)
		s.feed.touch(g.Gateway)
	}
	return h, nil
}

func (s *membership) removed(gateway string) bool {
	return s.revoked[holder{proof.RoleGateway.String(), gateway}] != nil
}

func (s *membership) allRevoked() []*pb.Holder {
	return slices.SortedFunc(maps.Values(s.revoked), func(a, b *pb.Holder) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
	})
}

// ErrRevoked refuses a holder's call.
func ErrRevoked(h *pb.Holder) error {
	return Refuse(Denied, "%s %q is revoked; issue a key under a new name", h.Role, h.Name)
}

// permitCaller refuses a command that was let in just before its caller's revocation.
func (s *membership) permitCaller(caller *moneyv1.Caller) error {
	if s.removed(caller.GetGateway()) {
		return ErrRevoked(&pb.Holder{Role: proof.RoleGateway.String(), Name: caller.Gateway})
	}
	if h := caller.GetHolder(); h != nil && s.revoked[holderOf(h)] != nil {
		return ErrRevoked(h)
	}
	return nil
}

// noteCaller keeps a holder for staff who review the keys in use. Only the network's key can issue more of them.
func (s *membership) noteCaller(h *pb.Holder) {
	if h != nil && !slices.ContainsFunc(s.callers, func(known *pb.Holder) bool { return holderOf(known) == holderOf(h) }) {
		s.callers = append(slices.Clip(s.callers), h)
	}
}

// AllRevoked returns the holders whose keys are refused.
func (m *Machine) AllRevoked() []*pb.Holder {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.allRevoked()
}

// Revoked reports whether the keys of this role and name are refused.
func (m *Machine) Revoked(role proof.Role, name string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.membership.revoked[holder{role.String(), name}] != nil
}

// Bonded reports whether a key is that of an active worker.
func (m *Machine) Bonded(key proof.Key) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	w := m.funds.workers[key]
	return w != nil && w.Standing == pb.Worker_STANDING_ACTIVE
}
