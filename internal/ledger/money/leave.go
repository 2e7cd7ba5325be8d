package money

import (
	"bytes"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

// This file lets a node leave. That revokes nothing: whoever next starts under its name is back.

// checkLeave takes for granted that the service has let only the admin name another node.
func (s *state) checkLeave(caller *moneyv1.Caller, r *pb.LeaveRequest) (err error) {
	switch g := s.membership.gateways[r.Name]; {
	case r.Role == "":
		_, err = s.funds.worker(caller.GetKey())
	case r.Role == proof.RoleIngest.String():
	case r.Role != proof.RoleGateway.String():
		err = Refuse(Invalid, "only a gateway, an ingest process or a worker can leave, and no %.80q", r.Role)
	case g == nil:
		err = Refuse(Unknown, "there is no gateway %.80q", r.Name)
	case !isStaff(caller):
		err = s.membership.checkIncarnation(r.Name, r.Run)
	case !g.Absent: // It may hold a lease, and the only other copy of some segments.
		err = Refuse(Unmet, "gateway %q has reported in the last %v; stop it, and try again after that time", r.Name, absentAfter)
	}
	return err
}

func (s *state) leave(caller *moneyv1.Caller, r *pb.LeaveRequest) (*pb.LeaveResponse, error) {
	switch r.Role {
	case "":
		return new(pb.LeaveResponse), s.funds.retire(s.funds.workers[proof.Key(caller.Key)])
	case proof.RoleIngest.String():
		delete(s.membership.ingests, r.Name)
	default:
		s.membership.gatewayLeaves(s.membership.gateways[r.Name], r.Run)
	}
	return new(pb.LeaveResponse), nil
}

// gatewayLeaves keeps the record and its incarnations, by which its books are paid and its debts are settled.
// run is empty if the admin says that it is gone.
func (s *membership) gatewayLeaves(g *gateway, run []byte) {
	if incarnation := g.incarnation(run); incarnation != nil {
		if incarnation.Left = true; !bytes.Equal(g.Run, run) {
			return
		}
	}
	g.Absent, g.Left = true, true
	s.present = slices.DeleteFunc(s.present, func(name string) bool { return name == g.Name })
	s.feed.touch(g.Gateway)
}

// expectedGateways names those that have neither left nor been removed, in order.
func (s *membership) expectedGateways() []string {
	return slices.DeleteFunc(keys(s.gateways), func(name string) bool { return s.removed(name) || s.gateways[name].Left })
}

// HasLeft reports whether the holder of a role and a name is a gateway that has left.
func (m *Machine) HasLeft(role proof.Role, name string) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	g := m.membership.gateways[name]
	return role == proof.RoleGateway && g != nil && g.Left
}
