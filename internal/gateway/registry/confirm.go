package registry

import (
	"context"
	"time"
)

// Confirm reports whether a read that began after the call has succeeded, so that the ledger had not been restored by then.
func (d *Registry) Confirm(ctx context.Context) bool {
	called := time.Now()
	d.Refresh(ctx)
	return !d.view.Load().freshUntil.Before(called.Add(MaxAge))
}
