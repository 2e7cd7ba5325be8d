package hls

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playlist"
	"github.com/tombola-live/tombola/proof"
)

// A playlist must be current, but a listing is final. So any view that has a position shows that its bytes may be served,
// whichever gateway read that view. See journal/bugs/viewers/unseen-segment-needs-the-ledger.md.

// ledgerPatience is how long a read may take before other gateways are asked too.
const ledgerPatience = 250 * time.Millisecond

// LastSeen returns the last view that this gateway got of a channel, or nil, and when that was current.
func (h *Handler) LastSeen(channel string) (*playlist.View, playlist.Time) {
	if p := h.pages.last(channel); p != nil {
		return p.read, p.currentAt()
	}
	return nil, 0
}

// pageListing returns a page that has the position, or else a current one.
func (h *Handler) pageListing(ctx context.Context, channel string, position proof.Position) (*page, error) {
	if p := h.pages.last(channel); p != nil && h.stillShows(channel, p.view, p.currentAt(), position) {
		return p, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	askOthers := sync.OnceValue(func() *page {
		view, currentAt := h.SeenElsewhere(ctx, channel, position)
		if view == nil || !h.stillShows(channel, view, currentAt, position) {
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

// stillShows reports whether a view of any age says of a position what a current one would.
// One that has aged out since may have been taken down.
func (h *Handler) stillShows(channel string, view *playlist.View, currentAt playlist.Time, position proof.Position) bool {
	entry := entryAt(view, position)
	if entry == nil {
		return position < view.Next()
	}
	listedUntil := entry.Until
	if position >= view.First {
		listedUntil = max(listedUntil, currentAt) // It may have overstayed.
	}
	return h.Clock(channel) < listedUntil.Add(playlist.Afterlife)
}
