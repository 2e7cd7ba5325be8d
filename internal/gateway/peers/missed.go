package peers

import (
	"context"
	"time"

	"github.com/tombola-live/tombola/internal/admin/vitals"
	"github.com/tombola-live/tombola/internal/gateway/registry"
)

// A change that takes something away returns without a gateway whose copy has lapsed. Other gateways can tell it what it may have missed.

// outlastedBy is how much later than this gateway another must have read the ledger, for them not to have lost it together.
const outlastedBy = registry.MaxAge / 2

// learnFrom takes the answer of a gateway that was asked at that time.
func (w *Watch) learnFrom(ctx context.Context, client *vitals.Client, address string, asked time.Time, answer *vitals.Readiness) {
	if answer.Registry == nil {
		return
	}
	ownRead, otherRead := w.Registry.ReadAt(), asked.Add(-time.Duration(answer.Registry.AgeMs)*time.Millisecond)
	if version, _ := w.Registry.Versions(); answer.Registry.ChangedAt > version && otherRead.Sub(ownRead) > outlastedBy {
		w.outlastedRead.Store(&ownRead)
	}
	if answer.Registry.Revoked > w.Registry.RevokedCount() {
		if revoked, err := client.AskRevoked(ctx, address); err == nil { // The next answer brings another try.
			w.Registry.HearOf(*revoked)
		}
	}
}

// outlasted reports whether the ledger is known to have changed a channel or revoked a key without this gateway, since its last read.
func (w *Watch) outlasted() bool {
	read := w.outlastedRead.Load()
	return read != nil && read.Equal(w.Registry.ReadAt())
}

func (w *Watch) registryState() *vitals.RegistryState {
	_, changedAt := w.Registry.Versions()
	return &vitals.RegistryState{AgeMs: time.Since(w.Registry.ReadAt()).Milliseconds(), Revoked: w.Registry.RevokedCount(), ChangedAt: changedAt}
}
