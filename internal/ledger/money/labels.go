package money

import pb "github.com/tombola-live/tombola/api/tombola/v1"

// ChannelRecord returns that of a name, deleted or not, or nil. The caller must not change it.
func (m *Machine) ChannelRecord(name string) *pb.Channel {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.catalog.channels[name]
}

// Labels returns what a channel's events say of it.
func (m *Machine) Labels(name string) (*pb.ChannelLabels, error) {
	c := m.ChannelRecord(name)
	if c == nil {
		return nil, errNoChannel(name)
	}
	return &pb.ChannelLabels{Account: c.Account, CreationId: c.CreationId, Meta: c.Settings.GetMeta()}, nil
}
