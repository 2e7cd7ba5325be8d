package audit

import (
	"cmp"
	"slices"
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
	first := slices.MinFunc(b.tickets, func(x, y *issued) int { return cmp.Compare(x.At, y.At) })
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := b.firstView - 1; i >= 0 && b.before(first.At, b.ledger.views[i].sent); i-- {
		b.unreported[accountView{b.last.Account, i}] += b.last.Prize
	}
}

func (a *audit) checkUnreported() {
	for key, prizes := range a.unreported {
		if v := a.ledger.views[key.view]; a.breaks(ticketBacked, prizes > v.standby[key.account]) {
			a.report(ticketBacked, "at %s, %s had tickets out of books with prizes of %d that the ledger lacked, and standby money of %d",
				at(v.received), key.account, prizes, v.standby[key.account])
		}
	}
}
