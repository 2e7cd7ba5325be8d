package money

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// RecorderFeed returns the money group's part of a recorder's feed.
func (m *Machine) RecorderFeed() (*pb.Feed, error) {
	return read(m, func() (*pb.Feed, error) {
		return &pb.Feed{
			RestoreEpoch: uint64(max(m.lineage.Present.RestoredUnixMs, 0)),
			Gateways:     m.gatewaysNamed(slices.DeleteFunc(keys(m.gateways), m.removed)), Revoked: m.allRevoked(),
		}, nil
	})
}

// RecordedChannel returns a channel's record, which must not be changed, or nil unless it has a setting for recording.
func (m *Machine) RecordedChannel(name string) *pb.Channel {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if c := m.channels[name]; c.GetSettings().GetRecording() != nil && !c.Deleted {
		return c
	}
	return nil
}
