package cell

import pb "github.com/tombola-live/tombola/api/tombola/v1"

// Inspect returns the standby money that is left, and what the money group has yet to take.
func (m *Machine) Inspect() *pb.InspectCellResponse {
	m.mu.RLock()
	defer m.mu.RUnlock()
	reply := &pb.InspectCellResponse{Standby: m.Standby.Allowances(), QueuedBytes: uint64(m.Standby.QueuedBytes())}
	for _, b := range m.state.Bans {
		if b.MoneyVersion == 0 {
			reply.Verdicts++
		}
	}
	for _, o := range m.state.Orders {
		if o.MoneyVersion == 0 {
			reply.Orders = append(reply.Orders, o.Order)
		}
	}
	return reply
}
