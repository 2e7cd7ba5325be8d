package audit

import (
	"slices"

	"github.com/tombola-live/tombola/internal/lab/record"
)

// The cell sells books from standby money, and the money group hears of them later. Until then that money must cover them.

// An accountView is one account in one inspection.
type accountView struct {
	account string
	view    int
}

// noteUnreported counts a book in each inspection from its first ticket until the ledger had it.
func (b *book) noteUnreported() {
	if b.last == nil || len(b.tickets) == 0 {
		return
	}
	first := record.Never
	for _, t := range b.tickets {
		first = min(first, b.receivedAt(t))
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := b.firstView - 1; i >= 0 && b.before(first, b.ledger.views[i].sent); i-- {
		b.unreported[accountView{b.last.Account, i}] += b.last.Prize
	}
}

// receivedAt is later than its task's time for a ticket that a trailer or a late result brought. Its book may have been bought in between.
func (b *book) receivedAt(t *issued) record.Time {
	if i := slices.IndexFunc(b.repays, func(r *record.Repay) bool { return r.Slice.Covers(t.Slice.Offset) }); i >= 0 {
		return b.repays[i].At
	}
	return t.At
}

func (a *audit) checkUnreported() {
	for key, prizes := range a.unreported {
		if v := a.ledger.views[key.view]; a.breaks(ticketBacked, prizes > v.standby[key.account]) {
			a.report(ticketBacked, "at %s, %s had tickets out of books with prizes of %d that the ledger lacked, and standby money of %d",
				at(v.received), key.account, prizes, v.standby[key.account])
		}
	}
}
