package money

import (
	"bytes"
	"slices"

	moneyv1 "github.com/tombola-live/tombola/api/tombola/money/v1"
	"github.com/tombola-live/tombola/proof"
)

func checkWithdrawal(amount uint64, waiting int) error {
	switch {
	case amount == 0:
		return Refuse(Invalid, "the amount to withdraw is 0")
	case waiting >= maxWithdrawals:
		return Refuse(Full, "%d withdrawals are waiting already; try again when one has unlocked", waiting)
	}
	return nil
}

// lock starts an unlock period. All are equally long, so the queue stays in order.
func (s *state) lock(u *moneyv1.Unlock) {
	u.Round = s.round + s.rules.UnlockRounds
	s.enqueue(u)
}

func (s *state) enqueue(u *moneyv1.Unlock) {
	s.unlocks = append(s.unlocks, u)
	switch h := u.Holder.(type) {
	case *moneyv1.Unlock_Account:
		s.accounts[h.Account].withdrawals++
	case *moneyv1.Unlock_Operator:
		s.operators[h.Operator].withdrawals++
	}
}

func (s *state) unlockDue() {
	for len(s.unlocks) > 0 && s.unlocks[0].Round <= s.round {
		u := s.unlocks[0]
		s.unlocks = s.unlocks[1:]
		switch h := u.Holder.(type) {
		case *moneyv1.Unlock_Account:
			a := s.accounts[h.Account]
			a.withdrawals--
			a.Unlocking -= u.Amount
			a.Withdrawn += u.Amount
		case *moneyv1.Unlock_Operator:
			o := s.operators[h.Operator]
			o.withdrawals--
			o.Unlocking -= u.Amount
			o.Withdrawn += u.Amount
		case *moneyv1.Unlock_Worker:
			w := s.workers[proof.Key(h.Worker)]
			if w.HeldUntil > 0 {
				continue // An overturn starts the unlock period again.
			}
			s.operators[w.Operator].Balance += w.Bond
			w.Bond = 0
			s.feed.touch(w.Worker)
		}
	}
}

func (s *state) lockBond(w *worker) {
	s.lock(&moneyv1.Unlock{Holder: &moneyv1.Unlock_Worker{Worker: w.Key}})
}

func (s *state) cancelUnlock(w *worker) {
	s.unlocks = slices.DeleteFunc(s.unlocks, func(u *moneyv1.Unlock) bool { return bytes.Equal(u.GetWorker(), w.Key) })
}
