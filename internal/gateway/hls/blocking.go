package hls

import (
	"context"

	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/proof"
)

// A target is what a request waits for: a segment, or one part of it.
type target struct {
	position proof.Position
	// part is wholeSegment, or an index.
	part int
}

const wholeSegment = -1

func segmentAt(position proof.Position) *target { return &target{position, wholeSegment} }

// settledIn reports whether a view has the target, or shows that it will never be.
func (t target) settledIn(view *playview.View) bool { return view.End().Compare(t.end()) >= 0 }

// end returns the point in a channel's history that follows the target.
func (t target) end() playview.Cursor {
	if t.part == wholeSegment {
		return playview.Cursor{Position: max(t.position+1, t.position)} // The last position must not wrap to the first.
	}
	return playview.Cursor{Position: t.position, Parts: uint8(min(t.part, proof.MaxParts) + 1)}
}

// forReload returns what a reload that names the target must wait for, as far as a view shows.
func (t target) forReload(view *playview.View) target {
	parts := view.PartsAt(t.position)
	switch listed := t.position < view.Next(); {
	case t.part == wholeSegment || len(parts) == 0:
	case listed && t.part >= len(parts):
		return target{t.position + 1, 0}.forReload(view)
	case parts[len(parts)-1].Private && !view.Access.Private:
		return *segmentAt(t.position) // The channel has just turned public, and these parts are still hidden.
	}
	return t
}

// await returns a current view, once that answers a reload. wait may be nil.
func (h *Handler) await(ctx context.Context, channel string, wait *target) (*playview.View, error) {
	if wait == nil {
		return h.Playlists.Read(ctx, channel, nil)
	}
	if wait.part == wholeSegment {
		return h.Playlists.Read(ctx, channel, &wait.position)
	}
	view, err := h.Playlists.ReadPart(ctx, channel, wait.position, wait.part)
	if err != nil || answers(view, *wait) {
		return view, err
	}
	return h.await(ctx, channel, new(wait.forReload(view)))
}

// answers reports whether a reload that names the target need not wait for a later view.
func answers(view *playview.View, t target) bool {
	return view.Ended || t.forReload(view).settledIn(view)
}
