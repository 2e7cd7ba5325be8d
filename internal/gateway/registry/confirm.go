package registry

import (
	"context"
	"sync/atomic"
	"time"
)

// reads lets callers wait for the next of a loop's, and ask for it sooner.
type reads struct {
	hurry chan struct{}
	// next is closed once a read that has not begun yet is done.
	next atomic.Pointer[chan struct{}]
}

func newReads() *reads {
	r := &reads{hurry: make(chan struct{}, 1)}
	r.next.Store(new(make(chan struct{})))
	return r
}

// begin returns what the loop must close when its read is done.
func (r *reads) begin() chan struct{} { return *r.next.Swap(new(make(chan struct{}))) }

// soon returns next.
func (r *reads) soon() <-chan struct{} {
	done := *r.next.Load()
	select {
	case r.hurry <- struct{}{}:
	default:
	}
	return done
}

// Refresh waits for one more read, for a caller who may know of something just created.
// Once the money group has been silent for as long as that may take, it reads the cell instead.
func (d *Registry) Refresh(ctx context.Context) {
	done := d.moneyReads.soon()
	givenUp := time.NewTimer(readTimeout - time.Since(d.view.Load().answeredAt))
	defer givenUp.Stop()
	for ended := false; !d.view.Load().ridesOnCell(); {
		if ended {
			return
		}
		select {
		case <-done:
			ended = true
		case <-givenUp.C:
		case <-ctx.Done():
			return
		}
	}
	select {
	case <-d.cellReads.soon():
	case <-ctx.Done():
	}
}

func (v *view) ridesOnCell() bool {
	return time.Since(v.answeredAt) >= readTimeout && time.Now().Before(v.cellLeaseUntil)
}

// Confirm reports whether a read of the money group that began after the call has succeeded. The copy then lacks nothing from before the call.
func (d *Registry) Confirm(ctx context.Context) bool {
	called := time.Now()
	d.Refresh(ctx)
	return d.readSince(called)
}

// ConfirmLease is Confirm, but a lease from the cell will do. The ledger had not been restored by the call, and the copy has all
// that had been taken away. It may lack what was just created.
func (d *Registry) ConfirmLease(ctx context.Context) bool {
	called := time.Now()
	return d.Confirm(ctx) || !d.view.Load().cellReadAt.Before(called)
}

// AwaitRead returns once a read of the money group that began after the call has been applied. It causes none, and reports false if ctx has ended.
func (d *Registry) AwaitRead(ctx context.Context) bool {
	for called := time.Now(); ; {
		select {
		case <-*d.moneyReads.next.Load():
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

// ReadAt returns when the copy was asked of the money group.
func (d *Registry) ReadAt() time.Time { return d.view.Load().readAt }
