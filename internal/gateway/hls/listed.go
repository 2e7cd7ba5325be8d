package hls

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
)

// A playlist must be current, but a listing is final. So any view that has a position shows that its bytes may be served,
// whichever gateway read that view. See journal/bugs/viewers/unseen-segment-needs-the-ledger.md.

const (
	// ledgerPatience is how long a read may take before an older view will do.
	ledgerPatience = 250 * time.Millisecond
	// withdrawnWithin is how soon a gateway that reaches the ledger stops serving what has been withdrawn.
	withdrawnWithin = time.Second
)

// LastSeen returns the last view that this gateway got of a channel, or nil, and when that was current.
func (h *Handler) LastSeen(channel string) (*playview.View, playview.Time) {
	if p := h.pages.last(channel); p != nil {
		return p.read, p.currentAt()
	}
	return nil, 0
}

// pageListing returns a page that has the target, or else a current one.
func (h *Handler) pageListing(ctx context.Context, channel string, wanted target) (*page, error) {
	if p := h.pages.last(channel); p != nil && h.stillShows(channel, p.read, p.currentAt(), wanted) {
		return h.withWithdrawals(ctx, channel, p), nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	askOthers := sync.OnceValue(func() *page {
		view, currentAt := h.SeenElsewhere(ctx, channel, wanted.end())
		if view == nil || !h.stillShows(channel, view, currentAt, wanted) {
			return nil
		}
		cancel()
		return h.pages.of(channel, view, currentAt)
	})
	defer time.AfterFunc(ledgerPatience, func() { askOthers() }).Stop()
	p, err := h.readThroughOutage(ctx, channel)
	if errors.Is(err, viewers.ErrNotCurrent) && askOthers() != nil {
		return askOthers(), nil
	}
	return p, err
}

// withWithdrawals replaces an old page, if the ledger answers. This gateway may have missed a verdict.
func (h *Handler) withWithdrawals(ctx context.Context, channel string, p *page) *page {
	if h.Clock(channel) < p.currentAt().Add(withdrawnWithin) {
		return p
	}
	view, err := h.readWithin(ctx, ledgerPatience, channel, nil)
	if err != nil {
		return p
	}
	return h.pages.of(channel, view, h.Clock(channel))
}

// stillShows reports whether a view of any age says of the target what a current one would.
// What has aged out since may have been taken down.
func (h *Handler) stillShows(channel string, view *playview.View, currentAt playview.Time, wanted target) bool {
	if !wanted.settledIn(view) || h.HasSuccessor(channel, view.Access) {
		return false
	}
	var listedUntil playview.Time
	if entry := view.EntryAt(wanted.position); entry != nil {
		listedUntil = entry.Until
	} else if wanted.position < view.First {
		return true // It is gone for good.
	}
	if wanted.position >= view.First {
		listedUntil = max(listedUntil, currentAt) // It may have overstayed, or be a part with no entry yet.
	}
	return h.Clock(channel) < listedUntil.Add(playview.Afterlife)
}
