package registry

import (
	"context"
	"time"
)

// Confirm reports whether a read that began after the call has succeeded, so that the ledger had not been restored by then.
func (d *Registry) Confirm(ctx context.Context) bool {
	called := time.Now()
	d.Refresh(ctx)
	return d.readSince(called)
}

// AwaitRead returns once a read that began after the call has been applied. It causes none, and reports false if ctx has ended.
func (d *Registry) AwaitRead(ctx context.Context) bool {
	for called := time.Now(); ; {
		select {
		case <-*d.next.Load():
		case <-ctx.Done():
			return false
		}
		if d.readSince(called) {
			return true
		}
	}
}

func (d *Registry) readSince(t time.Time) bool {
	return !d.ReadAt().Before(t)
}

// ReadAt returns when the copy was asked for.
func (d *Registry) ReadAt() time.Time { return d.view.Load().freshUntil.Add(-MaxAge) }

// ChangedAt returns the version of the copy's last read with news of a channel or of a revocation.
func (d *Registry) ChangedAt() uint64 { return d.view.Load().changedAt }
