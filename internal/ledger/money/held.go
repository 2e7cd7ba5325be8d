package money

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Held returns the convictions whose bonds are held.
func (m *Machine) Held() []*pb.Conviction {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Clone(m.funds.held)
}
