package money

import (
	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Hooks tell the rest of a node what its machine has applied. They run inside Apply and Restore, so they
// must be quick and must not call the machine. After a restart they hear again of all that the log holds.
type Hooks struct {
	// Cell is the node's. Order and Access hear only of the channels that have been in it.
	Cell uint32
	// Applied is given each entry of version 6 or later, the mark before it, and the state after it. It may keep them.
	Applied func(follows *moneyv1.Mark, entry *moneyv1.Batch_Entry, after *moneyv1.Moment)
	// Unlocked is given each withdrawal that has waited out its period.
	Unlocked func(*moneyv1.Unlock)
	// Order is given how often a channel's broadcast has had to end, and whether it may begin another.
	Order func(channel string, ends uint32, suspended bool)
	// Counted comes just before an Order, with the last of those ends.
	Counted func(ends []*pb.CountedEnd)
	// Ending comes before an Order that raises that count now, and not in a released build's log or a snapshot.
	Ending func(channel string)
	// Access is given each channel that ConcernsPlaylist, and the feed's version at the last change to who may watch it, or 0.
	Access func(channel *pb.Channel, version uint64)
}

// Hook must come before the first command.
func (m *Machine) Hook(hooks Hooks) { m.hooks = hooks }

func (s *catalog) order(c *pb.Channel) {
	if !HasBeenIn(c, s.hooks.Cell) {
		return
	}
	a := s.accounts[c.Account]
	if ends := c.Ends + a.Ends; ends > 0 && s.hooks.Order != nil {
		if s.hooks.Counted != nil {
			s.hooks.Counted(c.CountedEnds)
		}
		s.hooks.Order(c.Name, ends, c.Suspended || a.Suspended)
	}
	if ConcernsPlaylist(c) && s.hooks.Access != nil {
		s.hooks.Access(c, s.accessVersion(c))
	}
}

// ConcernsPlaylist reports whether a channel's playlist group must know who may watch it, or what is recorded.
func ConcernsPlaylist(c *pb.Channel) bool {
	return c.AccessVersion > 0 || c.Settings.GetRecording().GetChangedUnixMs() > 0
}

func (s *catalog) orderChannels(a *account) {
	for _, c := range a.channels {
		s.order(c)
	}
}
