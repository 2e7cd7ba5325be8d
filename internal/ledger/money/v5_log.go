package money

import (
	"time"

	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// log gives a change the serial that its line has in a released build's change log. An import goes on from the last.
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
