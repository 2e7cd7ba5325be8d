package cell

import (
	"math"
	"slices"

	cellv1 "github.com/tombola-live/tombola/api/tombola/cell/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A gateway that has lost the money group cannot learn what has changed in a channel. But it can learn which channel that is, and leave
// it alone. So a new stream key stops one channel at such a gateway, where a higher floor would stop them all.

const (
	// MaxClosings is how many the cell keeps. Each lease may come with them all. Past that, the floor rises to the oldest.
	MaxClosings = 1000
	// noClosing is a number that no gateway has.
	noClosing = math.MaxUint32
)

// closeChannels also drops the closings that the floor has passed.
func (m *Machine) closeChannels(f *cellv1.Floor) {
	s := m.state
	for _, channel := range f.OnlyChannels {
		if m.closingAt(channel, f.Version) == nil {
			s.Closings = slices.DeleteFunc(s.Closings, func(c *pb.Closing) bool { return c.Channel == channel })
			s.Closings = append(s.Closings, &pb.Closing{Channel: channel, Version: f.Version, Number: m.nextNumber()})
		}
	}
	for _, c := range s.Closings[:max(len(s.Closings)-MaxClosings, 0)] {
		s.Floor = max(s.Floor, c.Version)
	}
	s.Closings = slices.DeleteFunc(s.Closings, func(c *pb.Closing) bool { return c.Version <= s.Floor })
}

// closingAt returns a channel's, if that is of this version or a later one.
func (m *Machine) closingAt(channel string, version uint64) *pb.Closing {
	if i := slices.IndexFunc(m.state.Closings, func(c *pb.Closing) bool { return c.Channel == channel && c.Version >= version }); i >= 0 {
		return m.state.Closings[i]
	}
	return nil
}

func (m *Machine) hasClosed(f *cellv1.Floor) bool { return m.newestClosing(f) != noClosing }

// closingOf returns the number that a gateway must have heard of to leave all of a floor's channels alone, or noClosing.
func (m *Machine) closingOf(f *cellv1.Floor) uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.newestClosing(f)
}

func (m *Machine) newestClosing(f *cellv1.Floor) (number uint32) {
	if len(f.OnlyChannels) == 0 {
		return noClosing
	}
	for _, channel := range f.OnlyChannels {
		c := m.closingAt(channel, f.Version)
		if c == nil {
			return noClosing
		}
		number = max(number, c.Number)
	}
	return number
}
