package money

import pb "github.com/tombola-live/tombola/api/tombola/v1"

// Terms are all that Hooks have told of a channel.
type Terms struct {
	// Channel is nil if the catalog has none of the name.
	Channel       *pb.Channel
	Ends          uint32
	Suspended     bool
	AccessVersion uint64
}

// TermsOf is for a playlist group that must be told again.
func (m *Machine) TermsOf(name string) Terms {
	m.mu.RLock()
	defer m.mu.RUnlock()
	c := m.catalog.channels[name]
	if c == nil {
		return Terms{}
	}
	a := m.catalog.accounts[c.Account]
	return Terms{c, c.Ends + a.Ends, c.Suspended || a.Suspended, m.catalog.accessVersion(c)}
}

// ChannelNames returns those of an account's channels, or nil if it has more than the limit.
func (m *Machine) ChannelNames(account string, limit int) (names []string) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if a := m.catalog.accounts[account]; a != nil && len(a.channels) <= limit {
		for _, c := range a.channels {
			names = append(names, c.Name)
		}
	}
	return names
}
