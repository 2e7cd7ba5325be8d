package scheduler

import (
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/proof"
)

// A gateway keeps this many debts to one worker, for this long.
const maxDebts, debtFor = 256, time.Hour

// A debt is a late result whose own tickets are void. It gets a new one once its account has a book,
// and its worker has given as many results in time as it needs.
type debt struct {
	worker  *Worker
	task    work.TaskID
	account string
	rerun   bool
	job     proof.Hash
	price   ticket.Amount
	needs   int
	since   time.Time
}

func (s *Scheduler) owe(t *task, needs int) {
	payable := t.recalled != nil || t.pay != nil && !t.owed
	if s.void(t, v1.Tally_CAUSE_LATE); payable && t.worker.debts < maxDebts {
		t.worker.debts++
		s.debts = append(s.debts, debt{t.worker, t.id, t.seg.Account, t.purpose != purposeFirst, t.job.id, t.seg.final().Price(t.rate, t.job.profile), needs, s.now})
	}
}

// payDebts needs no link, since the ledger pays a winner unasked.
func (s *Scheduler) payDebts() {
	s.debts = slices.DeleteFunc(s.debts, func(d debt) bool {
		over := s.now.Sub(d.since) > debtFor || s.payDebt(d)
		if over {
			d.worker.debts--
		}
		return over
	})
}

func (s *Scheduler) payDebt(d debt) bool {
	w := d.worker
	if w.onTime < d.needs || w.Banned {
		return false
	}
	pay := s.payer.Issue(d.account, d.rerun, d.price, w.Key, d.job)
	if pay == nil {
		return false
	}
	if w.onTime -= d.needs; w.state < closing {
		w.link.Queue(Send{Kind: work.KindRepay, Head: &work.Repay{Task: d.task, Pay: *pay}})
	}
	return true
}
