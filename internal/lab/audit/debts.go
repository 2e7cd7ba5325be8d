package audit

import (
	"cmp"
	"slices"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
)

// A late result may get no ticket that its worker reads. The ledger then owes it as arrears, or pays it a whole book.
// Neither names the job, so the books that may be involved are judged last, once each payment is matched with a result.

// A debtKey is all that a whole book's payment says of what it was for.
type debtKey struct {
	account, run, worker string
	price                uint64
}

// A debt is a result that may have been late, and whose worker read no new ticket.
type debt struct {
	debtKey
	// voidBy is when its own tickets had to be void, if it was paid otherwise.
	voidBy  record.Time
	tickets []*issued
	// An inspection has shown one of those as void, or as standing.
	void, stands bool
	doubted      bool
	settled      bool
}

type debts struct {
	// arrears is what each account had yet to pay at the last inspection.
	arrears map[string]uint64
	// paid has the keys of all payments that may be for debts.
	paid     map[debtKey]bool
	results  []*debt
	byTicket map[record.TaskKey]*debt
	books    []*book
}

func debtKeyOf(b *tombolav1.Book) debtKey {
	return debtKey{b.GetAccount(), string(b.GetRun()), string(b.GetPayment().GetWorker()), b.GetPrize()}
}

// checkArrears holds an inspection's arrears against its balances.
func (a *audit) checkArrears(e *record.Inspection) {
	var total uint64
	a.debts.arrears = map[string]uint64{}
	for _, c := range e.Ledger.Accounts {
		if c.Arrears == 0 {
			continue
		}
		a.debts.arrears[c.Name], total = c.Arrears, total+c.Arrears
		if a.breaks(arrearsPaid, c.Frozen == 0 && c.Deposit+c.Reserve >= c.Arrears) {
			a.report(arrearsPaid, "at %s, %s has arrears of %d, and %d to pay them with", at(e.Received), c.Name, c.Arrears, c.Deposit+c.Reserve)
		}
	}
	if shown := e.Ledger.Fund.GetArrears(); shown+total > 0 && a.breaks(arrearsPaid, shown != total) {
		a.report(arrearsPaid, "at %s, the fund shows arrears of %d, and the accounts %d", at(e.Received), shown, total)
	}
	for _, b := range e.Ledger.Books {
		if b.ForArrears && b.State == tombolav1.Book_STATE_ESCROWED {
			a.debts.arrears[b.Account] += b.Prize
		} else if b.Payment != nil && b.Payment.Offset == 0 {
			a.debts.paid[debtKeyOf(b)] = true
		}
	}
}

// noteDebt keeps the few results that the ledger may have paid, or may owe, with no ticket.
func (c *channel) noteDebt(s *slot, r *attempt) {
	if !r.delivered() || r.again != nil {
		return
	}
	key := debtKey{c.run.Accounts[c.Account].Name, string(r.Book.Gateway[:]), string(c.run.Workers[r.Worker].Key[:]), uint64(r.Slice.Size)}
	if r.extra != nil {
		key.price += uint64(r.extra.Slice.Size)
	}
	if !c.debts.paid[key] && c.debts.arrears[key.account] == 0 {
		return
	}
	if mayBeLate := r.cancelled != record.Never || c.linkEnd(r) <= r.reply.At+taskLife || c.mayBeLost(r); mayBeLate {
		d := &debt{debtKey: key, voidBy: r.ended() + taskLife, doubted: !c.honest(r.Worker) || c.doubt(s, r) != none}
		c.mu.Lock()
		defer c.mu.Unlock()
		extra := r.TaskKey
		extra.Serial ^= extraBit
		c.debts.results, c.debts.byTicket[r.TaskKey], c.debts.byTicket[extra] = append(c.debts.results, d), d, d
	}
}

// awaitsDebts puts a book aside if it has a debt's ticket, or may have paid a debt.
func (b *book) awaitsDebts() (awaits bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, t := range b.tickets {
		if d := b.debts.byTicket[t.TaskKey]; d != nil {
			void, _ := b.voided(t)
			stands, known := b.standing(t)
			d.tickets, d.void, d.stands, awaits = append(d.tickets, t), d.void || void, d.stands || stands && known, true
		}
	}
	if awaits = awaits || b.mayPayDebt(); awaits {
		b.debts.books = append(b.debts.books, b)
	}
	return awaits
}

func (b *book) mayPayDebt() bool { return len(b.tickets) == 0 && b.debts.paid[debtKeyOf(b.last)] }

// checkDebts follows checkBooks.
func (a *audit) checkDebts() {
	open := slices.DeleteFunc(a.debts.results, func(d *debt) bool { return d.stands || len(d.tickets) == 0 })
	slices.SortFunc(open, func(x, y *debt) int {
		return cmp.Or(cmp.Compare(y.claim(), x.claim()), cmp.Compare(x.voidBy, y.voidBy))
	})
	for _, b := range a.debts.books {
		if b.mayPayDebt() {
			b.matchDebt(open)
		}
	}
	external := a.run.ExternalAccounts()
	for account, arrears := range a.debts.arrears {
		if possible := matchArrears(open, account, arrears); !a.sampled() && !external[account] && a.breaks(arrearsEarned, possible < arrears) {
			a.report(arrearsEarned, "%s has arrears of %d, but its late results with no ticket cost only %d", account, arrears, possible)
		}
	}
	for _, b := range a.debts.books {
		b.check()
	}
}

// claim is higher for a result that needs a payment more surely.
func (d *debt) claim() (claim int) {
	if !d.doubted {
		claim++
	}
	if d.void {
		claim += 2
	}
	return claim
}

func (b *book) matchDebt(open []*debt) {
	key := debtKeyOf(b.last)
	i := slices.IndexFunc(open, func(d *debt) bool { return !d.settled && d.debtKey == key })
	if i >= 0 {
		b.paysFor = new(*open[i].tickets[0])
		open[i].settle()
	}
	if b.last.ForArrears && !b.sampled() && b.breaks(arrearsEarned, i < 0) {
		b.report(arrearsEarned, "%s paid %.4x %d as arrears of %s, but no such late result was unpaid", b, key.worker, key.price, key.account)
	}
}

// matchArrears settles as many of an account's debts as its arrears cover, and returns the price of all that were open.
func matchArrears(open []*debt, account string, arrears uint64) (possible uint64) {
	for _, d := range open {
		if d.settled || d.account != account {
			continue
		}
		if possible += d.price; d.price <= arrears {
			arrears -= d.price
			d.settle()
		}
	}
	return possible
}

// settle has the result's own tickets judged as ones that were replaced.
func (d *debt) settle() {
	d.settled = true
	for _, t := range d.tickets {
		t.delivered, t.declined = false, &record.Acknowledgement{TaskKey: t.TaskKey, At: d.voidBy}
	}
}
