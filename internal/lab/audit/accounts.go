package audit

import (
	"encoding/binary"

	tombolav1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// A view is what is kept of an inspection.
type view struct {
	sent, received record.Time
	round          ticket.Round
	// standby is the part of each deposit that only the cell may spend.
	standby map[string]uint64
}

// ledgerHistory follows the inspections.
type ledgerHistory struct {
	views []view
	rules *tombolav1.Rules
	// funded has, by account, each total that was seen, with the first and last views that showed it.
	funded map[string][]funded
	// lastFree is the last inspection in which a worker was not banned.
	lastFree map[proof.Key]record.Time
	// rates is what each worker asks. None changes it during a run.
	rates map[proof.Key]ticket.Rate
	// convicted is the round of each conviction, by worker.
	convicted map[string]uint64
	// paid holds the books that the last inspection showed as paid. The sums are of all that ever were.
	paid        map[ticket.BookID]bool
	paidBy, won map[string]uint64
}

type funded struct {
	total       uint64
	first, last view
}

func bookKey(id ticket.BookID) uint32 { return binary.BigEndian.Uint32(id[:]) }

func bookID(b *tombolav1.Book) (id ticket.BookID) {
	copy(id[:], b.Id)
	return id
}

func (a *audit) inspect(e *record.Inspection) {
	h, v := &a.ledger, view{e.Sent, e.Received, ticket.Round(e.Ledger.Round), e.Ledger.Standby}
	var lastRound ticket.Round
	if len(h.views) == 0 {
		h.funded, h.lastFree, h.paidBy, h.won = map[string][]funded{}, map[proof.Key]record.Time{}, map[string]uint64{}, map[string]uint64{}
		h.convicted, h.rates = map[string]uint64{}, map[proof.Key]ticket.Rate{}
	} else {
		lastRound = h.views[len(h.views)-1].round
	}
	h.views, h.rules = append(h.views, v), e.Ledger.Rules
	if a.breaks(seedStays, v.round < lastRound) {
		a.report(seedStays, "the ledger went back from round %d to round %d by %s", lastRound, v.round, at(e.Received))
	}
	for _, account := range e.Ledger.Accounts {
		if totals := h.funded[account.Name]; len(totals) > 0 && totals[len(totals)-1].total == account.Funded {
			totals[len(totals)-1].last = v
		} else {
			h.funded[account.Name] = append(totals, funded{account.Funded, v, v})
		}
	}
	for _, w := range e.Ledger.Workers {
		if len(w.Key) != len(proof.Key{}) {
			continue
		}
		if h.rates[proof.Key(w.Key)] = ticket.Rate(w.Rate); w.Standing != tombolav1.Worker_STANDING_BANNED {
			h.lastFree[proof.Key(w.Key)] = e.Sent
		}
	}
	for _, c := range e.Ledger.Convictions {
		h.convicted[string(c.Worker)] = c.Round
	}
	a.mu.Lock()
	for _, d := range e.Ledger.Draws {
		draw := &record.Draw{At: e.Received, Round: ticket.Round(d.Round)}
		copy(draw.Seed[:], d.Seed)
		a.noteDraw(draw)
	}
	a.mu.Unlock()
	a.checkPayouts(e)
	a.checkBalances(e)
	a.checkRefunds(e)
	a.checkArrears(e)
	a.passBooksOn(e)
}

// checkPayouts holds the totals that moved against the prizes of the books that were paid.
func (a *audit) checkPayouts(e *record.Inspection) {
	h, paid := &a.ledger, map[ticket.BookID]bool{}
	for _, b := range e.Ledger.Books {
		if b.State != tombolav1.Book_STATE_PAID {
			continue
		}
		if paid[bookID(b)] = true; !h.paid[bookID(b)] {
			h.paidBy[b.Account] += b.Payment.GetAmount()
			h.won[string(b.Payment.GetWorker())] += b.Payment.GetAmount()
		}
	}
	h.paid = paid
	compare := func(who string, total, receipts uint64) {
		if a.breaks(paidOnce, total > receipts) {
			a.report(paidOnce, "at %s, %s %d, but its books' receipts add up to %d", at(e.Received), who, total, receipts)
		}
		if a.breaks(winSurvives, total < receipts) {
			a.report(winSurvives, "at %s, %s %d, but its books' receipts add up to %d", at(e.Received), who, total, receipts)
		}
	}
	for _, account := range e.Ledger.Accounts {
		compare(account.Name+" had paid", account.Paid, h.paidBy[account.Name])
	}
	for _, w := range e.Ledger.Workers {
		compare("a worker of "+w.Operator+" had won", w.Won, h.won[string(w.Key)])
	}
}

func (a *audit) checkBalances(e *record.Inspection) {
	ledger := e.Ledger
	equal := func(what string, want uint64, parts ...uint64) {
		var sum uint64
		wrapped := false
		for _, part := range parts {
			sum, wrapped = sum+part, wrapped || part > want
		}
		if a.breaks(moneyConserved, wrapped || sum != want) {
			a.report(moneyConserved, "at %s, %s: %v do not add up to %d", at(e.Received), what, parts, want)
		}
	}
	escrow, whole := map[string]uint64{}, a.run.SampledAccounts()
	for _, b := range ledger.Books {
		if b.State == tombolav1.Book_STATE_ESCROWED {
			escrow[b.Account] += b.Prize
		}
	}
	var held, paid, fromFund, toFund uint64
	fund := ledger.Fund
	paidIn, refunded := a.run.Fund, fund.GetForfeits()
	for _, c := range ledger.Accounts {
		equal(c.Name+"'s deposit, reserve, escrow, unlocking, paid, withdrawn and pledges' prizes",
			c.Funded+c.Refunded+c.Repaid+c.Advanced+c.PledgesSold, c.Deposit, c.Reserve, c.Escrow, c.Unlocking, c.Paid, c.Withdrawn, c.PledgesWon)
		if !a.sampled() || whole[c.Name] {
			equal(c.Name+"'s open books against its escrow", c.Escrow, escrow[c.Name])
		}
		paidIn, paid, refunded = paidIn+c.Funded, paid+c.Paid, refunded+c.Refunded
		fromFund += c.Repaid + c.Advanced + c.PledgesSold
		toFund += c.PledgesWon
	}
	equal("the fund's balance, repayments, advances and pledges", a.run.Fund+fund.GetForfeits()+toFund, fund.GetBalance(), fromFund)
	for _, o := range a.run.Operators {
		paidIn += o.Funded
	}
	var bonds, operatorsFunded uint64
	for _, o := range ledger.Operators {
		held, operatorsFunded = held+o.Balance+o.Unlocking+o.Withdrawn, operatorsFunded+o.Funded
	}
	for _, w := range ledger.Workers {
		bonds += w.Bond
	}
	equal("all funding", ledger.Funded, paidIn)
	equal("operators' balances, bonds, refunds and burnt money against their funds and prizes", operatorsFunded+paid, held, bonds, refunded, ledger.Burnt)
}

// checkFunding holds each account's total against the top-ups that were, or may have been, made by then.
func (a *audit) checkFunding() {
	for i, account := range a.run.Accounts {
		for _, f := range a.ledger.funded[account.Name] {
			least, most := account.Deposit+account.Reserve, account.Deposit+account.Reserve
			for _, e := range a.fundings[uint32(i)] {
				if e.Error == "" && e.Received < f.last.sent {
					least += e.Deposit + e.Reserve
				}
				if e.Sent < f.first.received {
					most += e.Deposit + e.Reserve
				}
			}
			if a.breaks(fundsKnown, f.total < least || f.total > most) {
				a.report(fundsKnown, "from %s to %s the ledger had %d for %s, of which at least %d and at most %d were paid in",
					at(f.first.received), at(f.last.sent), f.total, account.Name, least, most)
			}
		}
	}
}

// passBooksOn gives each bin an inspection with its own books.
func (a *audit) passBooksOn(e *record.Inspection) {
	books := make([][]*tombolav1.Book, len(a.byBook.dirs))
	for _, b := range e.Ledger.Books {
		i := a.byBook.index(bookKey(bookID(b)))
		books[i] = append(books[i], b)
	}
	for i := range books {
		a.byBook.write(uint32(i), &record.Inspection{Ledger: &tombolav1.InspectResponse{Books: books[i]}})
	}
}
