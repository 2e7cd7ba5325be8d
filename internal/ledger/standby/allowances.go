package standby

import "maps"

// Allowances returns what is left to sell, by account.
func (s *State) Allowances() map[string]uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return maps.Clone(s.allowances)
}
