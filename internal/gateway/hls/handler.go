// Package hls serves playlists, segments, parts and proofs to viewers and CDNs.
package hls

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tombola-live/tombola/internal/gateway/viewers"
	"github.com/tombola-live/tombola/internal/ledger/playview"
	"github.com/tombola-live/tombola/internal/process/pace"
	"github.com/tombola-live/tombola/proof"
)

const (
	// blockLimit is the three target durations after which a blocking reload must answer 503.
	blockLimit = 3 * targetSeconds * time.Second
	// briefLimit replaces it once the channel has stopped, as when it is refused. Its readers ask again at once, so it is as long as
	// they bear: a new connection costs as much as four requests. Our player waits 2.5 s for a segment, and hls.js 1.6 s for a part.
	briefLimit, briefPartLimit = 2 * time.Second, 750 * time.Millisecond
	// readLimit is enough to ride out an election in a playlist group.
	readLimit = 3 * time.Second
	// After a blocking reload in vain, a read that is done in recheckLimit shows that the channel is late, and not the gateway.
	recheckLimit = 100 * time.Millisecond
)

// Playlists reads a channel's current view. With wait, it blocks until that position is in it, or the broadcast has ended.
type Playlists interface {
	Read(ctx context.Context, channel string, wait *proof.Position) (*playview.View, error)
	// ReadPart also returns once that part of the position is in it.
	ReadPart(ctx context.Context, channel string, position proof.Position, index int) (*playview.View, error)
}

// A Handler is the route for /hls/.
type Handler struct {
	Playlists Playlists
	Bytes     Bytes
	// Known keeps requests for made-up channels away from the ledger.
	Known func(ctx context.Context, channel string) bool
	// HasSuccessor reports whether a view with this access is known to be that of a deleted channel whose name another has taken.
	HasSuccessor func(channel string, access playview.Access) bool
	// AwaitGroup waits while no gateway can read the channel's playlist, and reports whether this one should try again.
	AwaitGroup func(ctx context.Context, channel string) bool
	// MaxHeld is how many requests may wait so.
	MaxHeld int
	// SeenElsewhere returns another gateway's LastSeen if that reaches a point, or else nil.
	SeenElsewhere func(ctx context.Context, channel string, reach playview.Cursor) (*playview.View, playview.Time)
	// Clock reads the clock of a channel's playlist group.
	Clock func(channel string) playview.Time
	// OnDemand, if set, is told of each request for a rendition's playlist, before any wait. It must be quick.
	OnDemand func(channel, rendition string)

	pages pages
	held  atomic.Int64
}

// Subject takes a channel's name.
func (h *Handler) Subject(ctx context.Context, name string) (viewers.Subject, error) {
	if !h.Known(ctx, name) {
		return viewers.Subject{}, viewers.ErrNoChannel
	}
	return viewers.Subject{Channel: name}, nil
}

// Serve sends a playlist, a segment, a part or a proof.
func (h *Handler) Serve(r *viewers.Request) error {
	extension := path.Ext(r.File)
	name := strings.TrimSuffix(r.File, extension)
	switch extension {
	case ".m3u8":
		return h.servePlaylist(r, r.Name, name)
	case ".ts":
		return h.serveVideo(r, name)
	case ".proof":
		return h.serveProof(r, name)
	}
	return viewers.ErrNoFile
}

func (t target) briefLimit() time.Duration {
	if t.part == wholeSegment {
		return briefLimit
	}
	return briefPartLimit
}

// read returns the channel's page as of some moment after the call.
func (h *Handler) read(ctx context.Context, channel string, wait *target) (*page, error) {
	limit := readLimit
	if wait != nil {
		limit = blockLimit
		if p := h.pages.last(channel); p != nil && time.Since(p.since) > blockLimit {
			limit = wait.briefLimit()
		}
	}
	view, err := h.readWithin(ctx, limit, channel, wait)
	if wait != nil && errors.Is(err, context.DeadlineExceeded) {
		view, err = h.readWithin(ctx, recheckLimit, channel, nil)
	}
	if errors.Is(err, playview.ErrUnknownChannel) {
		return nil, errOffAir
	} else if err != nil {
		return nil, viewers.ErrNotCurrent
	}
	p := h.pages.of(channel, view, h.Clock(channel))
	if view.IsInherited() {
		return nil, errOffAir
	}
	if wait != nil && !answers(view, *wait) {
		return nil, errLate
	}
	return p, nil
}

