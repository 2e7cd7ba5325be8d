package fleet

import (
	v1 "github.com/tombola-live/tombola/api/tombola/v1"
	"github.com/tombola-live/tombola/internal/gateway/registry"
)

// ApplyCell is Apply, for news from the cell.
func (f *Fleet) ApplyCell(update registry.CellUpdate) {
	if update.Disputes != nil {
		f.disputes.Hear(update.Disputes)
	}
	if update.Riding {
		f.Ride()
	}
	f.post(func() {
		for _, worker := range update.Workers {
			f.update(f.member(worker))
		}
		if !update.FreshUntil.IsZero() {
			f.scheduler.Fresh(update.FreshUntil)
		}
	})
}

// VerdictsForCell returns unfiled ones against workers that the cell has not banned, up to a limit.
func (f *Fleet) VerdictsForCell(limit int) (requests []*v1.ConvictRequest) {
	for _, verdict := range f.UnfiledVerdicts(limit) {
		if !f.config.Registry.BannedInCell(verdict.Claim.Worker) {
			requests = append(requests, verdict.Request())
		}
	}
	return requests
}
