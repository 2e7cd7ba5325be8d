package scheduler

import (
	"cmp"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A gateway keeps this many debts to one worker, for this long.
const maxDebts, debtFor = 256, time.Hour

// A debt is a late result whose own tickets are void. It gets a new one once the ledger has taken that void,
// its account has a book, and its worker has given as many results in time as it needs.
type debt struct {
	worker  *Worker
	task    work.TaskID
	account string
	rerun   bool
	first   ticket.Ticket
	price   ticket.Amount
	needs   int
	since   time.Time
}

func (s *Scheduler) owe(t *task, needs int) {
	first := cmp.Or(t.recalled, t.held())
	if s.void(t, v1.Tally_CAUSE_LATE); first != nil && t.worker.debts < maxDebts {
		t.worker.debts++
		s.debts = append(s.debts, debt{t.worker, t.id, t.seg.Account, t.purpose != purposeFirst, first.Ticket, t.seg.final().Price(t.rate, t.job.profile), needs, s.now})
	}
}

// payDebts needs no link, since the ledger pays a winner unasked.
// A gateway that stops cannot wait for the ledger's answers.
func (s *Scheduler) payDebts(stopping bool) {
	s.debts = slices.DeleteFunc(s.debts, func(d debt) bool {
		over := s.now.Sub(d.since) > debtFor || s.payDebt(d, stopping)
		if over {
			d.worker.debts--
		}
		return over
	})
}

func (s *Scheduler) payDebt(d debt, stopping bool) bool {
	w := d.worker
	if w.onTime < d.needs || w.Banned {
		return false
	} else if pending, stands := s.payer.Voided(&d.first); stands || pending && !stopping {
		return stands
	}
	pay := s.payer.Issue(d.account, d.rerun, d.price, w.Key, d.first.Job)
	if pay == nil {
		return false
	}
	if w.onTime -= d.needs; w.state < closing {
		w.link.Queue(Send{Kind: work.KindRepay, Head: &work.Repay{Task: d.task, Pay: *pay}})
	}
	return true
}
