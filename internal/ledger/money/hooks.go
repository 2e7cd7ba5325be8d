package money

import (
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Hooks tell the rest of a node what its machine has applied. They run inside Apply and Restore, so they
// must be quick and must not call the machine. After a restart they hear again of all that the log holds.
type Hooks struct {
	// Log is given each change that a restore must not undo. It must not keep it.
	Log func(*pb.Change)
	// Order is given how often a channel's broadcast has had to end, and whether it may begin another.
	Order func(channel string, ends uint32, suspended bool)
}

// Hook must come before the first command.
func (m *Machine) Hook(hooks Hooks) { m.hooks = hooks }

// log numbers a change, and passes it on.
func (s *state) log(c *pb.Change) {
	if !s.upgraded || s.redoing {
		return
	}
	life := s.lineage.Present
	life.Changes++
	if s.hooks.Log != nil {
		c.RestoredUnixMs, c.Serial, c.Time = life.RestoredUnixMs, life.Changes, time.UnixMilli(s.now).UTC().Format(time.RFC3339)
		s.hooks.Log(c)
	}
}

func (s *state) order(c *pb.Channel) {
	a := s.accounts[c.Account]
	if ends := c.Ends + a.Ends; ends > 0 && s.hooks.Order != nil {
		s.hooks.Order(c.Name, ends, c.Suspended || a.Suspended)
	}
}

func (s *state) orderChannels(a *account) {
	for _, c := range a.channels {
		s.order(c)
	}
}
