package worker

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/protocol/work"
	"github.com/tombola-live/tombola/internal/transport"
	"github.com/tombola-live/tombola/proof"
)

// maxUnreadBytes is more than a link's buffers hold.
const maxUnreadBytes = 32 << 20

// unread holds the results that were sent to one gateway, oldest first, until it says that it has read them.
// It outlives a link, so that the next can hand them in. The worker's lock guards it.
type unread struct {
	incarnation proof.Key
	results     []sentResult
}

type sentResult struct {
	id      work.TaskID
	receipt proof.Receipt
	output  []byte
	// lostAt is when its link was found to have ended, or zero.
	lostAt time.Time
}

// linkTo drops what a gateway that has restarted no longer knows of.
func (u *unread) linkTo(incarnation proof.Key) {
	if u.incarnation != incarnation {
		*u = unread{incarnation: incarnation}
	}
	for i, r := range u.results {
		u.results[i].lostAt = cmp.Or(r.lostAt, time.Now())
	}
}

func (u *unread) index(id work.TaskID) int {
	return slices.IndexFunc(u.results, func(r sentResult) bool { return r.id == id })
}

func (u *unread) add(r sentResult) {
	u.results = append(u.results, r)
	for i, bytes := len(u.results)-1, 0; i >= 0; i-- {
		if bytes += len(u.results[i].output); bytes > maxUnreadBytes {
			u.results = slices.Delete(u.results, 0, i+1)
			return
		}
	}
}

// sendResult sends the rest of an output, from a place in it.
func (l *link) sendResult(r sentResult, from int) {
	l.unread.add(r)
	l.send(work.KindResult, &work.Result{Load: l.load(), ID: r.id, Receipt: r.receipt}, r.output[from:])
}

// readOrRecalled takes a gateway's word on a result that was sent.
func (l *link) readOrRecalled(frame transport.Frame) error {
	var m work.Cancel
	if err := frame.Decode(&m); err != nil {
		return err
	}
	l.w.mu.Lock()
	defer l.w.mu.Unlock()
	switch u, i := l.unread, l.unread.index(m.ID); {
	case frame.Kind == work.KindRead:
		// A gateway may put a recall off, so reading this link's results says nothing of an earlier one's.
		kept := slices.DeleteFunc(u.results[:i+1], func(r sentResult) bool { return r.lostAt.IsZero() || time.Since(r.lostAt) > work.RecallFor })
		u.results = slices.Delete(u.results, len(kept), i+1)
	case i < 0:
		l.sendDecline(m.ID, work.Cancelled, "")
	default:
		r := u.results[i]
		r.lostAt, u.results = time.Time{}, slices.Delete(u.results, i, i+1)
		l.sendResult(r, 0)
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
