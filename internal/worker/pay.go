package worker

import (
	"errors"
	"fmt"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/wallet"
)

// terms are what the last poll said.
type terms struct {
	rate        ticket.Rate
	round       ticket.Round
	roundLength time.Duration
	learned     time.Time
	banned      bool
}

// roundAt assumes that rounds have gone on unheard, so a worker that is cut off takes no ticket that may have been drawn.
func (t terms) roundAt(now time.Time) ticket.Round {
	return t.round + ticket.Round(now.Sub(t.learned)/max(t.roundLength, 1))
}

func (w *worker) currentTerms() terms {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.terms
}

// takePay checks a task's ticket and starts to store it. If it fails, the cause is the one to decline with.
func (w *worker) takePay(t *task) (work.Cause, error) {
	pay := t.Task.Pay
	switch {
	case w.wallet == nil && pay == nil:
		return 0, nil
	case w.wallet == nil:
		return work.BadPay, errors.New("a referee takes no pay")
	case pay == nil || len(t.Task.Claims) > 0:
		return work.BadPay, errors.New("only a referee takes unpaid tasks and disputes")
	}
	err := w.checkPay(t, w.currentTerms(), time.Now())
	if err != nil {
		return work.BadPay, err
	}
	if t.stored, err = w.wallet.Hold(pay); errors.Is(err, wallet.ErrOverlap) || errors.Is(err, wallet.ErrDrawn) {
		return work.BadPay, err
	}
	return work.Failed, err
}

func (w *worker) checkPay(t *task, terms terms, now time.Time) error {
	book, offered, network := &t.Task.Pay.Book, &t.Task.Pay.Ticket, w.network.Key
	price, round := terms.rate.Price(t.Job.Profile, t.Source.DurationMs), terms.roundAt(now)
	switch {
	case offered.Worker != w.id.Key() || offered.Job != t.Job.ID():
		return errors.New("the ticket is for another worker or job")
	case offered.Book != book.ID || !offered.Within(book.Prize):
		return errors.New("the ticket is not a part of its book")
	case offered.Size < price:
		return fmt.Errorf("the ticket is worth %d; the price is %d", offered.Size, price)
	case book.Draw < round+ticket.WorkerMargin:
		return fmt.Errorf("the book is drawn in round %d, and round %d may have been", book.Draw, round)
	case book.Gateway != t.link.incarnation:
		return errors.New("the book is another gateway's")
	case !w.wallet.Knows(book) && !network.Signs(network, book):
		return errors.New("the book is not signed by the network")
	case !book.Gateway.Signs(network, offered):
		return errors.New("the ticket is not signed by its book's gateway")
	}
	return nil
}
