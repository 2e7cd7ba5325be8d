package worker

import (
	"log/slog"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// maxUnreadBytes, for each gateway, is more than a link's buffers hold.
const maxUnreadBytes = 32 << 20

// A worker keeps each result that it has signed until its gateway says that it has read it. That outlasts the link, and
// the gateway's absence from the ledger, so that a later link can hand it in. All but readOrRecalled need the worker's lock.

type unreadResult struct {
	// link is the last that it was sent on, or was to be.
	link    *link
	id      work.TaskID
	receipt proof.Receipt
	output  []byte
	// unsent is its task, if it has never left.
	unsent *task
}

func (t *task) result() unreadResult {
	return unreadResult{t.attempt.link, t.Task.ID, *t.receipt, t.output, t}
}

// keep drops the gateway's oldest results if there are too many.
func (w *worker) keep(r unreadResult) {
	kept := w.unread[r.link.incarnation]
	kept = append(kept, r)
	for i, bytes := len(kept)-1, 0; i >= 0; i-- {
		if bytes += len(kept[i].output); bytes > maxUnreadBytes {
			kept = slices.Delete(kept, 0, i+1)
			break
		}
	}
	w.unread[r.link.incarnation] = kept
}

// forgetUnread drops the results that no gateway will ask for any more.
func (w *worker) forgetUnread() {
	for gateway, results := range w.unread {
		w.unread[gateway] = slices.DeleteFunc(results, func(r unreadResult) bool {
			return !r.link.endedAt.IsZero() && time.Since(r.link.endedAt) > work.RecallFor
		})
		if len(w.unread[gateway]) == 0 {
			delete(w.unread, gateway)
		}
	}
}

// sendResult sends the rest of an output, from a place in it.
func (l *link) sendResult(r unreadResult, from int, parts []work.PartReceipt) {
	if t := r.unsent; t != nil {
		if deliveredTasks.Inc(); t.pay != nil {
			l.w.wallet.Delivered(t.price)
			expectedAmount.Add(float64(t.price))
		}
	}
	r.link, r.unsent = l, nil
	l.w.keep(r)
	l.send(work.KindResult, &work.Result{Load: l.load(), ID: r.id, Receipt: r.receipt, Parts: parts}, r.output[from:])
}

// readOrRecalled takes a gateway's word on a result.
func (l *link) readOrRecalled(frame transport.Frame) error {
	var m work.Cancel
	if err := frame.Decode(&m); err != nil {
		return err
	}
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	results := l.w.unread[l.incarnation]
	switch i := slices.IndexFunc(results, func(r unreadResult) bool { return r.id == m.ID }); {
	case frame.Kind == work.KindRead:
		// A gateway may put a recall off, so reading this link's results says nothing of an earlier one's.
		others := slices.DeleteFunc(results[:i+1], func(r unreadResult) bool { return r.link == l })
		l.w.unread[l.incarnation] = slices.Delete(results, len(others), i+1)
	case i < 0:
		l.sendDecline(m.ID, work.Cancelled, "")
	default:
		r := results[i]
		l.w.unread[l.incarnation] = slices.Delete(results, i, i+1)
		l.sendResult(r, 0, nil)
	}
	return nil
}

// repaid keeps the new ticket for a late result.
func (l *link) repaid(frame transport.Frame) error {
	m := new(work.Repay)
	if err := frame.Decode(m); err != nil || l.w.wallet == nil {
		return err
	}
	err := l.checkTicket(&m.Pay, m.Pay.Ticket.Job, l.w.currentTerms().roundAt(time.Now()))
	if err == nil {
		_, err = l.w.wallet.Hold(&m.Pay)
	}
	if err != nil {
		slog.Warn("a ticket for a result that was handed in late could not be kept", "gateway", l.gateway, "error", err)
	}
	return nil
}
