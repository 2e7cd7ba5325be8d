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
	// earned is its first ticket, as that was before it was settled.
	earned issued
}

type debts struct {
	// arrears had yet to be paid at the last inspection. One whose book is open names no worker.
	arrears []debtKey
	// paid has the keys of all payments that may be for debts.
	paid     map[debtKey]bool
	results  []*debt
	byTicket map[record.TaskKey]*debt
	books    []*book
}

func debtKeyOf(b *tombolav1.Book) debtKey {
	return debtKey{b.GetAccount(), string(b.GetRun()), string(b.GetPayment().GetWorker()), b.GetPrize()}
}

// isFor reports whether arrears or a payment could be for a debt.
func (k debtKey) isFor(debt debtKey) bool {
	k.worker = cmp.Or(k.worker, debt.worker)
	return k == debt
}

func listedArrears(ledger *tombolav1.InspectResponse) (keys []debtKey) {
	for _, unpaid := range ledger.Arrears {
		for _, order := range unpaid.Orders {
			keys = append(keys, debtKey{order.Account, string(unpaid.Run), string(order.EarnedBy), order.Least})
		}
	}
	return keys
}

// checkArrears holds an inspection's arrears against its balances.
func (a *audit) checkArrears(e *record.Inspection) {
	var total uint64
	a.debts.arrears = listedArrears(e.Ledger)
	listed := map[string]uint64{}
	for _, key := range a.debts.arrears {
		listed[key.account] += key.price
	}
	for _, c := range e.Ledger.Accounts {
		if c.Arrears+listed[c.Name] == 0 {
			continue
		}
		if total += c.Arrears; a.breaks(arrearsPaid, c.Arrears != listed[c.Name]) {
			a.report(arrearsPaid, "at %s, %s has arrears of %d, but its unpaid orders cost %d", at(e.Received), c.Name, c.Arrears, listed[c.Name])
		}
		if a.breaks(arrearsPaid, c.Frozen == 0 && c.Deposit+c.Reserve >= c.Arrears) {
			a.report(arrearsPaid, "at %s, %s has arrears of %d, and %d to pay them with", at(e.Received), c.Name, c.Arrears, c.Deposit+c.Reserve)
		}
	}
	if shown := e.Ledger.Fund.GetArrears(); shown+total > 0 && a.breaks(arrearsPaid, shown != total) {
		a.report(arrearsPaid, "at %s, the fund shows arrears of %d, and the accounts %d", at(e.Received), shown, total)
	}
	for _, b := range e.Ledger.Books {
		if b.ForArrears && b.State == tombolav1.Book_STATE_ESCROWED {
			a.debts.arrears = append(a.debts.arrears, debtKeyOf(b))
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
	if !c.debts.paid[key] && !slices.ContainsFunc(c.debts.arrears, func(owed debtKey) bool { return owed.isFor(key) }) {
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
	for _, key := range a.debts.arrears {
		if d := settleOne(open, key, func(*debt) bool { return true }); !a.sampled() && !external[key.account] && a.breaks(arrearsEarned, d == nil) {
			a.report(arrearsEarned, "%s owes %.4x %d as arrears, but no such late result was unpaid", key.account, key.worker, key.price)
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
	d := settleOne(open, key, b.fitsCharge)
	if d != nil {
		b.paysFor = &d.earned
	}
	if b.last.ForArrears && !b.sampled() && b.breaks(arrearsEarned, d == nil) {
		b.report(arrearsEarned, "%s paid %.4x %d as arrears of %s, but no such late result was unpaid", b, key.worker, key.price, key.account)
	}
}

// fitsCharge reports whether the book's charge is right for a debt's job.
func (b *book) fitsCharge(d *debt) bool {
	use := b.uses[withoutTicketBits(d.tickets[0].TaskKey)]
	if b.last.Charge == tombolav1.Book_CHARGE_CHARGED {
		return use != networksWaste
	}
	return use != listedJob
}

// settleOne returns the open debt with the highest claim to a payment or arrears, or nil.
// Unless only one has a void ticket, the record does not tell them apart, so it takes one that fits.
func settleOne(open []*debt, key debtKey, fits func(*debt) bool) (best *debt) {
	for _, d := range open {
		if !d.settled && key.isFor(d.debtKey) && (best == nil || d.void == best.void && fits(d) && !fits(best)) {
			best = d
		}
	}
	if best != nil {
		best.settle()
	}
	return best
}

// settle has the result's own tickets judged as ones that were replaced.
func (d *debt) settle() {
	d.settled, d.earned = true, *d.tickets[0]
	for _, t := range d.tickets {
		t.delivered, t.declined = false, &record.Acknowledgement{TaskKey: t.TaskKey, At: d.voidBy}
	}
}
