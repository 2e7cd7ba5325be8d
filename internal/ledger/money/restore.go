package money

import (
	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// A restore takes the ledger back to its backup, but money that was spent since stays spent. So the ledger is paused until
// staff have redone what the nodes' change logs hold, and have released it: nothing is bought, paid, forfeited or withdrawn.
// Rounds go on, and what falls due in them happens at the release, unless the logs have said what became of it.

var (
	errResuming = Refuse(Unfounded, "the ledger is starting for the first time since its restore; try again")
	errOutlived = Refuse(Outlived, "the ledger was restored from a backup, so what it said before no longer holds")
	errHeld     = Refuse(Unmet, "withdrawals are held, because the ledger was restored from a backup; "+
		"try again once the network's staff have run `tombola ledger release`")
	errPaused = Refuse(Early, "no money moves, because the ledger was restored from a backup; "+
		"try again once the network's staff have run `tombola ledger release`")
	errNamesHeld = Refuse(Unmet, "no account or operator can be created or deleted, because the ledger was restored from a backup; "+
		"try again once the network's staff have run `tombola ledger release`")
	errSetupHeld = Refuse(Unmet, "only the network's staff can create a channel or change its settings or ladder, because the ledger was restored from a backup; "+
		"try again once they have run `tombola ledger release`")
	errNotRedone = Refuse(Unmet, "the last `tombola ledger redo` since the restore did not finish, or there was none, and after a release nothing can be redone; "+
		"run it, or give --skip-redo if every change log is lost")
	errNotHeld = Refuse(Unmet, "changes can be redone only between a restore and `tombola ledger release`")
)

// RestoreCommand returns the entry that must follow a backup's last.
func RestoreCommand() []byte {
	return Encode(&moneyv1.Command{Change: &moneyv1.Command_Restore{Restore: &moneyv1.Restore{}}})
}

func (s *state) paused() bool { return s.lineage.WithdrawalsHeld && s.since(version5) }

func (s *state) restore() {
	l := s.lineage
	if s.since(version5) && !l.WithdrawalsHeld {
		// Staff have gone on from whatever they did not redo, and it would now undo what they did instead.
		l.ClosedBeforeUnixMs = Name(l.Present)
	}
	l.Resuming, l.WithdrawalsHeld, l.Redone = true, true, false
}

func (s *state) release(r *pb.ReleaseWithdrawalsRequest) (*pb.ReleaseWithdrawalsResponse, error) {
	l, paused := s.lineage, s.paused()
	if paused && r.OnlyIfRedone && !l.Redone {
		return nil, errNotRedone
	}
	l.WithdrawalsHeld, l.Redone, l.Release, l.Stamps, l.PaidEarly = false, false, nil, nil, nil
	if paused {
		s.logLineage(false)
		s.relockBonds()
		s.recallBooks()
		s.settleDue()
	}
	return &pb.ReleaseWithdrawalsResponse{}, nil
}
