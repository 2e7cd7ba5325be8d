package worker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/proof"
)

// terms are what the last poll said.
type terms struct {
	rate        ticket.Rate
	round       ticket.Round
	roundLength time.Duration
	learned     time.Time
	banned      bool
	// cellKey signs standby books. It is empty in cell 0, where the network's key does.
	cellKey []byte
}

func (t terms) cellSigns(network proof.Key, book *ticket.Book) bool {
	key, err := proof.KeyFrom(t.cellKey)
	return err == nil && key.Signs(network, book)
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

// inDoubt reports whether an offer would be declined only for what the worker last heard from the ledger. Its gateway may have heard since.
func (t terms) inDoubt(assign *work.Assign) bool {
	return assign.Rate > 0 && assign.Rate < t.rate || slices.ContainsFunc(assign.Tasks, func(task work.Task) bool {
		return task.Pay != nil && task.Pay.Book.Draw >= t.round+ticket.WorkerMargin && task.Pay.Book.Draw < t.roundAt(time.Now())+ticket.WorkerMargin
	})
}

// putOff declines an offer in a way that lets its gateway make it again, and asks the ledger meanwhile.
func (l *link) putOff(assign *work.Assign) {
	select {
	case l.w.pollNow <- struct{}{}:
	default:
	}
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	for _, t := range assign.Tasks {
		l.sendDecline(t.ID, work.Full, "its rate is higher, or the book may have been drawn, for all that the worker has heard from the ledger")
	}
	l.w.offerCredit()
}

// takePay takes the ticket that came with the task. If it fails, the cause is the one to decline with.
func (t *task) takePay(pay *work.Pay, basis work.Basis) (work.Cause, error) {
	switch w := t.attempt.link.w; {
	case w.wallet == nil && pay == nil:
		return 0, nil
	case w.wallet == nil:
		return work.BadPay, errors.New("a referee takes no pay")
	case pay == nil || t.isDispute():
		return work.BadPay, errors.New("only a referee takes unpaid tasks and disputes")
	}
	return t.addPay(pay, basis)
}

// addPay checks that a ticket brings the task's pay up to its price, and starts to store it.
func (t *task) addPay(pay *work.Pay, basis work.Basis) (work.Cause, error) {
	w := t.attempt.link.w
	t.paid += pay.Ticket.Size
	err := cmp.Or(t.attempt.link.checkTicket(pay, t.Job.ID(), w.currentTerms().roundAt(time.Now())), t.setPrice(basis))
	if err != nil {
		return work.BadPay, err
	}
	if t.stored, err = w.wallet.Hold(pay); errors.Is(err, wallet.ErrOverlap) || errors.Is(err, wallet.ErrDrawn) {
		return work.BadPay, err
	}
	if t.pay == nil {
		t.pay = pay
	}
	return work.Failed, err
}

// settlePay takes the tickets that a trailer adds, and declines each task that is not paid for the picture and the frames that really came.
func (a *attempt) settlePay(trailer *work.Trailer, source *validate.Expectation) {
	picture := source.Info.Picture
	var last wallet.Mark
	for _, t := range a.tasks {
		if t.ctx.Err() != nil || t.pay == nil {
			continue
		}
		basis := work.Worked(trailer.Source, source.WorkMs, picture.Width, picture.Height, t.Basis.Jobs)
		cause, err := work.BadPay, t.setPrice(basis)
		if i := slices.IndexFunc(trailer.Repays, func(r work.Repay) bool { return r.Task == t.Task.ID }); i >= 0 {
			cause, err = t.addPay(&trailer.Repays[i].Pay, basis)
		}
		if last = max(last, t.stored); err != nil {
			t.decline(cause, err)
		}
	}
	if last > 0 {
		a.link.w.wallet.Hurry(last)
	}
}

// setPrice fails if the task's tickets do not cover it.
func (t *task) setPrice(basis work.Basis) error {
	if t.price = basis.Price(t.attempt.rate, t.Job.Profile); t.paid < t.price {
		return fmt.Errorf("the ticket is worth %d; the price is %d", t.paid, t.price)
	}
	return nil
}

func (l *link) checkTicket(pay *work.Pay, job proof.Hash, round ticket.Round) error {
	book, offered, network := &pay.Book, &pay.Ticket, l.w.network.Key
	switch {
	case offered.Worker != l.w.id.Key() || offered.Job != job:
		return errors.New("the ticket is for another worker or job")
	case offered.Book != book.ID || !offered.Within(book.Prize):
		return errors.New("the ticket is not a part of its book")
	case book.Draw < round+ticket.WorkerMargin:
		return fmt.Errorf("the book is drawn in round %d, and round %d may have been", book.Draw, round)
	case book.Gateway != l.incarnation:
		return errors.New("the book is another gateway's")
	case !l.w.wallet.Knows(book) && !network.Signs(network, book) && !l.w.currentTerms().cellSigns(network, book):
		return errors.New("the book is not signed by the network, or by the worker's cell")
	case !book.Gateway.Signs(network, offered):
		return errors.New("the ticket is not signed by its book's gateway")
	}
	return nil
}
