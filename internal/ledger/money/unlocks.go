package money

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	pb "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/version"
	"github.com/tombola-live/tombola/proof"
)

func (s *funds) checkWithdrawal(amount uint64, waiting int) error {
	switch {
	case s.lineage.WithdrawalsHeld:
		return errHeld
	case amount == 0:
		return Refuse(Invalid, "the amount to withdraw is 0")
	case waiting >= maxWithdrawals:
		return Refuse(Full, "%d withdrawals are waiting already; try again when one has unlocked", waiting)
	}
	return nil
}

// lock starts an unlock period. All are equally long, so the queue stays in order.
func (s *funds) lock(u *moneyv1.Unlock) {
	u.Round, u.Entry = s.round+s.rules.UnlockRounds, s.history.Mark.GetCount()
	if !s.since(version6) {
		u.RequestId = ""
	}
	s.enqueue(u)
}

func (s *funds) enqueue(u *moneyv1.Unlock) {
	s.unlocks = append(s.unlocks, u)
	switch h := u.Holder.(type) {
	case *moneyv1.Unlock_Account:
		s.accounts[h.Account].withdrawals++
	case *moneyv1.Unlock_Operator:
		s.operators[h.Operator].withdrawals++
	}
}

// KeepBonds has the next draw say which of the bonds that are due it must not return. known has the cells that can say whom they accuse.
// Version 8 cannot tell a silent cell from one that accuses.
func (m *Machine) KeepBonds(draw *pb.Draw, accused map[proof.Key]bool, known map[uint32]bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for _, u := range m.funds.unlocks {
		key := u.GetWorker()
		if u.Round > m.round+1 {
			break
		} else if key == nil {
			continue
		}
		switch cell := m.funds.workers[proof.Key(key)].Cell; {
		case accused[proof.Key(key)], !known[cell] && m.format < version.V9:
			draw.Accused = append(draw.Accused, key)
		case !known[cell] && !slices.Contains(draw.SilentCells, cell):
			draw.SilentCells = append(draw.SilentCells, cell)
		}
	}
}

// unlockDue starts the period again for a bond that a referee may yet find forfeit. One whose cell cannot say so waits for the next round.
// A withdrawal waits until the archive has its request, so that a restore finishes the same one under the same id.
func (s *funds) unlockDue(draw *pb.Draw, unarchivedFrom uint64) {
	var waiting []*moneyv1.Unlock
	for !s.lineage.WithdrawalsHeld && len(s.unlocks) > 0 && s.unlocks[0].Round <= s.round {
		u := s.unlocks[0]
		if unarchivedFrom > 0 && u.Entry >= unarchivedFrom {
			break
		}
		switch worker := u.GetWorker(); {
		case slices.ContainsFunc(draw.Accused, func(key []byte) bool { return bytes.Equal(key, worker) }):
			s.lock(&moneyv1.Unlock{Holder: u.Holder})
		case worker != nil && slices.Contains(draw.SilentCells, s.workers[proof.Key(worker)].Cell):
			waiting = append(waiting, u)
		default:
			s.unlock(u)
		}
		s.unlocks = s.unlocks[1:]
	}
	if len(waiting) > 0 {
		s.unlocks = append(waiting, s.unlocks...)
	}
}

func (s *funds) unlock(u *moneyv1.Unlock) {
	var withdrawn uint64
	switch h := u.Holder.(type) {
	case *moneyv1.Unlock_Account:
		a := s.accounts[h.Account]
		a.withdrawals--
		a.Unlocking -= u.Amount
		a.Withdrawn += u.Amount
		withdrawn = a.Withdrawn
	case *moneyv1.Unlock_Operator:
		o := s.operators[h.Operator]
		o.withdrawals--
		o.Unlocking -= u.Amount
		o.Withdrawn += u.Amount
		withdrawn = o.Withdrawn
		s.today(o).Withdrawn += u.Amount
	case *moneyv1.Unlock_Worker:
		// A convict's bond stays, and an overturn starts its unlock period again.
		if w := s.workers[proof.Key(h.Worker)]; w.HeldUntil == 0 {
			s.returnBond(w)
		}
		return
	}
	// One from before version 6 has lost its id. Its holder's total is the same on every node, and differs for each withdrawal.
	id := cmp.Or(u.RequestId, fmt.Sprint("withdrawn-up-to-", withdrawn))
	s.notePayout(id, u)
	if s.hooks.Unlocked != nil && s.since(version6) {
		s.hooks.Unlocked(&moneyv1.Unlock{RequestId: id, Amount: u.Amount, Holder: u.Holder})
	}
	s.countChange(inLogs4And5)
}

func (s *funds) returnBond(w *worker) {
	s.operators[w.Operator].Balance += w.Bond
	w.Bond = 0
	s.feed.touch(w.Worker)
	s.countChange(inLogs5)
}

func (s *funds) lockBond(w *worker) {
	s.lock(&moneyv1.Unlock{Holder: &moneyv1.Unlock_Worker{Worker: w.Key}})
}

// relockBonds starts their period again after a pause, in which no verdict was taken.
func (s *funds) relockBonds() {
	for _, u := range slices.Clone(s.unlocks) {
		if key := u.GetWorker(); key != nil {
			w := s.workers[proof.Key(key)]
			s.cancelUnlock(w)
			s.lockBond(w)
		}
	}
}

func (s *funds) cancelUnlock(w *worker) {
	s.unlocks = slices.DeleteFunc(s.unlocks, func(u *moneyv1.Unlock) bool { return bytes.Equal(u.GetWorker(), w.Key) })
}
