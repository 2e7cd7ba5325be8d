package money

import (
	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
)

// The files v4_*.go and v5_*.go are frozen. They replay the logs of released builds, and import their change logs.
// Those builds numbered each change, wrote it to a change log, and after a restore redid the lines that the backup lacked.

var (
	errNotRedone = Refuse(Unmet, "the last redo since the restore did not finish")
	errNotHeld   = Refuse(Unmet, "changes can be redone only between a restore and its release")
)

// EncodeV5 is Encode for the import of a change log.
func EncodeV5(cmd *moneyv1.Command) []byte {
	return encode(&moneyv1.Command{Version: version5, Caller: redoer, UnixMs: cmd.UnixMs, Change: cmd.Change})
}

// awaitsRedo reports whether a ledger of version 5 is between a restore and its release. No money moved then.
func (s *common) awaitsRedo() bool {
	return s.lineage.WithdrawalsHeld && s.since(version5) && s.usesChangeLog()
}

// usesChangeLog reports whether the command that is being applied is from before there were archives.
func (s *common) usesChangeLog() bool { return !s.since(version6) }

func (s *state) restoreV5() {
	l := s.lineage
	if s.since(version5) && !l.WithdrawalsHeld {
		// Staff have gone on from whatever they did not redo, and it would now undo what they did instead.
		l.ClosedBeforeUnixMs = Name(l.Present)
	}
	l.Resuming, l.WithdrawalsHeld, l.Redone = true, true, false
}

func (s *state) releaseV5(r *pb.ReleaseWithdrawalsRequest) (*pb.ReleaseWithdrawalsResponse, error) {
	l, paused := s.lineage, s.awaitsRedo()
	if paused && r.OnlyIfRedone && !l.Redone {
		return nil, errNotRedone
	}
	l.WithdrawalsHeld, l.Redone, l.Release, l.Stamps, l.PaidEarly = false, false, nil, nil, nil
	if paused {
		s.countChange(inLogs5)
		s.funds.relockBonds()
		s.funds.recallBooks()
		s.funds.settleDue()
	}
	return &pb.ReleaseWithdrawalsResponse{}, nil
}

// permitBeforeRedo refuses what version 5 did, beside the refusals of permitWhilePaused.
func (s *state) permitBeforeRedo(cmd *moneyv1.Command) error {
	var refused bool
	switch c := cmd.Change.(type) {
	case *moneyv1.Command_Redeem:
		refused = s.funds.book(c.Redeem.Book).Payment == nil
	case *moneyv1.Command_Convict:
		refused = true
	case *moneyv1.Command_CreateAccount:
		refused = s.catalog.accounts[c.CreateAccount.Name] == nil
	case *moneyv1.Command_CreateOperator:
		refused = s.funds.operators[c.CreateOperator.Name] == nil
	}
	if refused {
		return errPaused
	}
	return nil
}
