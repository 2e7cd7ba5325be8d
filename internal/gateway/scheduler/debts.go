package scheduler

import (
	"cmp"
	"slices"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/protocol/work"
)

// A gateway keeps this many debts to one worker, for this long.
const maxDebts, debtFor = 256, time.Hour

// A debt is a late result whose own tickets are void. It gets a new one once the ledger has taken that void,
// its account has a book, and its worker has given as many results in time as it needs.
type debt struct {
	work.Debt
	worker *Worker
	task   work.TaskID
	bill   *bill
	needs  int
	since  time.Time
}

func (t *task) debt(first *Recalled) work.Debt {
	return work.Debt{First: first.Ticket, Account: t.seg.Account, Rerun: t.purpose != purposeFirst, Price: t.seg.final().Price(t.rate, t.job.profile)}
}

func (s *Scheduler) owe(t *task, needs int) {
	first := cmp.Or(t.recalled, t.held())
	if s.void(t, v1.Tally_CAUSE_LATE); first != nil && t.worker.debts < maxDebts {
		t.worker.debts++
		s.debts = append(s.debts, debt{t.debt(first), t.worker, t.id, t.job.bill, needs, s.now})
	}
}

// countAsInTime is for a late result that has turned out to be no copy. Its debt waits for no others, or else its worker gets back those that paid for it.
func (s *Scheduler) countAsInTime(t *task) {
	t.worker.onTime++
	if i := slices.IndexFunc(s.debts, func(d debt) bool { return d.worker == t.worker && d.task == t.id && d.needs > 0 }); i >= 0 {
		s.debts[i].needs = 0
	} else {
		t.worker.onTime += onTimePerLate
	}
}

// coverDebts has money set aside for each result that is earned or may yet be handed in, since its account could run dry meanwhile.
// A ticket whose link has ended is made void only then.
func (s *Scheduler) coverDebts() {
	var debts []work.Debt
	for _, d := range s.debts {
		if d.worker.onTime >= d.needs {
			debts = append(debts, d.Debt)
		}
	}
	tasks := s.recallable()
	for _, t := range tasks {
		debts = append(debts, t.debt(t.recalled))
	}
	s.payer.SetAside(debts)
	for _, t := range tasks {
		if t.pay != nil && s.payer.MayVoid(t.debt(t.recalled), t.firstDraw()) {
			s.void(t, v1.Tally_CAUSE_UNANSWERED)
		}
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
	if w.onTime < d.needs {
		return false
	} else if pending, stands := s.payer.Voided(&d.First); stands || pending && !stopping {
		return stands
	}
	pay := s.payer.Repay(d.Debt)
	if pay == nil {
		return false
	}
	s.addToBill(d.bill, pay)
	if w.onTime -= d.needs; w.state < closing {
		w.link.Queue(Send{Kind: work.KindRepay, Head: &work.Repay{Task: d.task, Pay: *pay}})
	}
	return true
}
