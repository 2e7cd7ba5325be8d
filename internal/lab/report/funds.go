package report

import (
	"slices"
	"time"

	"github.com/tombola-live/tombola/internal/lab/record"
	"github.com/tombola-live/tombola/internal/lab/scenario"
)

// Funds tells of the accounts that were refused for lack of them.
type Funds struct {
	DryAccounts int `json:"dry_accounts"`
	// IssuedShare is the value of the tickets issued from their deposits before each was first refused,
	// over those deposits less what dead gateways left unused in their books.
	IssuedShare Number `json:"issued_share"`
	// ResumeMs is the longest from a top-up's acknowledgement to a segment that was still refused.
	ResumeMs Number `json:"resume_ms"`
	// Bystanders is the refusals for lack of funds of accounts that had at least half of their deposit left.
	Bystanders int `json:"bystander_refusals"`
}

type dryAccount struct {
	firstRefusal     record.Time
	refusals         int
	issued, stranded uint64
	segments         []*record.Segment
}

func (f *facts) funds() Funds {
	dry := map[string]*dryAccount{}
	accountOf := func(channel uint32) string { return f.run.Accounts[f.run.Channels[channel].Account].Name }
	for _, e := range f.segments {
		p := dry[accountOf(e.Channel)]
		if e.Outcome == record.NoFunds {
			if p == nil {
				p = &dryAccount{firstRefusal: e.Answered}
				dry[accountOf(e.Channel)] = p
			}
			p.firstRefusal = min(p.firstRefusal, e.Answered)
			p.refusals++
		}
		if p != nil {
			p.segments = append(p.segments, e)
		}
	}
	f.countIssued(dry)
	funds := Funds{DryAccounts: len(dry), ResumeMs: unknown}
	var issued, usable uint64
	for _, a := range f.run.Accounts {
		if p := dry[a.Name]; p != nil {
			issued, usable = issued+p.issued, usable+a.Deposit-min(a.Deposit, p.stranded)
			if f.unspent(a) {
				funds.Bystanders += p.refusals
			}
		}
	}
	funds.IssuedShare = ratio(issued*uint64(max(1, f.run.Sample)), usable)
	var longest time.Duration = -1
	for _, topUp := range f.fundings {
		if p := dry[f.run.Accounts[topUp.Account].Name]; p != nil && p.firstRefusal < topUp.Received {
			longest = max(longest, p.resumption(topUp.Received))
		}
	}
	if longest >= 0 {
		funds.ResumeMs = ms(longest)
	}
	return funds
}

// unspent reports whether an account that was never topped up ended with half of its deposit, in escrow or not.
func (f *facts) unspent(a record.Account) bool {
	for _, now := range f.ledger.Ledger.Accounts {
		if now.Name == a.Name {
			return now.Funded == a.Deposit+a.Reserve && now.Deposit+now.Escrow > a.Deposit/2
		}
	}
	return false
}

func (f *facts) countIssued(dry map[string]*dryAccount) {
	type use struct {
		issued  uint64
		first   record.Time
		gateway uint16
	}
	uses, runs := map[*book]*use{}, map[string]*use{}
	for _, s := range f.slots {
		for _, t := range s.tasks {
			if t.book == nil || t.book.ledger == nil || dry[t.book.ledger.Account] == nil {
				continue
			}
			if run := runs[string(t.book.ledger.Run)]; run == nil || t.at < run.first {
				runs[string(t.book.ledger.Run)] = &use{first: t.at, gateway: t.gateway}
			}
			if p := dry[t.book.ledger.Account]; t.at < p.firstRefusal && !t.book.ledger.FromReserve {
				p.issued += uint64(t.slice.Size)
				obtain(uses, t.book).issued += uint64(t.slice.Size)
			}
		}
	}
	for _, b := range f.books {
		if b.ledger == nil || b.ledger.FromReserve {
			continue
		}
		p, run := dry[b.ledger.Account], runs[string(b.ledger.Run)]
		if p == nil || run == nil {
			continue
		}
		died := slices.ContainsFunc(f.faults, func(fault *record.Fault) bool {
			return fault.Node == f.run.Gateways[run.gateway] && fault.Do == string(scenario.Kill) && fault.Began > run.first && fault.Began < p.firstRefusal
		})
		if died {
			p.stranded += b.ledger.Prize - min(b.ledger.Prize, obtain(uses, b).issued+b.ledger.VoidTotal)
		}
	}
}

// resumption looks only a little way past a top-up, since the account may run dry again.
func (p *dryAccount) resumption(topUp record.Time) time.Duration {
	const horizon = 10 * time.Second
	var refusedUntil time.Duration
	resumed := false
	for _, e := range p.segments {
		switch since := e.Sent - topUp; {
		case since < 0 || since > horizon:
		case e.Outcome == record.NoFunds:
			refusedUntil, resumed = since, false
		case e.Outcome == record.Listed:
			resumed = true
		}
	}
	if !resumed {
		return record.Never
	}
	return refusedUntil
}
