package payments

import (
	"slices"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/ledger/money"
	"github.com/tombola-live/tombola/internal/protocol/ticket"
	"github.com/tombola-live/tombola/proof"
)

// maxUnlodged stops the issuing of tickets while the ledger takes none.
const maxUnlodged = 2 * money.MaxStubs

// A Mark is a place in the order in which tickets were issued.
type Mark uint64

type stub struct {
	*ticket.Ticket
	// A void ticket is neither lodged nor waited for.
	void bool
}

// Unlodged returns one request's worth of the oldest stubs that the ledger lacks, and the mark to pass to Lodged once it has them.
func (p *Payer) Unlodged() ([]*v1.Stub, Mark) {
	batch := p.unlodged[:min(len(p.unlodged), money.MaxStubs)]
	stubs := make([]*v1.Stub, 0, len(batch))
	for _, s := range batch {
		if !s.void {
			stubs = append(stubs, &v1.Stub{Book: s.Book[:], Offset: uint64(s.Offset), Size: uint64(s.Size), Worker: s.Worker[:]})
		}
	}
	return stubs, p.lodged + Mark(len(batch))
}

// Lodged notes that the ledger has every ticket up to a mark.
func (p *Payer) Lodged(mark Mark) {
	if mark > p.lodged {
		p.unlodged, p.lodged = slices.Delete(p.unlodged, 0, int(mark-p.lodged)), mark
	}
}

// Safe reports whether the ledger has every valid ticket of these jobs.
func (p *Payer) Safe(jobs []proof.Hash) bool {
	return !slices.ContainsFunc(p.unlodged, func(s stub) bool { return !s.void && slices.Contains(jobs, s.Job) })
}
