package money

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/proof"
)

func rateOf(worker []byte) string     { return "worker " + hex.EncodeToString(worker) + " rate" }
func bondOf(worker []byte) string     { return "worker " + hex.EncodeToString(worker) + " bond" }
func standingOf(worker []byte) string { return "worker " + hex.EncodeToString(worker) + " standing" }

// standing returns what a worker is, or would be again after an overturn.
func (s *state) standing(w *worker) *pb.Worker_Standing {
	if w.HeldUntil > 0 {
		return &s.funds.convicts[string(w.Key)].Standing
	}
	return &w.Standing
}

// setBond moves money between a bond and its operator's balance, unless a later change has said what the bond is.
func (s *state) setBond(c *pb.Change, w *worker, bond uint64) {
	if o := s.funds.operators[w.Operator]; s.claim(bondOf(w.Key), c) {
		o.Balance += w.Bond
		s.funds.lend(o.scope(), &o.Balance, &o.Debt, bond)
		o.Balance, w.Bond = o.Balance-bond, bond
	}
}

func (s *state) redoJoin(c *pb.Change, logged *pb.Worker) error {
	o, err := s.funds.operatorFor(redoer, logged.Operator, ownerOrAdmin)
	if err = cmp.Or(err, checkKey("worker", logged.Key), checkAmounts(logged.Bond)); err != nil {
		return err
	}
	w := s.funds.workers[proof.Key(logged.Key)]
	switch {
	case w == nil:
		w = &worker{Worker: &pb.Worker{Key: logged.Key, Operator: o.Name, Salt: logged.Salt}}
		s.funds.addWorker(w)
	case w.Operator != o.Name:
		return Refuse(Taken, "worker %x belongs to another operator", w.Key)
	case *s.standing(w) == pb.Worker_STANDING_BANNED:
		return nil
	}
	s.setBond(c, w, logged.Bond)
	if s.claim(rateOf(w.Key), c) {
		w.Rate = logged.Rate
	}
	if standing, newest := s.standing(w), s.claim(standingOf(w.Key), c); *standing != pb.Worker_STANDING_ACTIVE {
		if s.funds.cancelUnlock(w); newest {
			*standing, w.Probation = pb.Worker_STANDING_ACTIVE, max(w.Probation, s.rules.ProbationJobs)
		} else {
			s.funds.lockBond(w) // It has retired since.
		}
	}
	s.feed.touch(w.Worker)
	return nil
}

// redoToWorker makes a change to a worker that has joined.
func (s *state) redoToWorker(c *pb.Change) error {
	var (
		key  []byte
		redo func(*worker) error
	)
	switch change := c.Change.(type) {
	case *pb.Change_RetireWorker:
		key, redo = change.RetireWorker, func(w *worker) error { return s.redoRetire(c, w, false) }
	case *pb.Change_ReturnBond:
		key, redo = change.ReturnBond, func(w *worker) error { return s.redoRetire(c, w, true) }
	case *pb.Change_Convict_:
		key, redo = change.Convict.Conviction.GetWorker(), func(w *worker) error { return s.redoConvict(c, w, change.Convict) }
	case *pb.Change_MoreEvidence:
		key, redo = change.MoreEvidence.Worker, func(w *worker) error {
			if *s.standing(w) != pb.Worker_STANDING_BANNED {
				s.funds.noteEvidence(w, change.MoreEvidence.Id)
			}
			return nil
		}
	default:
		return Refuse(Invalid, "change %d is of no kind that this build knows", c.Serial)
	}
	w, err := s.funds.worker(key)
	if err != nil {
		return err
	}
	return redo(w)
}

func (s *state) redoRetire(c *pb.Change, w *worker, returned bool) error {
	standing := s.standing(w)
	if s.claim(standingOf(w.Key), c) && *standing == pb.Worker_STANDING_ACTIVE {
		*standing = pb.Worker_STANDING_RETIRED
		s.funds.lockBond(w)
		s.feed.touch(w.Worker)
	}
	if returned && *standing == pb.Worker_STANDING_RETIRED && s.claim(bondOf(w.Key), c) {
		s.funds.cancelUnlock(w)
		s.funds.returnBond(w)
	}
	return nil
}

// redoConvict starts the hold afresh, since the restored ledger counts its rounds from the backup's.
func (s *state) redoConvict(c *pb.Change, w *worker, logged *pb.Change_Convict) error {
	var refunds []*moneyv1.Convict_Refund
	for _, name := range keys(logged.Refunds) {
		if _, err := s.catalog.accountFor(redoer, name, ownerOrAdmin); err != nil {
			return err
		}
		refunds = append(refunds, &moneyv1.Convict_Refund{Account: name, Amount: logged.Refunds[name]})
	}
	if w.Standing == pb.Worker_STANDING_BANNED && (w.HeldUntil == 0 || !bytes.Equal(s.funds.holding(w).Id, logged.Conviction.Id)) {
		return errBanned(w)
	}
	logged.Conviction.Overturned, logged.Conviction.Refunded, logged.Conviction.Burnt = false, 0, 0
	s.now = cmp.Or(logged.Conviction.UnixMs, s.now)
	bond := logged.Conviction.Held
	if err := checkAmounts(bond); err != nil {
		return err
	}
	if _, err := s.funds.convict(logged.Conviction, true); err != nil {
		return err
	}
	s.setBond(c, w, bond)
	logged.Conviction.Held, s.funds.convicts[string(w.Key)].Refunds = w.Bond, refunds
	return nil
}

func (s *state) redoForfeit(id []byte) error {
	for _, c := range slices.Backward(s.funds.convictions) {
		if bytes.Equal(c.Id, id) && !c.Overturned {
			if c.HeldUntil > 0 {
				s.funds.forfeit(s.funds.endHold(c))
				for _, b := range s.funds.heldWins(c) {
					s.funds.giveBack(b)
				}
			}
			return nil
		}
	}
	return Refuse(Unknown, "there is no conviction %.16x, or it has been overturned", id)
}
