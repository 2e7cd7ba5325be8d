package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tombola-live/tombola/internal/media/validate"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/worker/engine"
	"github.com/tombola-live/tombola/internal/worker/wallet"
	"github.com/tombola-live/tombola/proof"
)

// An Offer is all that a worker knows of a task when it is assigned.
type Offer struct {
	Gateway string
	Header  *proof.Header
	Task    *work.Task
	// Job is the one that its ticket names.
	Job proof.Job
	// Basis is that of its first price.
	Basis work.Basis
	// Part is set in a dispute about one part.
	Part *validate.Part
}

type offerKey struct{}

func (o *Offer) into(ctx context.Context) context.Context {
	return context.WithValue(ctx, offerKey{}, o)
}

// OfferOf returns the task behind a rendition, given its Ctx.
func OfferOf(ctx context.Context) *Offer {
	offer, _ := ctx.Value(offerKey{}).(*Offer)
	return offer
}

// A task holds credit until it is answered, or its link has ended.
type task struct {
	Offer
	attempt *attempt
	cost    work.CPU
	ctx     context.Context
	cancel  context.CancelFunc

	// pay is the ticket that its receipt names, paid the size of all its tickets, and price what stands of them.
	// The link's reader sets these, and is done with them once the attempt has its statement.
	pay         *work.Pay
	paid, price ticket.Amount
	stored      wallet.Mark

	// released is the output that the engine has shown so far. These belong to its callbacks.
	released    []byte
	hash        proof.Hasher
	partsSigned int

	// The worker's lock guards the rest.
	answered, ending bool
	// output is whole once there is a receipt. The link has had sentBytes of it.
	output      []byte
	sentBytes   int
	receipt     *proof.Receipt
	unsentParts []signedPart
	// settling marks a dispute that has started. It runs to its end, and keeps its credit, even if cancelled.
	settling bool
}

func (t *task) isDispute() bool { return len(t.Task.Claims) > 0 }

// finish answers a task with what the engine made of it.
func (t *task) finish(output []byte, err error) {
	if t.ctx.Err() != nil {
		return
	}
	var receipt proof.Receipt
	if err == nil {
		receipt, err = t.sign(output)
	}
	t.conclude(receipt, output, err)
}

// sign returns the receipt for an output, once its ticket is on the disk.
func (t *task) sign(output []byte) (proof.Receipt, error) {
	a, w := t.attempt, t.attempt.link.w
	w.mu.Lock()
	closed := a.statement != nil
	w.mu.Unlock()
	switch {
	case !closed:
		return proof.Receipt{}, errors.New("the engine ended an output before its source")
	case !bytes.HasPrefix(output, t.released):
		return proof.Receipt{}, fmt.Errorf("the engine's output does not begin with the %d bytes that it had released", len(t.released))
	}
	t.signParts(output, true)
	receipt := t.signFor(a.digest, t.hash.Sum(output))
	if t.pay == nil {
		return receipt, nil
	}
	return receipt, w.wallet.Await(t.stored)
}

// signFor returns the receipt for an output of the source, or of the part, that has this digest.
func (t *task) signFor(input, output proof.Hash) proof.Receipt {
	w := t.attempt.link.w
	receipt := proof.Receipt{Job: t.Job, Output: output, Worker: w.id.Key()}
	if receipt.Job.Source = input; t.pay != nil {
		receipt.Ticket = proof.Digest(w.network.Key, &t.pay.Ticket)
	}
	w.id.Sign(w.network.Key, &receipt)
	return receipt
}

func (t *task) conclude(receipt proof.Receipt, output []byte, err error) {
	switch {
	case err == nil:
		t.deliver(receipt, output)
	case errors.Is(err, engine.ErrBadSource):
		t.decline(work.BadSource, err)
	case errors.Is(err, engine.ErrReplaced):
		// That says nothing of the source, which a gateway gives up once a referee too has failed on it.
		t.decline(work.Full, err)
	default:
		slog.Warn("a task failed", "channel", t.Job.Channel, "position", t.Job.Position, "error", err)
		t.decline(work.Failed, err)
	}
}

func (t *task) deliver(receipt proof.Receipt, output []byte) {
	a, l := t.attempt, t.attempt.link
	var used time.Duration
	if !t.isDispute() {
		used = a.transcoder.Used()
	}
	t.answer(func() {
		if a.delivered++; a.delivered == len(a.tasks) && len(a.streamed) == len(a.tasks) {
			a.measure(a.statement.DurationMs, used)
		}
		t.output, t.receipt = output, &receipt
		l.post(a)
	})
}

func (t *task) decline(cause work.Cause, err error) {
	slog.Debug("declined a task", "gateway", t.Gateway, "channel", t.Job.Channel, "position", t.Job.Position, "error", err)
	l := t.attempt.link
	t.answer(func() {
		t.end()
		l.sendDecline(t.Task.ID, cause, err.Error())
		l.w.offerCredit()
	})
}

// answer calls send under the worker's lock, unless the task was answered first.
func (t *task) answer(send func()) {
	w := t.attempt.link.w
	w.mu.Lock()
	defer w.mu.Unlock()
	if !t.answered {
		t.settling = false
		send()
	}
}

// The rest need the worker's lock.

func (t *task) end() {
	l := t.attempt.link
	t.cancel()
	t.answered = true
	delete(l.tasks, t.Task.ID)
	if t.attempt.taskEnded(); t.ending {
		l.ending -= t.cost
	}
	if !t.settling {
		l.release(t.cost)
	}
}

func (l *link) sendDecline(id work.TaskID, cause work.Cause, detail string) {
	const maxDetailBytes = 512
	l.send(work.KindDecline, &work.Decline{Load: l.load(), ID: id, Cause: cause, Detail: detail[:min(len(detail), maxDetailBytes)]})
	declinedTasks[cause].Inc()
	if cause == work.Full {
		l.told.Credit = 0 // As the gateway now assumes.
	}
}
