package money

import (
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/deadlines"
	"github.com/tombola-live/tombola/internal/version"
)

// The time since a restore is counted in rounds. Dates will not do: a wrong clock may jump, or may have put the restore's own in the future.

// advanceInTime is for a round that has run its length, unlike those that a restore draws at once.
func (s *state) advanceInTime(draw *pb.Draw, unarchivedFrom uint64) error {
	counts := s.since(version.V8) && s.lineage.Present.GetRestoredUnixMs() > 0 && !s.lineage.Resuming
	err := s.advance(draw, unarchivedFrom)
	if err == nil && counts {
		s.lineage.RoundsSinceRestore++
	}
	return err
}

// predatesRestore reports whether a round came before the last restore, or is the one in which that was made.
func (s *common) predatesRestore(round uint64) bool {
	return s.lineage.Resuming || s.lineage.Present.GetRestoredUnixMs() > 0 && round < s.round-s.lineage.RoundsSinceRestore
}

// msSinceRestore is at most the time that has passed.
func (s *common) msSinceRestore() int64 {
	return int64(s.lineage.RoundsSinceRestore) * int64(s.rules.GetRoundMs())
}

// leasesMayPredateRestore reports whether a gateway may still be at work that has not heard of the last restore.
func (s *common) leasesMayPredateRestore() bool {
	return s.msSinceRestore() < deadlines.MoneyOutage.Milliseconds()
}

// newestDate is the latest that the ledger knows to have come, whatever its clock says.
func (s *state) newestDate() int64 {
	return max(Name(s.lineage.Present)+s.msSinceRestore(), s.recovery.NewestLife)
}