func (h *Handler) readWithin(ctx context.Context, limit time.Duration, channel string, wait *target) (*playview.View, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return h.await(ctx, channel, wait)
}

func (h *Handler) servePlaylist(r *viewers.Request, channel, name string) error {
	name, form := cutForm(name)
	if name != "index" {
		return h.serveMedia(r, channel, name, form)
	}
	if form != chromium {
		r.ResponseHeader()["Vary"] = formHeader
	}
	if formFor(r.Request) == chromium {
		form = chromium
	}
	return h.serveMultivariant(r, channel, form)
}

func (h *Handler) serveMultivariant(r *viewers.Request, channel string, form form) error {
	p, err := h.currentFor(r, channel)
	if err == nil && p.seenBy(r).multivariant(form) == nil && !p.view.Ended {
		// Nothing can be measured until a broadcast's first segment is listed.
		p, err = h.read(r.Context(), channel, segmentAt(p.view.Next()))
	}
	if err != nil {
		return err
	}
	if form == chromium && len(p.view.Entries) == 1 {
		p = h.awaitMore(r.Context(), channel, p) // Its first request for a rendition then brings the third.
	}
	p = p.seenBy(r)
	text := p.multivariant(form)
	if text == nil {
		return errOffAir
	}
	return r.Send(p.answer(viewers.LivePlaylist, text))
}

func (h *Handler) serveMedia(r *viewers.Request, channel, rendition string, form form) error {
	wait, err := blockingTarget(r.URL.RawQuery, form)
	if err != nil {
		return err
	}
	var p *page
	if wait != nil {
		p, err = h.readBlockingInOutage(r.Context(), channel, rendition, *wait)
	} else if p, err = h.currentFor(r, channel); err == nil {
		if h.noteDemand(p, channel, rendition); form == chromium {
			p, err = h.awaitEnoughToStart(r, channel, h.awaitMore(r.Context(), channel, p))
		}
	}
	if err != nil {
		return err
	}
	p = h.afterLeap(r.Context(), channel, p)
	rung := p.rung(rendition)
	if rung < 0 {
		return errNoRendition
	}
	if p.view.Ended && len(p.view.Entries) == 0 { // That is all that a channel leaves in a cell from which it has moved.
		if err := r.CheckCell(); err != nil {
			return err
		}
	}
	kind := viewers.LivePlaylist
	if wait != nil && !p.view.Ended {
		kind = awaitedPlaylist
	} else if form == chromium {
		kind = chromiumPlaylist
	}
	p = p.seenBy(r)
	return r.Send(p.answer(kind, p.media(form, rung)))
}

func (h *Handler) noteDemand(p *page, channel, rendition string) {
	if h.OnDemand != nil && p.rung(rendition) >= 0 {
		h.OnDemand(channel, rendition)
	}
}

// readBlocking returns a current page that answers a blocking reload, or that has no such rendition.
func (h *Handler) readBlocking(ctx context.Context, channel, rendition string, wait target) (*page, error) {
	// A page seen earlier can show that a wait is not too far ahead, which saves the usual request one read.
	if p := h.pages.last(channel); p != nil && p.mayWait(wait.position) && p.rung(rendition) >= 0 {
		h.noteDemand(p, channel, rendition)
		return h.read(ctx, channel, &wait)
	}
	p, err := h.read(ctx, channel, nil)
	if err == nil {
		h.noteDemand(p, channel, rendition)
	}
	switch {
	case errors.Is(err, errOffAir):
		pace.Sleep(ctx, wait.briefLimit()) // Its reader is ready to wait, and would ask again at once.
		return nil, err
	case err != nil || p.rung(rendition) < 0 || answers(p.read, wait):
		return p, err
	case !p.mayWait(wait.position):
		return nil, errTooFarAhead
	}
	return h.read(ctx, channel, &wait)
}
