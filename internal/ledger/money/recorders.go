package money

import (
	"slices"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// RecorderFeed returns the money group's part of a recorder's feed.
func (m *Machine) RecorderFeed(takedowns *pb.TakedownCursor) (*pb.Feed, error) {
	return read(m, func() (*pb.Feed, error) {
		return &pb.Feed{
			RestoreEpoch: restoreEpochOf(m.lineage.Present), EarlierEpochs: m.earlierEpochs(),
			Gateways: m.membership.gatewaysNamed(slices.DeleteFunc(keys(m.membership.gateways), m.membership.removed)), Revoked: m.membership.allRevoked(), Takedowns: m.catalog.takedownFeed(takedowns),
		}, nil
	})
}

// RestoreEpoch returns the date of the last restore, in Unix ms, or 0. Broadcasts that began before it have lower numbers.
func (m *Machine) RestoreEpoch() uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return restoreEpochOf(m.lineage.Present)
}

func restoreEpochOf(life *pb.Life) uint64 { return uint64(max(life.GetRestoredUnixMs(), 0)) }

func (s *state) earlierEpochs() []uint64 {
	epochs := []uint64{0}
	for _, life := range s.lives() {
		epochs = append(epochs, restoreEpochOf(life))
	}
	epochs = slices.Compact(epochs) // An upgrade begins a life, but no epoch.
	return epochs[:len(epochs)-1]   // The last is the present one.
}

// RecordedChannel returns a channel's record, which must not be changed, or nil unless it has a setting for recording.
func (m *Machine) RecordedChannel(name string) *pb.Channel {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if c := m.catalog.channels[name]; c.GetSettings().GetRecording() != nil && !c.Deleted {
		return c
	}
	return nil
}
