package money

import (
	"time"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// Hooks tell the rest of a node what its machine has applied. They run inside Apply and Restore, so they
// must be quick and must not call the machine. After a restart they hear again of all that the log holds.
type Hooks struct {
	// Applied is given each entry of version 6 or later, the mark before it, and the state after it. It may keep them.
	Applied func(follows *moneyv1.Mark, entry *moneyv1.Batch_Entry, after *moneyv1.Moment)
	// Unlocked is given each withdrawal that has waited out its period.
	Unlocked func(*moneyv1.Unlock)
	// Log is given each change that a restore must not undo. It must not keep it.
	Log func(*pb.Change)
	// Redone is given each change of an earlier life that has been made again.
	Redone func(*pb.Change)
	// Order is given how often a channel's broadcast has had to end, and whether it may begin another.
	Order func(channel string, ends uint32, suspended bool)
	// Ending comes just before an Order that raises that count now, and not in a released build's log or a snapshot.
	Ending func(channel string)
}

// Hook must come before the first command.
func (m *Machine) Hook(hooks Hooks) { m.hooks = hooks }

// log numbers a change, and passes it on.
func (s *state) log(c *pb.Change) {
	if !s.usesChangeLog() || s.redoing || !s.logs(c) {
		return
	}
	life := s.lineage.Present
	life.Changes++
	c.RestoredUnixMs, c.LifeUnixMs, c.Serial = life.RestoredUnixMs, life.BeganUnixMs, life.Changes
	if s.awaitsRedo() {
		for _, setting := range settingsOf(c) {
			s.claim(setting, c)
		}
	}
	if c.Time = time.UnixMilli(s.now).UTC().Format(time.RFC3339); c.LifeUnixMs != 0 {
		s.noteLast(c)
	}
	if s.hooks.Log != nil {
		s.hooks.Log(c)
	}
}

// logs reports whether the command's version has this kind of change. A released log must replay to the serials that it gave.
func (s *state) logs(c *pb.Change) bool {
	switch c.Change.(type) {
	case *pb.Change_UpdateAccount, *pb.Change_UpdateChannel: // An Edit has since taken their place.
		return s.upgraded && !s.since(version5)
	case *pb.Change_CreateAccount, *pb.Change_CreateOperator, *pb.Change_FundAccount, *pb.Change_FundOperator,
		*pb.Change_WithdrawFunds, *pb.Change_WithdrawEarnings, *pb.Change_Payout_, *pb.Change_Revoke, *pb.Change_Overturn:
		return s.upgraded
	}
	return s.since(version5)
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
