package payments

import (
	"context"
	"time"

	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/process/pace"
)

// Staff import a lost cell's archive as soon as they have fenced it, if they have one.
const importPatience, importPoll = 3 * time.Second, 100 * time.Millisecond

// CloseWithoutCell is Close for a gateway whose cell was declared lost. The money group gets the voids and tickets that the cell never took.
// It ignores those of a book that it does not know, so they wait for the import.
func (p *Payer) CloseWithoutCell(ctx context.Context, begin func() *v1.ReportRequest) error {
	p.awaitImport(ctx, begin)
	p.mu.Lock()
	if call := p.cell.unanswered; call != nil {
		p.takeBack(call)
	}
	p.cell.unanswered, p.cell.lost = nil, true
	p.mu.Unlock()
	return p.Close(ctx, begin)
}

func (p *Payer) awaitImport(ctx context.Context, begin func() *v1.ReportRequest) {
	ctx, cancel := context.WithTimeout(ctx, importPatience)
	defer cancel()
	awaited := func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.onlyCellHasBooks()
	}
	for awaited() && pace.Sleep(ctx, importPoll) {
		_ = p.Report(ctx, begin) // Its answer says how much of the cell's queue the money group has.
	}
}
